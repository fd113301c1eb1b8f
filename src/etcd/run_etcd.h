#pragma once

#include "base/error.h"
#include "etcd/etcd_client.h"
#include "settings/node_config.h"

namespace catena {

// Replaces this process with the etcd member of the config replica `config.id`. Returns only on
// an error.
//
// With an empty data directory it first waits until it can join the running cluster as a learner,
// which cannot vote, or until every other member is known to be empty too.
Status run_etcd(const NodeConfig& config);

// Fails if a member at another address has replaced this host's member. The old host of a moved
// replica would otherwise take the membership back, or lead from an address that no node knows.
// Asks the member that `client` has selected, or without `client` each of the other members.
Status check_replica_not_moved(const NodeConfig& config, EtcdClient& client);
Status check_replica_not_moved(const NodeConfig& config);

}  // namespace catena
