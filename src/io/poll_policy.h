#pragma once

#include "base/clock.h"
#include "io/file_descriptor.h"

namespace catena {

// Decides how long an idle loop polls before it sleeps. Waking a sleeping thread costs tens of
// microseconds at each hop of a write, but polling takes a core. So a loop polls only while nearly
// all of its recent waits were short and the machine has idle cores
// (journal/design/adaptive-polling.md).
class PollPolicy {
 public:
  explicit PollPolicy(Duration max_duration);

  // Returns 0 if the loop should sleep at once.
  Duration get_poll_duration(TimePoint now);
  // Records how long the loop was idle, whether it polled or slept.
  void record_wait(Duration duration);

 private:
  [[nodiscard]] bool has_idle_cores() const;

  Duration max_duration_;
  FileDescriptor load_file_;
  double short_wait_share_ = 0;  // Exponential moving average.
  TimePoint next_load_check_time_;
  bool had_idle_cores_ = false;
};

}  // namespace catena
