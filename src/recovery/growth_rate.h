#pragma once

#include <algorithm>
#include <cmath>

#include "base/clock.h"

namespace catena::recovery {

// An exponential moving average of the bytes per second that tenants allocate.
class GrowthRate {
 public:
  // `bytes` is negative after a trim.
  void add_bytes(double bytes, TimePoint now) { add_rate(bytes / to_seconds(kTimeConstant), now); }
  void add_rate(double rate, TimePoint now) {
    rate_ = std::max(get_rate(now) + rate, 0.0);
    time_ = now;
  }
  [[nodiscard]] double get_rate(TimePoint now) const {
    return rate_ == 0 ? 0 : rate_ * std::exp(to_seconds(time_ - now) / to_seconds(kTimeConstant));
  }

 private:
  static constexpr Duration kTimeConstant = 3s;

  double rate_ = 0;  // At time_.
  TimePoint time_;
};

}  // namespace catena::recovery
