#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "base/clock.h"

namespace catena::recovery {

// Compares the latency of guests' writes in the whole zone with its value while recovery was idle.
// Every server reports a few samples a second (journal/design/recovery-pacing.md).
class GuestLatencyMonitor {
 public:
  enum class Level : std::uint8_t { kNoLoad, kNormal, kElevated };

  void add_sample(Duration latency);
  // Returns the level of a period that has just ended, or nullopt while it needs more samples.
  // The periods in which `is_recovery_idle` always held form the baseline.
  std::optional<Level> finish_period(TimePoint now, bool is_recovery_idle,
                                     std::size_t server_count);

 private:
  std::vector<Duration> samples_;
  TimePoint period_start_;
  bool is_period_idle_ = true;
  std::deque<Duration> idle_latencies_;  // Of the latest periods.
};

}  // namespace catena::recovery
