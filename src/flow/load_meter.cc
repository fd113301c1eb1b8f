#include "flow/load_meter.h"

#include <algorithm>
#include <utility>

namespace catena {
namespace {

constexpr Duration kPeriod = 200ms;
constexpr std::uint64_t kPeakPeriodCount = 10;

}  // namespace

void LoadMeter::record_request(VolumeState& volume, LoadLevel level, std::uint64_t cost,
                               TimePoint now) {
  if (now >= period_start_ + kPeriod) {
    start_period(now);
  }
  period_cost_ += cost;
  if (level >= LoadLevel::kBurst &&
      std::exchange(volume.busy_period, period_number_) != period_number_) {
    ++busy_counts_[0];
  }
  if (level >= LoadLevel::kHeavy &&
      std::exchange(volume.heavy_period, period_number_) != period_number_) {
    ++heavy_counts_[0];
  }
}

// A stall of all volumes is one period, so the peak rate outlasts it.
void LoadMeter::start_period(TimePoint now) {
  rate_ = static_cast<double>(std::exchange(period_cost_, 0)) /
          to_seconds(now - std::exchange(period_start_, now));
  if (++period_number_ % kPeakPeriodCount == 0) {
    peak_rates_ = {0, peak_rates_[0]};
  }
  peak_rates_[0] = std::max(peak_rates_[0], rate_);
  busy_counts_ = {0, busy_counts_[0]};
  heavy_counts_ = {0, heavy_counts_[0]};
}

std::uint32_t LoadMeter::get_busy_count() const {
  return std::max({busy_counts_[0], busy_counts_[1], 1U});
}

std::uint32_t LoadMeter::get_heavy_count() const {
  return std::max({heavy_counts_[0], heavy_counts_[1], 1U});
}

}  // namespace catena
