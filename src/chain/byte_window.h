#pragma once

#include <cstdint>
#include <deque>
#include <utility>

#include "base/clock.h"

namespace catena {

// Sums the bytes of a sliding window that lasts at least a second of real time.
class ByteWindow {
 public:
  void add_bytes(std::uint64_t byte_count, TimePoint now) {
    entries_.emplace_back(now, byte_count);
    total_bytes_ += byte_count;
  }

  [[nodiscard]] std::uint64_t count_bytes(TimePoint now) {
    for (; !entries_.empty() && now - entries_.front().first > kDuration; entries_.pop_front()) {
      total_bytes_ -= entries_.front().second;
    }
    return total_bytes_;
  }

 private:
  static constexpr Duration kDuration = from_seconds(1 + kMaxClockDrift);

  std::deque<std::pair<TimePoint, std::uint64_t>> entries_;
  std::uint64_t total_bytes_ = 0;
};

}  // namespace catena
