#pragma once

#include <absl/container/btree_map.h>

#include "config/liveness/server_table.h"
#include "wire/health.pb.h"

namespace catena::config {

// Decides from the reports of gateways and servers which servers are slow, and tells the gateways.
// A slow server lags for observers in two failure domains, and far more than the rest of the zone,
// without having more work than usual. See journal/design/failure-detection.md.
class SlowServerDetector {
 public:
  explicit SlowServerDetector(ServerTable& table);

  void handle_report(NodeId observer, proto::HealthReport report);
  // Call it before `heartbeat` replaces that of `server`.
  void record_work(ServerState& server, const proto::Heartbeat& heartbeat) const;
  // Call it periodically; reports cause further calls.
  void classify_servers();

  [[nodiscard]] proto::HealthPolicy make_policy(NodeId observer) const;
  // Returns how much the zone's recent lag adds to every verdict on a reachable server.
  [[nodiscard]] Duration get_noise_delay() const {
    return std::max(get_threshold() - table_.tolerance, table_.overload_delay);
  }

 private:
  struct Observation {
    proto::HealthReport report;
    TimePoint time;
  };
  // The two highest lags that different failure domains have reported for one server.
  struct Evidence {
    struct LagReport {
      NodeId observer = NodeId::kNone;
      NodeId domain = NodeId::kNone;
      Duration lag{};
    };
    LagReport first;
    LagReport second;
    Duration gateway_lag{};  // The highest that a gateway has reported.
    bool is_closed = false;

    void add_report(const LagReport& report);
  };
  using EvidenceMap = absl::btree_map<NodeId, Evidence>;
  // The last one on a reachable server.
  struct Verdict {
    TimePoint time = kDistantPast;
    bool was_brief = false;  // The lag ended once the server had left its chains.
    TimePoint saturation_time = kDistantPast;
  };

  // A period in which a reachable server lags.
  struct LagEpisode {
    TimePoint start_time;
    Duration peak_lag{};
  };
  // The peak lags of one server's episodes that have ended by themselves. Both durations decay.
  struct Pauses {
    Duration peak{};
    Duration total{};
  };

  void send_policy(NodeId gateway);
  void update_domains();
  [[nodiscard]] NodeId get_domain(NodeId node) const;
  void update_tolerance();
  [[nodiscard]] EvidenceMap collect_evidence(const EvidenceMap& observer_evidence) const;
  void update_noise(const EvidenceMap& evidence, Duration elapsed);
  [[nodiscard]] Duration get_threshold() const;
  [[nodiscard]] Duration get_lasting_threshold() const;
  void update_domain_lags(const EvidenceMap& evidence, Duration elapsed);
  [[nodiscard]] Duration get_common_lag(NodeId suspect) const;
  void update_lag_episode(const ServerState& server);
  void record_pause(Pauses& pauses, Duration duration);
  void update_pauses(Duration elapsed);
  [[nodiscard]] Duration get_pause_allowance(const ServerState& server) const;
  void classify_reachable_server(ServerState& server, const Evidence& evidence, Duration elapsed);
  [[nodiscard]] bool has_replication_backlog(const ServerState& server,
                                             const Evidence& evidence) const;
  bool check_saturation(const ServerState& server);
  bool is_explained_by_load(ServerState& server);
  [[nodiscard]] bool may_be_paused(const ServerState& server) const;
  void end_slowness(ServerState& server);
  void assign_testers();

  ServerTable& table_;
  absl::btree_map<NodeId, Observation> observations_;
  absl::btree_map<NodeId, TimePoint> answer_times_;  // No report is answered earlier.
  std::size_t domain_count_ = 0;
  std::size_t max_slow_domain_count_ = 1;
  double median_work_rate_ = 0;
  TimePoint survey_time_ = kDistantPast;

  bool is_tolerance_measured_ = false;
  Duration mean_noise_{};  // Of the lag whose peak is ServerTable.noise.
  TimePoint classification_time_;
  // The decaying peak of the lag that any one observer has reported, up to the tolerance.
  absl::btree_map<NodeId, Duration> domain_lags_;

  absl::btree_map<NodeId, LagEpisode> lag_episodes_;
  absl::btree_map<NodeId, Pauses> pauses_;
  Duration peak_pause_{};       // The highest of their peaks.
  Duration max_paused_time_{};  // A higher total is a fault.

  absl::btree_map<NodeId, Verdict> verdicts_;
  absl::btree_map<NodeId, proto::HealthPolicy> test_orders_;  // By the server that probes.
  TimePoint next_classification_time_ = kDistantPast;
  Timer classification_timer_;
};

}  // namespace catena::config
