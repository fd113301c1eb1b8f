#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "io/event_loop.h"

namespace catena {

// Callbacks ordered by deadline.
class TimerQueue {
 public:
  TimerId add(TimePoint deadline, Callback callback);
  // Does nothing if `timer` has already run or been removed.
  void remove(TimerId timer);
  // Runs the callbacks whose deadline is before `now`.
  void run_expired(TimePoint now);
  [[nodiscard]] std::optional<TimePoint> get_next_deadline() const;
  [[nodiscard]] bool empty() const { return order_.empty(); }
  // Destroys all callbacks. Their destructors may remove timers.
  void clear();

 private:
  struct Slot {
    TimerId id = 0;  // The slot's use count in the high half and its index + 1 in the low half.
    TimePoint deadline;
    Callback callback;
  };

  Callback take_callback(TimerId timer);

  std::vector<Slot> slots_;
  std::vector<std::uint32_t> free_indexes_;
  absl::btree_set<std::pair<TimePoint, TimerId>> order_;
};

}  // namespace catena
