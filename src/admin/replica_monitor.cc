#include "admin/replica_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <condition_variable>
#include <utility>

#include "base/assign_or_return.h"
#include "base/background_thread.h"
#include "etcd/membership.h"
#include "etcd/raft_watchdog.h"
#include "etcd/run_etcd.h"

namespace catena {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kRequestTimeout = 1s;
constexpr Duration kRaftStatusTimeout = 300ms;  // It delays each poll while a member hangs.
// One stale answer of a member that was paused must not evict it.
constexpr int kMinDivergentPollCount = 3;
// A member that returns gets its entries within a Raft heartbeat of 100 ms.
constexpr int kMinRejectionPollCount = 5;
// Of a member that runs without a quorum. The API reports it as "unavailable".
constexpr const char* kLeaderlessState = "leaderless";

std::string poll_etcd_member(EtcdClient& client, const ConfigReplica& replica) {
  client.select_member(replica.etcd_client_address);
  const Result<EtcdMemberStatus> status = client.get_member_status();
  if (!status || status->leader_id == 0) {
    // A member without a leader refuses the client API.
    client.select_member(replica.etcd_client_address);
    const Result<RaftStatus> raft = client.get_raft_status(kRaftStatusTimeout);
    return raft && raft->leader_id == 0 ? kLeaderlessState : "unavailable";
  }
  if (status->member_id == status->leader_id) {
    promote_learners(client);
  }
  if (status->has_alarm) {
    return "alarm";
  }
  return status->is_learner ? "learner" : "voter";
}

}  // namespace

Result<std::unique_ptr<ReplicaMonitor>> ReplicaMonitor::start(
    const NodeConfig& config, std::function<void(Status)> moved_callback) {
  std::unique_ptr<ReplicaMonitor> monitor(new ReplicaMonitor(config, std::move(moved_callback)));
  for (const ConfigReplica& replica : config.config_replicas) {
    CATENA_ASSIGN_OR_RETURN(HttpClient admin_api,
                            HttpClient::create(get_tls_files(config), config.source_host));
    CATENA_ASSIGN_OR_RETURN(EtcdClient etcd, EtcdClient::create(config));
    monitor->targets_.push_back({replica, std::move(admin_api), std::move(etcd)});
  }
  CATENA_ASSIGN_OR_RETURN(EtcdClient client, EtcdClient::create(config));
  monitor->watchdog_thread_ = start_background_thread(
      [&config, client = std::move(client)](const std::stop_token& stop) mutable {
        run_raft_watchdog(client, config, stop);
      });
  monitor->thread_ = start_background_thread(
      [self = monitor.get()](const std::stop_token& stop) { self->run(stop); });
  return monitor;
}

void ReplicaMonitor::run(const std::stop_token& stop) {
  const std::stop_callback interrupt_requests(stop, [this] {
    for (Target& target : targets_) {
      target.admin_api.interrupt();
      target.etcd.interrupt();
    }
  });
  std::condition_variable_any timer;
  std::unique_lock lock(mutex_);
  while (!timer.wait_for(lock, stop, kPollInterval, [&] { return stop.stop_requested(); })) {
    lock.unlock();
    std::vector<admin::ClusterStatus::Replica> states;
    for (Target& target : targets_) {
      const ConfigReplica& replica = target.replica;
      admin::ClusterStatus::Replica& state = states.emplace_back();
      state.set_id(format_node_id(replica.id));
      state.set_admin_address(replica.admin_address);
      // The refusal of a request without a token shows that the process runs.
      state.set_reachable(
          target.admin_api.send(replica.admin_address, {"GET", "/v1/status"}, kRequestTimeout)
              .has_value());
      state.set_etcd_state(poll_etcd_member(target.etcd, replica));
      if (state.etcd_state() == "voter") {
        if (Status status = check_replica_not_moved(config_, target.etcd); !status) {
          moved_callback_(std::move(status));
        }
      }
    }
    compare_members(states);
    lock.lock();
    states_ = std::move(states);
  }
}

