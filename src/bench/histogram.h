#pragma once

#include <cstdint>
#include <vector>

#include "base/clock.h"

namespace catena::bench {

// Counts durations in buckets that are at most 1/64 of their value wide.
struct Histogram {
  void record(Duration duration);
  void merge(const Histogram& other);
  // Returns an upper bound of the `quantile` (0 to 1) of the recorded values, or 0 without any.
  [[nodiscard]] Duration get_quantile(double quantile) const;

  std::uint64_t count = 0;
  Duration maximum{};
  std::vector<std::uint32_t> buckets;
};

}  // namespace catena::bench
