#pragma once

#include <algorithm>
#include <cstdint>

#include "base/clock.h"

namespace catena {

// Exponential retry delays with jitter.
class Backoff {
 public:
  constexpr Backoff(Duration initial, Duration maximum)
      : initial_(initial), maximum_(maximum), current_(initial) {}

  // Returns between half and all of the current delay, chosen by `random`, and doubles the delay.
  Duration take_delay(std::uint64_t random) {
    const Duration half = current_ / 2;
    current_ = std::min(current_ * 2, maximum_);
    return half + Duration(random % static_cast<std::uint64_t>(half.count() + 1));
  }

  void reset() { current_ = initial_; }

 private:
  Duration initial_;
  Duration maximum_;
  Duration current_;
};

}  // namespace catena
