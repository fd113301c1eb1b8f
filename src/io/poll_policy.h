#pragma once

#include "base/clock.h"
#include "io/file_descriptor.h"

namespace catena {

// Decides how long an idle loop polls before it sleeps. Waking a sleeping thread costs tens of
// microseconds at each hop of a write, but polling takes a core. So a loop polls only while nearly
// all of its recent waits were short and nobody else needs the core
// (journal/design/adaptive-polling.md).
class PollPolicy {
 public:
  explicit PollPolicy(Duration max_duration);

  // Returns 0 if the loop should sleep at once. Call it from one thread only.
  Duration get_poll_duration(TimePoint now);
  // Records how long the loop was idle, whether it polled or slept.
  void record_wait(Duration duration);

 private:
  [[nodiscard]] bool has_idle_cores() const;
  // Returns whether this thread has hardly waited for a core since the last call.
  bool is_core_uncontended(TimePoint now);

  Duration max_duration_;
  FileDescriptor load_file_;
  FileDescriptor scheduler_file_;
  double short_wait_share_ = 0;  // Exponential moving average.
  TimePoint load_check_time_;
  Duration run_queue_delay_{};  // Of the whole thread's life, at load_check_time_.
  TimePoint contention_end_time_;
  bool may_poll_ = false;
};

}  // namespace catena
