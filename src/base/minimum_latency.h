#pragma once

#include "base/clock.h"

namespace catena {

// The lowest latency of about the last minute, which estimates the latency without queueing.
class MinimumLatency {
 public:
  void add_sample(Duration latency, TimePoint now) {
    if (latency <= minimum_ || now >= expiry_time_) {
      minimum_ = latency;
      expiry_time_ = now + kLifetime;
    }
  }

  // Returns 0 until there is a sample.
  [[nodiscard]] Duration get_value() const { return minimum_; }

 private:
  static constexpr Duration kLifetime = 1min;  // The path or its disks may have changed.

  Duration minimum_ = 0ns;
  TimePoint expiry_time_ = TimePoint::min();
};

}  // namespace catena
