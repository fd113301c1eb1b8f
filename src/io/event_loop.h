#pragma once

#include <cstdint>
#include <functional>
#include <utility>

#include "base/clock.h"

namespace catena {

using Callback = std::move_only_function<void()>;
using TimerId = std::uint64_t;  // 0 is never a valid id.

// Time, timers and randomness of one thread. Protocol code reaches the outside only through this
// interface, Transport and Disk, so that it runs unchanged on io_uring and in the simulator.
//
// No implementation of these interfaces runs a callback from inside the call that registered it.
// A loop that has stopped destroys its remaining callbacks without running them.
class EventLoop {
 public:
  virtual ~EventLoop() = default;

  // Reads the monotonic clock. The value is never cached, because leases depend on it.
  [[nodiscard]] virtual TimePoint get_time() const = 0;
  // Returns 64 random bits, which differ between runs of a process. Not for secrets.
  virtual std::uint64_t get_random() = 0;

  virtual TimerId start_timer(Duration delay, Callback callback) = 0;
  // Does nothing if the timer has already run.
  virtual void cancel_timer(TimerId timer) = 0;
  // Runs `callback` after the events that are ready now, and before queued messages and disk
  // requests are submitted. This is how work is batched without a timer.
  virtual void defer(Callback callback) = 0;
};

// A restartable timer that is cancelled when it is destroyed.
class Timer {
 public:
  explicit Timer(EventLoop& loop) : loop_(loop) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { cancel(); }

  // Replaces any earlier start. `callback` may restart or destroy this timer.
  // A template, so that a small `callback` needs no allocation.
  template <typename Function>
  void start(Duration delay, Function callback) {
    cancel();
    id_ = loop_.start_timer(delay, [this, callback = std::move(callback)]() mutable {
      id_ = 0;
      callback();
    });
  }

  void cancel() {
    if (id_ != 0) {
      loop_.cancel_timer(std::exchange(id_, 0));
    }
  }

  [[nodiscard]] bool is_running() const { return id_ != 0; }

 private:
  EventLoop& loop_;
  TimerId id_ = 0;
};

}  // namespace catena
