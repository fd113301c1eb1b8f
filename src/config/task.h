#pragma once

#include <utility>

#include "io/event_loop.h"

namespace catena::config {

// Runs a function in a later iteration of the event loop, once for any number of requests. Work
// that schedules its own continuation therefore lets the loop receive messages in between.
class Task {
 public:
  Task(EventLoop& loop, Callback function) : timer_(loop), function_(std::move(function)) {}

  void schedule() {
    if (!timer_.is_running()) {
      timer_.start(0ns, [this] { function_(); });
    }
  }

 private:
  Timer timer_;
  Callback function_;
};

// Runs a function at a fixed interval until it is destroyed.
class PeriodicTask {
 public:
  PeriodicTask(EventLoop& loop, Duration interval, Callback function)
      : timer_(loop), interval_(interval), function_(std::move(function)) {
    start_timer();
  }

 private:
  void start_timer() {
    timer_.start(interval_, [this] {
      start_timer();
      function_();
    });
  }

  Timer timer_;
  Duration interval_;
  Callback function_;
};

}  // namespace catena::config
