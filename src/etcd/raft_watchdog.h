#pragma once

#include <chrono>

#include "etcd/etcd_client.h"
#include "settings/node_config.h"

namespace catena {

// A Raft leader whose heartbeats arrive keeps its followers from holding an election, even if no
// entry of it reaches them: its host loses large packets, or its log contradicts theirs. etcd hands
// the leadership only to a member with the whole log. So the member beside this config replica is
// made to campaign if a majority follow one leader and commit nothing.
class RaftWatchdog {
 public:
  // `config` must outlive the watchdog.
  explicit RaftWatchdog(const NodeConfig& config) : config_(config) {}

  // Call it about once a second. It blocks for a few seconds at most.
  void check_progress(EtcdClient& client);

 private:
  using Clock = std::chrono::steady_clock;

  [[nodiscard]] bool is_majority_stalled(EtcdClient& client) const;

  const NodeConfig& config_;
  RaftStatus status_;  // Of the own member, unchanged since `status_time_`.
  Clock::time_point status_time_;
};

}  // namespace catena
