#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "config/admin.pb.h"
#include "etcd/etcd_client.h"
#include "etcd/member_comparison.h"
#include "http/client.h"
#include "settings/node_config.h"

namespace catena {

// Polls every config replica and etcd member on its own thread. It promotes an etcd learner to a
// voter once it has caught up, evicts a divergent member, and deposes a stalled Raft leader.
class ReplicaMonitor {
 public:
  // Calls `moved_callback` on that thread if this replica's id has moved to another host. `config`
  // must outlive the monitor.
  static Result<std::unique_ptr<ReplicaMonitor>> start(const NodeConfig& config,
                                                       std::function<void(Status)> moved_callback);

  // Adds the state of the replicas to `status`, and a problem for each that is not healthy.
  void extend_status(admin::ClusterStatus& status) const;
  // Returns those problems, each after a semicolon.
  [[nodiscard]] std::string describe_problems() const;

 private:
  struct Target {
    ConfigReplica replica;
    HttpClient admin_api;
    EtcdClient etcd;
    int divergent_poll_count = 0;  // In a row.
    RaftPosition rejection_position;
    int rejection_poll_count = 0;  // In a row, at that position.
  };

  ReplicaMonitor(const NodeConfig& config, std::function<void(Status)> moved_callback)
      : config_(config), moved_callback_(std::move(moved_callback)) {}

  void run(const std::stop_token& stop);
  std::vector<NodeId> poll_rejecting_members();
  void compare_members(std::vector<admin::ClusterStatus::Replica>& states);

  const NodeConfig& config_;
  const std::function<void(Status)> moved_callback_;
  std::vector<Target> targets_;
  mutable std::mutex mutex_;
  std::vector<admin::ClusterStatus::Replica> states_;  // Guarded by `mutex_`.
  std::jthread thread_;
  std::jthread watchdog_thread_;  // The polls of `thread_` take seconds while a host is faulty.
};

}  // namespace catena
