#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "admin/admin_client.h"
#include "drill/traffic.h"

namespace catena::drill {

// Times are in seconds since the start of the load.
struct StatusSample {
  double seconds = 0;
  admin::ClusterStatus::Volumes volumes;
  double lowest_free_fraction = 1;
  bool are_all_servers_up = false;
  std::optional<double> deadline_seconds;
};

struct ProbeSample {
  double seconds = 0;  // When the request was scheduled.
  double latency_seconds = 0;
  bool is_answered = false;
};

struct Observations {
  std::vector<StatusSample> statuses;
  std::vector<ProbeSample> probes;
  Traffic traffic;
  double lowest_free_fraction = 1;
  double lowest_free_fraction_after_copy = 1;  // Of servers that had just received recovery bytes.
  // Increases of the leaders' counters.
  std::uint64_t new_copy_count = 0;
  std::uint64_t chain_change_count = 0;
  std::uint64_t request_count = 0;
  std::uint64_t shed_request_count = 0;
};

// Polls the cluster's status, and probes the config service in an open loop, from its own threads.
class Monitor {
 public:
  using Condition = std::function<bool(const admin::ClusterStatus&)>;

  static Result<std::unique_ptr<Monitor>> start(const ClusterConfig& cluster, TimePoint start_time,
                                                const std::string& probed_volume);

  [[nodiscard]] double get_seconds() const;
  // Returns the first status that satisfies `condition` and was requested after this call.
  Result<admin::ClusterStatus> wait_for_status(const Condition& condition, Duration timeout,
                                               std::string_view description);
  Observations stop();

 private:
  explicit Monitor(TimePoint start_time) : start_time_(start_time) {}

  void poll_statuses(const std::stop_token& stop_token, AdminClient client);
  void probe_config(const std::stop_token& stop_token, AdminClient client,
                    const std::string& volume, TimePoint time);
  void record_status(admin::ClusterStatus status, TimePoint request_time);

  TimePoint start_time_;
  std::mutex mutex_;  // Guards the following four.
  admin::ClusterStatus status_;
  TimePoint status_request_time_;
  TrafficRecorder traffic_;
  Observations observations_;
  std::jthread status_thread_;
  std::vector<std::jthread> probe_threads_;
};

}  // namespace catena::drill
