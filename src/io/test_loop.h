#pragma once

#include <functional>
#include <memory>

#include "base/check.h"
#include "io/uring_loop.h"

namespace catena {

// Helpers for tests that run on a real loop.

inline std::unique_ptr<UringLoop> create_test_loop() {
  auto loop = UringLoop::create();
  CATENA_CHECK(loop, "{}", loop.error().message);
  return std::move(*loop);
}

inline void run_for(UringLoop& loop, Duration duration) {
  Timer timer(loop);
  timer.start(duration, [&loop] { loop.stop(); });
  loop.run();
}

// Runs `loop` until `condition` holds. Returns false if it does not within 30 seconds.
[[nodiscard]] inline bool run_until(UringLoop& loop, const std::function<bool()>& condition) {
  const TimePoint deadline = loop.get_time() + 30s;
  while (!condition()) {
    if (loop.get_time() > deadline) {
      return false;
    }
    run_for(loop, 1ms);
  }
  return true;
}

}  // namespace catena
