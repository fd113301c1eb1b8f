#pragma once

#include <atomic>

#include "base/clock.h"

namespace catena {

// Tells whether any volume of a gateway has recently sent small requests, which large writes would
// delay. Thread-safe, so that the threads of a gateway can share one.
class SmallRequestTracker {
 public:
  void record_request(TimePoint now) {
    // Rare stores keep the cache line shared.
    if (!has_recent_request(now + (kLifetime / 2))) {
      expiry_time_.store(now + kLifetime, std::memory_order_relaxed);
    }
  }

  [[nodiscard]] bool has_recent_request(TimePoint now) const {
    return now < expiry_time_.load(std::memory_order_relaxed);
  }

 private:
  static constexpr Duration kLifetime = 2s;

  std::atomic<TimePoint> expiry_time_{TimePoint::min()};
};

}  // namespace catena
