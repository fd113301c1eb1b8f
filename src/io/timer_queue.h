#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <utility>
#include <vector>

#include "io/event_loop.h"

namespace catena {

// Callbacks ordered by the time from which they may run.
class TimerQueue {
 public:
  TimerId add(TimePoint due_time, TimePoint deadline, Callback callback);
  // Does nothing if `timer` has already run or been removed.
  void remove(TimerId timer);
  // Runs the callbacks whose due time is before `now`.
  void run_expired(TimePoint now);
  // Returns TimePoint::max() if there is no timer.
  [[nodiscard]] TimePoint get_next_deadline() const;
  [[nodiscard]] bool empty() const { return deadlines_.empty(); }
  // Destroys all callbacks. Their destructors may remove timers.
  void clear();

 private:
  struct Slot {
    TimerId id = 0;  // The slot's use count in the high half and its index + 1 in the low half.
    TimePoint due_time;
    Callback callback;
  };

  Callback take_callback(TimerId timer);

  std::vector<Slot> slots_;
  std::vector<std::uint32_t> free_indexes_;
  absl::btree_map<std::pair<TimePoint, TimerId>, TimePoint> deadlines_;  // By due time.
};

}  // namespace catena