// Returns the members that have rejected the Raft log at one position for several polls.
std::vector<NodeId> ReplicaMonitor::poll_rejecting_members() {
  const std::map<NodeId, RaftPosition> positions =
      list_rejecting_members(targets_.front().etcd, config_);
  std::vector<NodeId> rejecting;
  for (Target& target : targets_) {
    const auto entry = positions.find(target.replica.id);
    if (entry == positions.end() ||
        std::exchange(target.rejection_position, entry->second) != entry->second) {
      target.rejection_poll_count = 0;
    } else if (++target.rejection_poll_count >= kMinRejectionPollCount) {
      rejecting.push_back(target.replica.id);
    }
  }
  return rejecting;
}

void ReplicaMonitor::compare_members(std::vector<admin::ClusterStatus::Replica>& states) {
  EtcdClient& client = targets_.front().etcd;
  // A verdict needs a majority and one more member.
  const auto voter_count =
      std::ranges::count(states, "voter", &admin::ClusterStatus::Replica::etcd_state);
  std::vector<NodeId> divergent = std::cmp_greater(voter_count, (states.size() / 2) + 1)
                                      ? list_divergent_members(client, config_.config_replicas)
                                      : std::vector<NodeId>();
  std::ranges::copy(poll_rejecting_members(), std::back_inserter(divergent));
  for (std::size_t index = 0; index < targets_.size(); ++index) {
    Target& target = targets_[index];
    if (std::ranges::count(divergent, target.replica.id) == 0) {
      target.divergent_poll_count = 0;
      continue;
    }
    states[index].set_etcd_state("divergent");
    const auto healthy = std::ranges::find_if(targets_, [&](const Target& other) {
      return std::ranges::count(divergent, other.replica.id) == 0;
    });
    if (healthy == targets_.end()) {
      return;
    }
    client.select_member(healthy->replica.etcd_client_address);
    if (++target.divergent_poll_count >= kMinDivergentPollCount &&
        is_store_in_use(client).value_or(false) && evict_member(client, config_, target.replica)) {
      spdlog::warn("evicted {}, whose content differs from that of the majority",
                   get_etcd_member_name(target.replica.id));
    }
  }
}

void ReplicaMonitor::extend_status(admin::ClusterStatus& status) const {
  const std::lock_guard lock(mutex_);
  for (std::size_t index = 0; index < states_.size(); ++index) {
    const admin::ClusterStatus::Replica& state = states_[index];
    const bool is_leaderless = state.etcd_state() == kLeaderlessState;
    admin::ClusterStatus::Replica& reported = *status.mutable_config()->add_replicas() = state;
    if (is_leaderless) {
      reported.set_etcd_state("unavailable");
    }
    const NodeId id = targets_[index].replica.id;
    const auto add_problem = [&](const std::string& node, const std::string& reason,
                                 bool is_stopped) {
      admin::Problem& problem = *status.add_problems();
      problem.set_kind("config_replica");
      problem.set_severity("warning");
      problem.set_reason(fmt::format("{} {}", node, reason));
      problem.add_nodes(node);
      problem.set_action("Restart no other config host until this ends");
      if (is_stopped) {
        problem.set_command(fmt::format("systemctl start catena-{}@{}",
                                        node.substr(0, node.find('-')), get_number(id)));
      }
    };
    if (!state.reachable()) {
      add_problem(state.id(), "is unreachable", true);
    }
    if (is_leaderless) {
      add_problem(get_etcd_member_name(id), "runs, but has no leader", false);
    } else if (state.etcd_state() != "voter") {
      add_problem(get_etcd_member_name(id),
                  fmt::format("is in the state \"{}\"", state.etcd_state()),
                  state.etcd_state() == "unavailable");
    }
  }
}

std::string ReplicaMonitor::describe_problems() const {
  admin::ClusterStatus status;
  extend_status(status);
  std::string text;
  for (const auto& problem : status.problems()) {
    text += "; " + problem.reason();
  }
  return text;
}

}  // namespace catena
