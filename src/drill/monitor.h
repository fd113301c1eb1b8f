#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "admin/admin_client.h"
#include "drill/options.h"
#include "drill/traffic.h"

namespace catena::drill {

// Returns whether a volume awaits recovery that needs neither space nor an operator.
bool has_pending_recovery(const admin::ClusterStatus& status);

// Times are in seconds since the start of the load.
struct StatusSample {
  double seconds = 0;
  admin::ClusterStatus status;  // Without the lists of servers, racks and problems.
  double lowest_free_fraction = 1;
  // These exclude removed servers.
  std::uint64_t unreachable_target_count = 0;
  std::uint64_t down_count = 0;      // Servers in any state but "up".
  std::uint64_t inactive_count = 0;  // Servers that are up and do not serve all of their chains.

  [[nodiscard]] std::optional<double> get_deadline_seconds() const;
  // Every server serves its chains, and no chain is changing.
  [[nodiscard]] bool is_idle() const;
  // Every volume has three copies or is blocked on space, and no copy remains to be made.
  [[nodiscard]] bool is_healed() const;
  // Every volume is healthy, and no reservation or deletion is pending.
  [[nodiscard]] bool is_settled() const;
};

struct ProbeSample {
  double seconds = 0;  // When the request was scheduled.
  double latency_seconds = 0;
  bool is_answered = false;
  bool has_retry_after = false;
  bool is_stale = false;  // No confirmed leader answered.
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
  using SampleCondition = std::function<bool(const StatusSample&)>;

  static Result<std::unique_ptr<Monitor>> start(const ClusterConfig& cluster, TimePoint start_time,
                                                const std::string& probed_volume);

  void set_targets(const NodeNames& servers);
  [[nodiscard]] double get_seconds() const;
  // Returns the first status that satisfies `condition` and was requested after this call.
  Result<admin::ClusterStatus> wait_for_status(const Condition& condition, Duration timeout,
                                               std::string_view description);
  Status wait_for_sample(const SampleCondition& condition, Duration timeout,
                         std::string_view description);
  Observations stop();

 private:
  explicit Monitor(TimePoint start_time) : start_time_(start_time) {}

  void poll_statuses(const std::stop_token& stop_token, AdminClient client);
  void probe_config(const std::stop_token& stop_token, AdminClient client,
                    const std::string& volume, TimePoint time);
  [[nodiscard]] StatusSample make_sample(const admin::ClusterStatus& status) const;
  void record_status(admin::ClusterStatus status, TimePoint request_time);

  TimePoint start_time_;
  std::mutex mutex_;  // Guards the following five.
  std::set<std::string> targets_;
  admin::ClusterStatus status_;
  TimePoint status_request_time_;
  TrafficRecorder traffic_;
  Observations observations_;
  std::jthread status_thread_;
  std::vector<std::jthread> probe_threads_;
};

}  // namespace catena::drill
