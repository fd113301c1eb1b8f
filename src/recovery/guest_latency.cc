#include "recovery/guest_latency.h"

#include <algorithm>
#include <utility>

namespace catena::recovery {
namespace {

// A period lasts until it has kSampleCount samples, within these bounds.
constexpr Duration kMinPeriod = 250ms;
constexpr Duration kMaxPeriod = 1s;
constexpr std::size_t kSampleCount = 100;
// Fewer samples, or in a small zone fewer than one for two servers, show no load worth protecting.
constexpr std::size_t kMinSampleCount = 20;
// Bounds the memory while the leader schedules nothing.
constexpr std::size_t kMaxSampleCount = 16384;

constexpr double kQuantile = 0.9;
constexpr double kElevatedFactor = 1.1;
constexpr std::size_t kBaselinePeriodCount = 240;

Duration get_quantile(std::vector<Duration> values, double quantile) {
  const auto position =
      values.begin() + static_cast<std::ptrdiff_t>(quantile * static_cast<double>(values.size()));
  std::ranges::nth_element(values, position);
  return *position;
}

}  // namespace

void GuestLatencyMonitor::add_sample(Duration latency) {
  if (samples_.size() < kMaxSampleCount) {
    samples_.push_back(latency);
  }
}

std::optional<GuestLatencyMonitor::Level> GuestLatencyMonitor::finish_period(
    TimePoint now, bool is_recovery_idle, std::size_t server_count) {
  is_period_idle_ = is_period_idle_ && is_recovery_idle;
  if (now < period_start_ + (samples_.size() >= kSampleCount ? kMinPeriod : kMaxPeriod)) {
    return std::nullopt;
  }
  period_start_ = now;
  const bool was_idle = std::exchange(is_period_idle_, true);
  std::vector<Duration> samples = std::exchange(samples_, {});
  if (samples.size() < std::clamp<std::size_t>(server_count / 2, 1, kMinSampleCount)) {
    return Level::kNoLoad;
  }
  const Duration latency = get_quantile(std::move(samples), kQuantile);
  if (was_idle) {
    idle_latencies_.push_back(latency);
  }
  if (idle_latencies_.size() > kBaselinePeriodCount) {
    idle_latencies_.pop_front();
  }
  // A leader that was elected during a recovery has no baseline.
  const bool is_normal =
      !idle_latencies_.empty() &&
      latency <=
          kElevatedFactor * get_quantile({idle_latencies_.begin(), idle_latencies_.end()}, 0.5);
  return is_normal ? Level::kNormal : Level::kElevated;
}

}  // namespace catena::recovery
