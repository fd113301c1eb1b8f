#pragma once

#include <algorithm>

#include "base/clock.h"

namespace catena {

// Heartbeats also carry stall reports and free space, which a long failure timeout must not delay.
constexpr Duration get_heartbeat_interval(Duration failure_timeout) {
  constexpr int kHeartbeatsPerTimeout = 4;
  return std::min<Duration>(failure_timeout / kHeartbeatsPerTimeout, 250ms);
}

}  // namespace catena
