#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <cstdint>

#include "io/event_loop.h"

namespace catena {

// Lower bounds on the past values of a counter that only rises.
class CounterHistory {
 public:
  // The counter had reached `value` at `time`.
  void add_value(std::uint64_t value, TimePoint time) {
    TimePoint& earliest_time = times_.try_emplace(value, time).first->second;
    earliest_time = std::min(earliest_time, time);
    if (times_.size() > kMaxValueCount) {
      times_.erase(times_.begin());
    }
  }

  // Returns a value that the counter had reached at `time`, or 0.
  [[nodiscard]] std::uint64_t get_value(TimePoint time) const {
    std::uint64_t highest_value = 0;
    for (const auto& [value, earliest_time] : times_) {
      highest_value = earliest_time <= time ? value : highest_value;
    }
    return highest_value;
  }

 private:
  static constexpr std::size_t kMaxValueCount = 8;

  absl::btree_map<std::uint64_t, TimePoint> times_;
};

}  // namespace catena
