#include "flow/volume_credit.h"

#include <algorithm>
#include <bit>
#include <limits>
#include <utility>

namespace catena {
namespace {

constexpr std::uint64_t kMaxLightCost = 32 * get_request_cost(kBlockSize);
constexpr Duration kMaxBurstDuration = 100ms;
// The links and disks of a chain work in parallel only on different fragments.
constexpr std::uint64_t kHeavyFragmentCount = 8;
constexpr std::uint64_t kBurstFragmentCount = 4;
constexpr std::uint64_t kMinFragmentBlockCount = 4;
constexpr Duration kMaxReportedAge = std::numeric_limits<std::uint8_t>::max() * 1ms;
constexpr Duration kLatencyUnit = 10us;
constexpr Duration kMaxReportedLatency = std::numeric_limits<std::uint16_t>::max() * kLatencyUnit;

}  // namespace

void VolumeCredit::add_request(std::uint64_t request_bytes, TimePoint now) {
  update_busy_time(now);
  outstanding_cost_ += get_request_cost(request_bytes);
}

void VolumeCredit::remove_request(std::uint64_t request_bytes, TimePoint now) {
  update_busy_time(now);
  outstanding_cost_ -= get_request_cost(request_bytes);
}

void VolumeCredit::update_busy_time(TimePoint now) {
  const Duration elapsed = now - std::exchange(update_time_, now);
  busy_time_ =
      std::clamp<Duration>(busy_time_ + (outstanding_cost_ > kMaxLightCost ? elapsed : -elapsed),
                           0ns, 2 * kMaxBurstDuration);
}

bool VolumeCredit::is_heavy() const { return busy_time_ > kMaxBurstDuration; }

LoadLevel VolumeCredit::get_level() const {
  if (is_heavy()) {
    return has_waited_ ? LoadLevel::kLimited : LoadLevel::kHeavy;
  }
  return outstanding_cost_ > kMaxLightCost ? LoadLevel::kBurst : LoadLevel::kLight;
}

std::uint64_t VolumeCredit::get_credit(bool is_write) const {
  const FlowCredit credit =
      get_lower_credit(is_write ? write_credit_ : read_credit_, controller_.get_volume_credit());
  return (is_heavy() ? credit.heavy_kib : credit.burst_kib) * kKiB;
}

bool VolumeCredit::try_admit(bool is_write, std::uint64_t request_bytes) {
  if (!is_heavy() && is_small_request(request_bytes)) {
    return sent_small_cost_ < kMaxFlowCredit;
  }
  // Small and large requests are each entitled to half, so neither waits for the other.
  const std::uint64_t credit = get_credit(is_write);
  const bool is_admitted =
      sent_small_cost_ + sent_large_cost_ < credit || get_sent_cost(request_bytes) < credit / 2;
  has_waited_ |= !is_admitted;
  return is_admitted;
}

std::uint64_t VolumeCredit::get_fragment_size(bool is_write) const {
  const std::uint64_t count = is_heavy() ? kHeavyFragmentCount : kBurstFragmentCount;
  return kBlockSize *
         std::clamp<std::uint64_t>(std::bit_ceil(get_credit(is_write) / count / kBlockSize),
                                   kMinFragmentBlockCount, kMaxTransferBlockCount);
}

LoadReport VolumeCredit::take_report(std::uint64_t cost, TimePoint now) {
  LoadReport report{.level = get_level()};
  has_waited_ = false;
  controller_.record_request(meter_state_, report, cost, now);
  const Duration latency = std::exchange(unreported_latency_, 0ns);
  if (latency > 0ns && now - latency_time_ <= kMaxReportedAge) {
    report.latency_10us = static_cast<std::uint16_t>(latency / kLatencyUnit);
    report.age_ms = static_cast<std::uint8_t>((now - latency_time_) / 1ms);
  }
  return report;
}

void VolumeCredit::record_latency(std::uint64_t request_bytes, Duration latency, TimePoint now) {
  if (is_small_request(request_bytes) && get_level() == LoadLevel::kLight) {
    unreported_latency_ = std::clamp(latency, kLatencyUnit, kMaxReportedLatency);
    latency_time_ = now;
    controller_.record_latency(unreported_latency_, now, now);
  }
}

}  // namespace catena
