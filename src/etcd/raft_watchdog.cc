#include "etcd/raft_watchdog.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <span>
#include <utility>

#include "etcd/leader_key.h"
#include "etcd/membership.h"

namespace catena {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kPollInterval = 250ms;
constexpr Duration kRequestTimeout = 250ms;
// Slow disks must not cause elections. They also delay linearizable reads, which wait for the same
// syncs, so the shorter timeout applies if those are fast.
constexpr Duration kStallTimeout = 6s;
constexpr Duration kStallTimeoutWithFastReads = 1s;
constexpr Duration kStartupRequestTimeout = 1s;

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
  std::size_t stalled_count = 0;
  return std::ranges::any_of(config.config_replicas, [&](const ConfigReplica& replica) {
    return is_stalled_follower(get_raft_status(client, replica), status) &&
           ++stalled_count > config.config_replicas.size() / 2;
  });
}

// Returns 0 unless the member of `replica` runs. Its peer port answers before its first commit.
std::uint64_t find_running_member_id(EtcdClient& client, const ConfigReplica& replica) {
  const auto members =
      client.list_members_of_peer(replica.etcd_peer_address).value_or(std::vector<EtcdMember>());
  const auto member = std::ranges::find(members, get_peer_url(replica), &EtcdMember::peer_url);
  return member == members.end() ? 0 : member->id;
}

// Returns whether a majority run besides any leader, and none of them can commit.
bool is_startup_stalled(EtcdClient& client, std::span<const ConfigReplica> replicas) {
  const auto is_running = [&](const ConfigReplica& replica) {
    return find_running_member_id(client, replica) != 0;
  };
  const auto try_append = [&](const ConfigReplica& replica) {
    client.select_member(replica.etcd_client_address);
    return client.append_empty_entry(kStartupRequestTimeout).has_value();
  };
  return std::cmp_greater(std::ranges::count_if(replicas, is_running), (replicas.size() / 2) + 1) &&
         std::ranges::none_of(replicas, try_append);
}

void start_election(EtcdClient& client, const ConfigReplica& replica, const RaftStatus& status) {
  if (const Status result = client.start_raft_election(replica.etcd_peer_address, status);
      !result) {
    spdlog::warn("cannot start a Raft election: {}", result.error().message);
  }
}

// A member opens its client port, and so shows its Raft state, only after it has committed an
// entry.
class StartupWatchdog {
 public:
  // Call while the own member does not answer on its client port.
  void poll(EtcdClient& client, const NodeConfig& config) {
    const std::uint64_t member_id = find_running_member_id(client, config.get_own_replica());
    if (member_id == 0) {
      *this = {};
      return;
    }
    start_time_ = std::min(start_time_, Clock::now());
    if (Clock::now() - start_time_ < timeout_) {
      return;
    }
    if (is_startup_stalled(client, config.config_replicas)) {
      spdlog::warn("the etcd members run, but none can commit; starting an election");
      start_election(client, config.get_own_replica(), {.member_id = member_id});
      timeout_ *= 2;  // An election restarts the transfer of a snapshot.
    }
    start_time_ = Clock::now();
  }

 private:
  Clock::time_point start_time_ = Clock::time_point::max();
  Duration timeout_ = kStallTimeout;
};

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
  StartupWatchdog startup_watchdog;
  std::mutex mutex;
  std::condition_variable_any timer;
  std::unique_lock lock(mutex);
  while (!timer.wait_for(lock, stop, kPollInterval, [&] { return stop.stop_requested(); })) {
    const RaftStatus status = get_raft_status(client, config.get_own_replica());
    if (status.member_id == 0) {
      startup_watchdog.poll(client, config);
    } else {
      startup_watchdog = {};
    }
    if (!is_stalled_follower(status, first_status)) {
      first_status = status;
      first_time = Clock::now();
    } else if (is_leader_stalled(client, config, status, Clock::now() - first_time)) {
      spdlog::warn(
          "the Raft leader of term={} commits nothing after index={}; starting an election",
          status.term, status.commit_index);
      start_election(client, config.get_own_replica(), status);
      first_status = {};
    }
  }
}

}  // namespace catena
