#include "gateway/base_latency.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/median.h"
#include "base/probe.h"

namespace catena {
namespace {

// A volume with a short queue must not resume while the others still measure.
constexpr Duration kMinDuration = ZoneSharing::kPeriod / 40;
constexpr std::size_t kMinSampleCount = 3;
constexpr int kMinIntervalFactor = 16;  // Between two measurements, of the time for their samples.
constexpr Duration kLifetime = 8 * ZoneSharing::kPeriod;

}  // namespace

void BaseLatency::update_schedule(std::int64_t period_number, TimePoint now) {
  const std::int64_t previous_number = std::exchange(period_number_, period_number);
  const bool is_new_period =
      previous_number >= 0 && previous_number / period_stride_ != period_number / period_stride_;
  if (!is_measuring_ &&
      (seconds_ == 0 || (is_new_period && (has_waited_ || aligned_time_ < now - kLifetime)))) {
    count_probe("gateway.base_latency_measured");
    is_measuring_ = true;
    is_aligned_ = is_new_period;
    has_waited_ = false;
    start_time_ = sample_time_ = now;
    end_time_ = is_aligned_ ? now + kMinDuration : now;
    samples_.clear();
  }
}

void BaseLatency::cancel_schedule() {
  is_measuring_ = false;
  period_number_ = -1;
}

void BaseLatency::add_sample(TimePoint send_time, TimePoint now) {
  if (send_time <= start_time_) {
    if (is_aligned_) {  // The other volumes have drained their queues one such latency later.
      end_time_ = std::max(end_time_, now + std::min(now - send_time, 4 * kMinDuration));
    }
  } else if (send_time >= sample_time_) {  // Concurrent messages are one sample.
    sample_time_ = now;
    samples_.push_back(to_seconds(std::max(now - send_time, 1ns)));
    if (samples_.size() >= kMinSampleCount && now >= end_time_) {
      finish_measurement(now);
    }
  }
}

void BaseLatency::finish_measurement(TimePoint now) {
  is_measuring_ = false;
  const double seconds = find_median(std::move(samples_));
  const bool is_outdated = aligned_time_ < now - (period_stride_ * kLifetime);
  // A base that is too high lets this volume raise the others' bases, so it falls at once.
  seconds_ = is_outdated ? seconds : std::min(seconds, std::sqrt(seconds_ * seconds));
  if (is_aligned_) {
    aligned_time_ = now;
    const Duration interval = from_seconds(seconds * kMinSampleCount * kMinIntervalFactor);
    period_stride_ = static_cast<std::int64_t>(
        std::bit_ceil(static_cast<std::uint64_t>(interval / ZoneSharing::kPeriod) + 1));
  }
}

}  // namespace catena
