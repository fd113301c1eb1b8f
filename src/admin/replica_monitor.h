#pragma once

#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "config/admin.pb.h"
#include "etcd/etcd_client.h"
#include "http/client.h"
#include "settings/node_config.h"

namespace catena {

// Polls every config replica and etcd member on its own thread, and promotes an etcd learner to a
// voter once it has caught up.
class ReplicaMonitor {
 public:
  static Result<std::unique_ptr<ReplicaMonitor>> start(const NodeConfig& config);

  // Adds the state of the replicas to `status`, and a problem for each that is not healthy.
  void extend_status(admin::ClusterStatus& status) const;

 private:
  struct Target {
    ConfigReplica replica;
    HttpClient admin_api;
    EtcdClient etcd;
  };

  ReplicaMonitor() = default;

  void run(const std::stop_token& stop);

  std::vector<Target> targets_;
  mutable std::mutex mutex_;
  std::vector<admin::ClusterStatus::Replica> states_;  // Guarded by `mutex_`.
  std::jthread thread_;
};

}  // namespace catena
