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

// A grant of rate r for s bytes occupies r plus one block of burst, for s / r + overhead. The
// product is lowest at r = sqrt(s * block / overhead).
std::uint64_t GrantEstimator::get_efficient_rate(std::uint64_t bytes) const {
  const auto size = static_cast<double>(std::max(bytes, kBlockSize));
  return static_cast<std::uint64_t>(std::max(std::sqrt(size * kBlockSize / to_seconds(overhead_)),
                                             size / to_seconds(kMaxTransferDuration)));
}

}  // namespace catena::recovery
