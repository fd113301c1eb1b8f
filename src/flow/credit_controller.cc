#include "flow/credit_controller.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <vector>

#include "base/median.h"
namespace catena {
namespace {

// The light requests' p90 that each class may cause, as a multiple of the normal one.
constexpr double kHeavyLatencyFactor = 1.9;
constexpr double kBackgroundLatencyFactor = 1.1;
// Where the normal p99 is far above the p90, heavy volumes may cause this multiple of it instead.
constexpr double kHeavyTailFactor = 1.3;
// Heavy volumes that have this share of the bandwidth-delay product in flight cannot be the cause
// of a latency above their limit.
constexpr double kHeavyFloorShare = 0.5;
// Bounds on the change of a credit after one batch of samples.
constexpr double kMinStep = 0.5;
constexpr double kMaxStep = 1.25;
constexpr double kMinBackgroundCredit = kBlockSize / 4.0;

// All busy volumes together may queue this cost plus the throughput of this time, which is far
// below the age at which a request counts as stalled.
constexpr double kBaseQueueCost = kMiB;
constexpr Duration kMaxQueueDelay = 10ms;

constexpr Duration kActivityTimeout = 1s;
constexpr Duration kCalibrationInterval = 5s;
constexpr int kCalibrationRoundTripCount = 16;
constexpr Duration kMinCalibrationDuration = 100ms;
constexpr Duration kMaxCalibrationDuration = 400ms;
constexpr int kDrainRoundTripCount = 2;

constexpr Duration kNormalQuantileLifetime = 12s;
constexpr std::size_t kMinNormalQuantileCount = 3;
constexpr std::size_t kMaxNormalQuantileCount = 128;

bool is_recent(TimePoint time, TimePoint now) { return time > now - kActivityTimeout; }

std::uint16_t encode_credit(double credit) {
  return static_cast<std::uint16_t>(std::clamp<double>(credit, kMinFlowCredit, kMaxFlowCredit) /
                                    kKiB);
}

}  // namespace

void CreditController::record_request(LoadMeter::VolumeState& volume, LoadReport report,
                                      std::uint64_t cost, TimePoint now) {
  meter_.record_request(volume, report.level, cost, now);
  busy_time_ = report.level >= LoadLevel::kBurst ? now : busy_time_;
  heavy_time_ = report.level >= LoadLevel::kHeavy ? now : heavy_time_;
  limited_time_ = report.level >= LoadLevel::kLimited ? now : limited_time_;
  if (report.latency_10us != 0) {
    record_latency(report.latency_10us * 10us, now - (report.age_ms * 1ms), now);
  }
  start_calibration_if_due(now);
  update_volume_credit(now);
}

void CreditController::record_latency(Duration latency, TimePoint end_time, TimePoint now) {
  light_time_ = now;
  if (const auto quantiles = normal_batch_.take_quantiles(now)) {
    update_normal_latency(*quantiles, now);
  }
  if (const auto quantiles = recent_batch_.take_quantiles(now)) {
    recent_latency_ = quantiles->p90;
    adjust_credits(now);
  }
  recent_batch_.add_sample(latency, now);
  // Requests that were sent before this time had left the queues when this one started.
  const TimePoint drain_time = end_time - latency - (kDrainRoundTripCount * recent_latency_);
  if (drain_time > busy_time_ || (drain_time > calibration_start_ && end_time < calibration_end_)) {
    normal_batch_.add_sample(latency, now);
  }
}

void CreditController::record_background_work(TimePoint now) {
  if (!is_recent(std::exchange(background_time_, now), now)) {
    background_credit_ = kInitialBackgroundCredit;
  }
  busy_time_ = now;
}

std::uint64_t CreditController::get_background_credit(TimePoint now) const {
  if (!is_recent(light_time_, now)) {
    return is_recent(heavy_time_, now) ? volume_credit_.heavy_kib * kKiB : kMaxBackgroundCredit;
  }
  if (!is_recent(background_time_, now)) {
    return kInitialBackgroundCredit;
  }
  return now < calibration_end_ || background_credit_ < kBlockSize
             ? 0
             : static_cast<std::uint64_t>(background_credit_);
}

std::uint64_t CreditController::get_backlog_credit() const {
  return normal_latency_.p90 == 0ns
             ? kMaxFlowCredit
             : static_cast<std::uint64_t>(std::max<double>(
                   {background_credit_, get_bandwidth_delay_product(), kMinFlowCredit}));
}

double CreditController::get_bandwidth_delay_product() const {
  return meter_.get_peak_rate() * to_seconds(normal_latency_.p90);
}

void CreditController::update_volume_credit(TimePoint now) {
  const double queue_limit = kBaseQueueCost + (meter_.get_rate() * to_seconds(kMaxQueueDelay));
  const double queue_share = queue_limit / meter_.get_busy_count();
  double credit = queue_share;
  if (now < calibration_end_) {
    credit = 0;
  } else if (is_recent(light_time_, now)) {
    heavy_credit_ = std::min(heavy_credit_, queue_limit);
    credit = std::min(credit, heavy_credit_ / meter_.get_heavy_count());
  }
  // The bursts of different volumes seldom coincide.
  constexpr int kBurstOvercommitFactor = 4;
  volume_credit_ = {encode_credit(credit),
                    encode_credit(std::min(2 * queue_limit, kBurstOvercommitFactor * queue_share))};
}

// Processes that share a device or a link also share the clock, so they calibrate together.
void CreditController::start_calibration_if_due(TimePoint now) {
  if (now < calibration_start_ + kCalibrationInterval) {
    return;
  }
  calibration_start_ = now - (now.time_since_epoch() % kCalibrationInterval);
  if (is_recent(light_time_, now) && is_recent(std::max(limited_time_, background_time_), now)) {
    calibration_end_ =
        calibration_start_ + std::clamp(kCalibrationRoundTripCount * recent_latency_,
                                        kMinCalibrationDuration, kMaxCalibrationDuration);
  }
}

void CreditController::update_normal_latency(LatencyQuantiles quantiles, TimePoint now) {
  normal_quantiles_.emplace_back(now, quantiles);
  while (normal_quantiles_.size() > kMaxNormalQuantileCount ||
         (normal_quantiles_.size() > kMinNormalQuantileCount &&
          normal_quantiles_.front().first < now - kNormalQuantileLifetime)) {
    normal_quantiles_.pop_front();
  }
  for (const auto quantile : {&LatencyQuantiles::p90, &LatencyQuantiles::p99}) {
    const auto latencies = std::views::values(normal_quantiles_) | std::views::transform(quantile);
    normal_latency_.*quantile =
        find_median(std::vector<Duration>(latencies.begin(), latencies.end()));
  }
}

void CreditController::adjust_credits(TimePoint now) {
  // A batch that overlaps a calibration does not show the effect of the credits.
  if (normal_latency_.p90 == 0ns || recent_batch_.get_start_time() < calibration_end_) {
    return;
  }
  const double ratio = to_seconds(normal_latency_.p90) / to_seconds(recent_latency_);
  if (is_recent(heavy_time_, now)) {
    const double count = meter_.get_heavy_count();
    const auto target =
        std::max(kHeavyLatencyFactor * normal_latency_.p90, kHeavyTailFactor * normal_latency_.p99);
    heavy_credit_ *= std::clamp(std::sqrt(target / recent_latency_), kMinStep, kMaxStep);
    heavy_credit_ =
        std::clamp(std::max(heavy_credit_, kHeavyFloorShare * get_bandwidth_delay_product()),
                   count * kMinFlowCredit, count * kMaxFlowCredit);
  }
  background_credit_ = std::clamp<double>(
      background_credit_ * std::clamp(kBackgroundLatencyFactor * ratio, kMinStep, kMaxStep),
      kMinBackgroundCredit,
      is_recent(background_time_, now) ? kMaxBackgroundCredit : kInitialBackgroundCredit);
}

}  // namespace catena
