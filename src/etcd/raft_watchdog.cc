#include "etcd/raft_watchdog.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace catena {
namespace {

// The config leader commits four times a second, and a slow disk must not cause elections.
constexpr Duration kStallTimeout = 4s;
constexpr Duration kProposalTimeout = 1s;

// Returns whether `status` follows the leader of `earlier`, and has committed no more.
bool is_stalled_follower(const RaftStatus& status, const RaftStatus& earlier) {
  return status.leader_id != 0 && status.leader_id != status.member_id &&
         status.leader_id == earlier.leader_id && status.term == earlier.term &&
         status.commit_index <= earlier.commit_index;
}

}  // namespace

void RaftWatchdog::check_progress(EtcdClient& client) {
  const ConfigReplica& own_replica = config_.get_own_replica();
  client.select_member(own_replica.etcd_client_address);
  const RaftStatus status = client.get_raft_status().value_or(RaftStatus());
  if (!is_stalled_follower(status, status_)) {
    status_ = status;
    status_time_ = Clock::now();
    return;
  }
  // The proposal tells a stalled log from an idle one.
  if (client.append_empty_entry(kProposalTimeout) || Clock::now() - status_time_ < kStallTimeout ||
      !is_majority_stalled(client)) {
    return;
  }
  spdlog::warn("the Raft leader of term={} commits nothing after index={}; starting an election",
               status.term, status.commit_index);
  client.select_member(own_replica.etcd_client_address);
  if (const Status result = client.start_raft_election(own_replica.etcd_peer_address, status);
      !result) {
    spdlog::warn("cannot start a Raft election: {}", result.error().message);
  }
  status_time_ = Clock::now();
}

// A member that is itself cut off must not depose a working leader.
bool RaftWatchdog::is_majority_stalled(EtcdClient& client) const {
  const auto is_stalled = [&](const ConfigReplica& replica) {
    client.select_member(replica.etcd_client_address);
    return is_stalled_follower(client.get_raft_status().value_or(RaftStatus()), status_);
  };
  return std::cmp_greater(std::ranges::count_if(config_.config_replicas, is_stalled),
                          config_.config_replicas.size() / 2);
}

}  // namespace catena
