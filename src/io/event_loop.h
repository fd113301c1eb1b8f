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
  // Runs `callback` when the thread first wakes after `min_delay`, and wakes it only at
  // `max_delay`. Each wait scans the timers whose `min_delay` ends before it does, so a thread
  // should have few.
  virtual TimerId start_deferrable_timer(Duration min_delay, Duration max_delay,
                                         Callback callback) = 0;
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
  template <typename Function>
  void start(Duration delay, Function callback) {
    cancel();
    id_ = loop_.start_timer(delay, wrap_callback(std::move(callback)));
  }
  // Like start; see EventLoop::start_deferrable_timer.
  template <typename Function>
  void start_deferrable(Duration min_delay, Duration max_delay, Function callback) {
    cancel();
    id_ = loop_.start_deferrable_timer(min_delay, max_delay, wrap_callback(std::move(callback)));
  }

  void cancel() {
    if (id_ != 0) {
      loop_.cancel_timer(std::exchange(id_, 0));
    }
  }

  [[nodiscard]] bool is_running() const { return id_ != 0; }

 private:
  // A small Function needs no allocation, unlike a Callback inside a Callback.
  template <typename Function>
  Callback wrap_callback(Function callback) {
    return [this, callback = std::move(callback)]() mutable {
      id_ = 0;
      callback();
    };
  }

  EventLoop& loop_;
  TimerId id_ = 0;
};

}  // namespace catena
