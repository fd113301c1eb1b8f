#pragma once

#include <cstdint>
#include <optional>

#include "recovery/zone.h"

namespace catena::recovery {

// Decides when an unreachable or held-down server is replaced, and whether the fault is correlated.
class HoldDown {
 public:
  explicit HoldDown(Zone& zone) : zone_(zone) {}

  // Updates the `is_overdue` flags of Server. Visits every server.
  void update();

  [[nodiscard]] bool is_correlated() const { return is_correlated_; }
  [[nodiscard]] std::optional<Duration> get_correlation_age() const {
    return last_correlated_time_.transform([this](TimePoint time) { return zone_.now - time; });
  }
  void set_correlation_age(Duration age) { last_correlated_time_ = zone_.now - age; }
  // Returns when the replicas of `server` are replaced if nothing changes.
  [[nodiscard]] TimePoint get_replacement_time(const Server& server) const;

  // During a correlated fault, new copies may use half of the headroom that the zone had.
  [[nodiscard]] std::uint64_t get_copy_allowance() const;
  void consume_copy_allowance(std::uint64_t bytes) {
    consumed_bytes_ += is_correlated_ ? bytes : 0;
  }

 private:
  [[nodiscard]] bool detect_correlation() const;
  void update_correlation();
  void apply_raised_delays();

  Zone& zone_;
  Duration replace_delay_{};  // This and the next are the settings at the last update.
  Duration correlated_replace_delay_{};
  bool is_correlated_ = false;
  std::optional<TimePoint> last_correlated_time_;
  std::uint64_t allowance_bytes_ = 0;
  std::uint64_t consumed_bytes_ = 0;
};

}  // namespace catena::recovery
