#pragma once

#include <cstdint>

#include "base/clock.h"

namespace catena::recovery {

// Returns the burst for a copy of `bytes`. A larger one needs fewer messages, and reserves more of
// the budget.
std::uint64_t get_preferred_burst_bytes(std::uint64_t bytes);

// Learns from finished backfills how large the next ones are, and at which rate they waste the
// least budget (journal/design/recovery-grants.md).
class GrantEstimator {
 public:
  // `bound_bytes` is the upper bound that was known when the backfill started.
  void record_size(std::uint64_t copied_bytes, std::uint64_t bound_bytes);
  // `duration` is the time from the grant to its final report, at a constant `rate`.
  void record_duration(std::uint64_t copied_bytes, std::uint64_t rate, Duration duration);

  // Overwrites make the bytes copied fall short of `bound_bytes`.
  [[nodiscard]] std::uint64_t estimate_bytes(std::uint64_t bound_bytes) const;
  [[nodiscard]] std::uint64_t get_efficient_rate(std::uint64_t bytes) const;

 private:
  double copied_bytes_ = 1;  // Both are decaying sums.
  double bound_bytes_ = 1;
  // The average time for which a grant holds its rate without using it: delivery and report.
  Duration overhead_ = 10ms;
};

}  // namespace catena::recovery
