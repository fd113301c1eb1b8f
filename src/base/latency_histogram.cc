#include "base/latency_histogram.h"

#include <numeric>

namespace catena {

Duration LatencyHistogram::get_quantile(double quantile) const {
  double rank = quantile * static_cast<double>(std::reduce(counts.begin(), counts.end()));
  for (std::size_t bucket = 0; bucket < kBucketCount; ++bucket) {
    const auto count = static_cast<double>(counts[bucket]);
    if (count > 0 && rank <= count) {
      const Duration width = get_lower_bound(bucket + 1) - get_lower_bound(bucket);
      return get_lower_bound(bucket) + from_seconds(to_seconds(width) * rank / count);
    }
    rank -= count;
  }
  return 0ns;
}

std::optional<double> LatencyHistogram::get_fraction_below(Duration latency) const {
  const auto count = static_cast<double>(std::reduce(counts.begin(), counts.end()));
  const auto count_below =
      static_cast<double>(std::reduce(counts.begin(), counts.begin() + get_bucket(latency)));
  return count > 0 ? std::optional(count_below / count) : std::nullopt;
}

}  // namespace catena
