#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <optional>

#include "base/clock.h"

namespace catena {

// Counts latencies from 16 us to about a minute, in four buckets for each power of two.
struct LatencyHistogram {
  static constexpr std::size_t kBucketCount = 88;

  static constexpr std::size_t get_bucket(Duration latency) {
    const std::uint64_t units = std::max<std::int64_t>(latency.count() / kUnit.count(), 4);
    const std::size_t shift = std::bit_width(units) - 3;
    return std::min((4 * shift) + (units >> shift) - 4, kBucketCount - 1);
  }
  static constexpr Duration get_lower_bound(std::size_t bucket) {
    return kUnit * static_cast<std::int64_t>((4 + (bucket % 4)) << (bucket / 4));
  }

  void add_latency(Duration latency) {
    ++counts[get_bucket(latency)];
    total += latency;
  }
  // Interpolates within the bucket. Returns 0 if the histogram is empty.
  [[nodiscard]] Duration get_quantile(double quantile) const;
  // Returns the share of the latencies in the buckets below that of `latency`, or nullopt if the
  // histogram is empty.
  [[nodiscard]] std::optional<double> get_fraction_below(Duration latency) const;

  std::array<std::int64_t, kBucketCount> counts{};
  Duration total{};

 private:
  static constexpr Duration kUnit = 4us;
};

}  // namespace catena
