#pragma once

#include <string>
#include <vector>

#include "base/error.h"
#include "etcd/etcd_client.h"
#include "settings/node_config.h"

// Keeps a member with an empty or old disk from harming the etcd cluster. A founding member has
// the name "<replica>.founder-<nonce>", and one that joined later has "<replica>.<member id>". The
// nonce is that of the founding, and gives it its own etcd cluster id. Version 0.2.0 has none.
namespace catena {

struct JoinPlan {
  std::string name;
  std::vector<std::string> members;  // "<name>=<peer URL>" for every member.
  bool is_new_cluster = false;
  std::string founder_suffix;  // Of a new cluster: what follows the replica in each name.
};

std::string get_peer_url(const ConfigReplica& replica);

// For a member without data. Blocks until the running cluster has accepted it in place of its
// predecessor, or until every other member has said that it has no data either.
Result<JoinPlan> wait_until_joinable(const NodeConfig& config);

// For a member with data. Returns false if the running cluster has replaced the member `name`, and
// an error if that cluster may lack what the member holds.
Result<bool> prepare_member_restart(const NodeConfig& config, const std::string& name);

// Removes the member of `replica` from the cluster. It exits, and joins anew when it is started.
Status evict_member(EtcdClient& client, const NodeConfig& config, const ConfigReplica& replica);

// Promotes each learner that has caught up to a voter.
void promote_learners(EtcdClient& client);

}  // namespace catena
