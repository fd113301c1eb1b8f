#include "bench/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace catena::bench {
namespace {

constexpr unsigned kPrecisionBits = 6;
constexpr std::uint64_t kBucketsPerOctave = 1U << kPrecisionBits;
constexpr Duration kResolution = 128ns;

std::size_t get_bucket_index(Duration duration) {
  const std::uint64_t value = std::max(duration, 0ns) / kResolution;
  const unsigned shift = std::bit_width(value >> (kPrecisionBits + 1));
  return (shift * kBucketsPerOctave) + (value >> shift);
}

Duration get_bucket_end(std::size_t index) {
  const std::uint64_t shift = std::max<std::uint64_t>(index / kBucketsPerOctave, 1) - 1;
  return kResolution * ((index - (shift * kBucketsPerOctave) + 1) << shift);
}

}  // namespace

void Histogram::record(Duration duration) {
  const std::size_t index = get_bucket_index(duration);
  if (index >= buckets.size()) {
    buckets.resize(index + 1);
  }
  ++buckets[index];
  ++count;
  maximum = std::max(maximum, duration);
}

void Histogram::merge(const Histogram& other) {
  buckets.resize(std::max(buckets.size(), other.buckets.size()));
  std::transform(other.buckets.begin(), other.buckets.end(), buckets.begin(), buckets.begin(),
                 std::plus());
  count += other.count;
  maximum = std::max(maximum, other.maximum);
}

Duration Histogram::get_quantile(double quantile) const {
  const double rank = std::max(1.0, std::ceil(quantile * static_cast<double>(count)));
  double cumulative_count = 0;
  for (std::size_t index = 0; index < buckets.size(); ++index) {
    cumulative_count += buckets[index];
    if (cumulative_count >= rank) {
      return std::min(get_bucket_end(index), maximum);
    }
  }
  return maximum;
}

}  // namespace catena::bench
