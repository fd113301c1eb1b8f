#include "recovery/grant_estimator.h"

#include <algorithm>
#include <cmath>

#include "base/block.h"

namespace catena::recovery {
namespace {

constexpr double kSizeDecay = 0.99;
constexpr int kOverheadSmoothingFactor = 16;
constexpr Duration kMinOverhead = 2ms;
constexpr Duration kMaxOverhead = 100ms;
// Headers and late timers cost in proportion to the size. Counted as overhead, they would lower the
// rates, which raises that cost again.
constexpr double kTransferFactor = (1 + kMaxClockDrift) * 1.02;
constexpr Duration kMaxTransferDuration = 4s;

}  // namespace

std::uint64_t get_preferred_burst_bytes(std::uint64_t bytes) {
  constexpr std::uint64_t kBurstsPerCopy = 24;
  constexpr std::uint64_t kMaxBytes = 64 * kKiB;
  // A smaller burst has room for only one block in each reply.
  constexpr std::uint64_t kMinUsefulBytes = 3 * kBlockSize;
  const std::uint64_t burst_bytes = std::min(bytes / kBurstsPerCopy, kMaxBytes);
  return burst_bytes >= kMinUsefulBytes ? burst_bytes : kBlockSize;
}

void GrantEstimator::record_size(std::uint64_t copied_bytes, std::uint64_t bound_bytes) {
  copied_bytes_ = (copied_bytes_ * kSizeDecay) + static_cast<double>(copied_bytes);
  bound_bytes_ = (bound_bytes_ * kSizeDecay) + static_cast<double>(bound_bytes);
}

void GrantEstimator::record_duration(std::uint64_t copied_bytes, std::uint64_t rate,
                                     Duration duration) {
  const Duration transfer_duration =
      from_seconds(static_cast<double>(copied_bytes) * kTransferFactor / static_cast<double>(rate));
  const Duration overhead = std::clamp(duration - transfer_duration, kMinOverhead, kMaxOverhead);
  overhead_ += (overhead - overhead_) / kOverheadSmoothingFactor;
}

std::uint64_t GrantEstimator::estimate_bytes(std::uint64_t bound_bytes) const {
  return static_cast<std::uint64_t>(std::min(copied_bytes_ / bound_bytes_, 1.0) *
                                    static_cast<double>(bound_bytes));
}

// A grant of rate r for s bytes occupies r plus its burst b, for s / r + overhead. The
// product is lowest at r = sqrt(s * b / overhead).
std::uint64_t GrantEstimator::get_efficient_rate(std::uint64_t bytes) const {
  const auto size = static_cast<double>(std::max(bytes, kBlockSize));
  const auto burst = static_cast<double>(get_preferred_burst_bytes(bytes));
  return static_cast<std::uint64_t>(std::max(std::sqrt(size * burst / to_seconds(overhead_)),
                                             size / to_seconds(kMaxTransferDuration)));
}

}  // namespace catena::recovery
