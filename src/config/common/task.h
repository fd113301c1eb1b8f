#pragma once

#include <utility>

#include "base/lifetime.h"
#include "io/event_loop.h"

namespace catena::config {

// Runs a function after the events that are ready, once for any number of requests. A report, the
// evaluation that it causes and the resulting command therefore take one iteration of the event
// loop. A function that schedules itself continues in the next iteration, after new messages.
class Task {
 public:
  Task(EventLoop& loop, Callback function)
      : loop_(loop), continuation_timer_(loop), function_(std::move(function)) {}

  void schedule() {
    if (std::exchange(is_scheduled_, true)) {
      return;
    }
    if (is_running_) {
      continuation_timer_.start(0ns, [this] { run_function(); });
    } else {
      loop_.defer(lifetime_.guard([this] { run_function(); }));
    }
  }

 private:
  void run_function() {
    is_scheduled_ = false;
    is_running_ = true;
    function_();
    is_running_ = false;
  }

  EventLoop& loop_;
  Timer continuation_timer_;
  Callback function_;
  bool is_scheduled_ = false;
  bool is_running_ = false;
  Lifetime lifetime_;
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
