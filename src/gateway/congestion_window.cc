#include "gateway/congestion_window.h"

#include <algorithm>

namespace catena {
namespace {

constexpr int kLatencyFactor = 2;
constexpr std::uint64_t kStepDivisor = 4;
// The ratio of these two steps sets the share of congested replies at which the pause is stable.
constexpr double kPauseIncrement = 1.0 / 4;
constexpr double kPauseDecrement = 1.0 / 16;
// These two guarantee large transfers a share of a disk that small requests keep congested.
constexpr double kMaxPauseFactor = 8;
constexpr Duration kMaxPause = 20ms;

}  // namespace

Duration CongestionWindow::get_pause() const {
  return std::min(kMaxPause,
                  std::chrono::duration_cast<Duration>(pause_factor_ * latency_.get_value()));
}

void CongestionWindow::handle_feedback(Contention contention, std::uint64_t byte_count,
                                       Duration latency, TimePoint now) {
  latency_.add_sample(latency, now);
  is_enforced_ = contention != Contention::kNone;
  const std::uint64_t step = byte_count / kStepDivisor;
  if (!is_enforced_) {
    limit_ = kMinLimit;
    pause_factor_ = 0;
  } else if (contention == Contention::kCongested) {
    if (limit_ == kMinLimit) {
      pause_factor_ = std::min(pause_factor_ + kPauseIncrement, kMaxPauseFactor);
    }
    limit_ = std::max(limit_ - (2 * step), kMinLimit);
  } else if (pause_factor_ > 0) {
    pause_factor_ = std::max(pause_factor_ - kPauseDecrement, 0.0);
  } else {
    const bool is_queued = latency > kLatencyFactor * latency_.get_value();
    limit_ = std::clamp(is_queued ? limit_ - step : limit_ + step, kMinLimit, kMaxLimit);
  }
}

}  // namespace catena
