#pragma once

#include <array>
#include <cstdint>

#include "base/clock.h"
#include "wire/flow_control.h"

namespace catena {

// The throughput of one server or gateway thread, and the number of volumes that compete for it.
class LoadMeter {
 public:
  // The last periods in which one volume was counted.
  struct VolumeState {
    std::uint64_t busy_period = 0;
    std::uint64_t heavy_period = 0;
  };

  explicit LoadMeter(TimePoint now) : period_start_(now) {}

  void record_request(VolumeState& volume, LoadLevel level, std::uint64_t cost, TimePoint now);

  // Both are in cost per second. The peak is that of the last few seconds with requests.
  [[nodiscard]] double get_rate() const { return rate_; }
  [[nodiscard]] double get_peak_rate() const { return std::ranges::max(peak_rates_); }
  // Both return at least 1. A busy volume is any that is not light.
  [[nodiscard]] std::uint32_t get_busy_count() const;
  [[nodiscard]] std::uint32_t get_heavy_count() const;

 private:
  void start_period(TimePoint now);

  std::uint64_t period_number_ = 1;
  TimePoint period_start_;
  std::uint64_t period_cost_ = 0;
  double rate_ = 0;
  // Each holds the current value and the previous one.
  std::array<double, 2> peak_rates_{};
  std::array<std::uint32_t, 2> busy_counts_{};
  std::array<std::uint32_t, 2> heavy_counts_{};
};

}  // namespace catena
