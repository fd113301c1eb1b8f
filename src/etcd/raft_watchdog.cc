#include "etcd/raft_watchdog.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <utility>

#include "etcd/leader_key.h"

namespace catena {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kPollInterval = 250ms;
constexpr Duration kRequestTimeout = 250ms;
// Slow disks must not cause elections. They also delay linearizable reads, which wait for the same
// syncs, so the shorter timeout applies if those are fast.
constexpr Duration kStallTimeout = 6s;
constexpr Duration kStallTimeoutWithFastReads = 1s;

RaftStatus get_raft_status(EtcdClient& client, const ConfigReplica& replica) {
  client.select_member(replica.etcd_client_address);
  return client.get_raft_status(kRequestTimeout).value_or(RaftStatus());
}

// Returns whether `status` follows the leader of `earlier`, and has committed no more.
bool is_stalled_follower(const RaftStatus& status, const RaftStatus& earlier) {
  return status.leader_id != 0 && status.leader_id != status.member_id &&
         status.leader_id == earlier.leader_id && status.term == earlier.term &&
         status.commit_index <= earlier.commit_index;
}

// The own member has had `status` for `duration`.
bool is_leader_stalled(EtcdClient& client, const NodeConfig& config, const RaftStatus& status,
                       Duration duration) {
  const auto try_read = [&] {
    client.select_member(config.get_own_replica().etcd_client_address);
    return client.read_range(kLeaderKey, "", 0, 1, kRequestTimeout).has_value();
  };
  const auto try_append = [&] { return client.append_empty_entry(kRequestTimeout).has_value(); };
  if (!is_log_stalled(duration, try_read, try_append)) {
    return false;
  }
  // A member that is itself cut off must not depose a working leader.
  const auto is_stalled = [&](const ConfigReplica& replica) {
    return is_stalled_follower(get_raft_status(client, replica), status);
  };
  return std::cmp_greater(std::ranges::count_if(config.config_replicas, is_stalled),
                          config.config_replicas.size() / 2);
}

void start_election(EtcdClient& client, const ConfigReplica& replica, const RaftStatus& status) {
  spdlog::warn("the Raft leader of term={} commits nothing after index={}; starting an election",
               status.term, status.commit_index);
  client.select_member(replica.etcd_client_address);
  if (const Status result = client.start_raft_election(replica.etcd_peer_address, status);
      !result) {
    spdlog::warn("cannot start a Raft election: {}", result.error().message);
  }
}

}  // namespace

bool is_log_stalled(Duration duration, absl::FunctionRef<bool()> try_read,
                    absl::FunctionRef<bool()> try_append) {
  // The proposal tells a stalled log from an idle one.
  if (duration >= kStallTimeout) {
    return !try_append();
  }
  // The first read spares slow disks the proposal's sync, and the second waits for that sync.
  return duration >= kStallTimeoutWithFastReads && try_read() && !try_append() && try_read();
}

void run_raft_watchdog(EtcdClient& client, const NodeConfig& config, const std::stop_token& stop) {
  const std::stop_callback interrupt_request(stop, [&client] { client.interrupt(); });
  RaftStatus first_status;
  Clock::time_point first_time;
  std::mutex mutex;
  std::condition_variable_any timer;
  std::unique_lock lock(mutex);
  while (!timer.wait_for(lock, stop, kPollInterval, [&] { return stop.stop_requested(); })) {
    const RaftStatus status = get_raft_status(client, config.get_own_replica());
    if (!is_stalled_follower(status, first_status)) {
      first_status = status;
      first_time = Clock::now();
    } else if (is_leader_stalled(client, config, status, Clock::now() - first_time)) {
      start_election(client, config.get_own_replica(), status);
      first_status = {};
    }
  }
}

}  // namespace catena
