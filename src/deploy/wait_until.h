#pragma once

#include <algorithm>
#include <functional>
#include <thread>

#include "base/clock.h"

namespace catena {

// Blocks the thread until `condition` holds. Returns false if it does not within `timeout`.
inline bool wait_until(const std::function<bool()>& condition, Duration timeout) {
  const TimePoint deadline = BootClock::now() + timeout;
  for (Duration delay = 2ms; !condition(); delay = std::min<Duration>(2 * delay, 50ms)) {
    if (BootClock::now() >= deadline) {
      return false;
    }
    std::this_thread::sleep_for(delay);
  }
  return true;
}

}  // namespace catena
