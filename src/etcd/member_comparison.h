#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "etcd/etcd_client.h"

// A member on an old disk can vote twice in one Raft term. Two different logs then match by term
// and index, and a member applies the common later entries to other content: it is *divergent*.
// etcd does not notice that. Every write replaces a unique value of the leader key with another, so
// two members with the same value at one revision have the same history.

namespace catena {

// Returns an error unless a majority of `replicas` have `leader_value` at `revision`. Asks their
// members in order, and repeats that until `timeout` for those that do not answer.
Status confirm_by_majority(EtcdClient& client, std::span<const ConfigReplica> replicas,
                           const std::string& leader_value, Revision revision, Duration timeout);

// Returns those of `replicas` whose member is up to date with Raft and contradicts a majority.
std::vector<NodeId> list_divergent_members(EtcdClient& client,
                                           std::span<const ConfigReplica> replicas);

// The last entry that a member has acknowledged, and the Raft term in which it did.
struct RaftPosition {
  bool operator==(const RaftPosition&) const = default;

  std::uint64_t term = 0;
  std::uint64_t index = 0;
};

// If the two logs differ in their terms, the divergent member acknowledges the entries that it has
// committed, rejects all later ones, and serves no read. Returns the members that the Raft leader
// sees in that state although its host reaches them, provided that a majority agrees with the
// leader. A healthy member that has just returned is among them, but soon at another position.
// Returns none unless the member of `config.id` is the Raft leader.
std::map<NodeId, RaftPosition> list_rejecting_members(EtcdClient& client, const NodeConfig& config);

// Returns whether the members hold a store that is neither empty nor marked as rolled back. Until
// then the data of a replaced or divergent member may be the only current copy.
Result<bool> is_store_in_use(EtcdClient& client);

}  // namespace catena
