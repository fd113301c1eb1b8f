#pragma once

#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "io/event_loop.h"

namespace catena {

// Detects a disk whose reads hang although its writes complete. The reads that were pending at some
// time hang if none of them completes within kHangTimeout, so a long queue alone is no hang.
class ReadWatchdog {
 public:
  static constexpr Duration kHangTimeout = 2s;

  // Returns the argument for finish_read.
  [[nodiscard]] std::uint64_t start_read() {
    ++new_read_count_;
    return generation_;
  }

  void finish_read(std::uint64_t generation) {
    if (generation == generation_) {
      --new_read_count_;
      return;
    }
    --old_read_count_;
    stall_start_time_.reset();
    for (Callback& waiter : std::exchange(waiters_, {})) {
      waiter();
    }
  }

  // Runs `callback` as soon as no read is known to hang. A hang counts from the first of these
  // calls after its start, so that reads need no clock.
  void wait_for_hung_reads(TimePoint now, Callback callback) {
    if (old_read_count_ == 0) {
      old_read_count_ = std::exchange(new_read_count_, 0);
      ++generation_;
      stall_start_time_.reset();
    }
    const TimePoint start_time = stall_start_time_.value_or(now);
    stall_start_time_ = start_time;
    if (now - start_time < kHangTimeout) {
      callback();
    } else {
      waiters_.push_back(std::move(callback));
    }
  }

 private:
  std::uint64_t generation_ = 0;  // Of the new reads.
  std::uint64_t new_read_count_ = 0;
  std::uint64_t old_read_count_ = 0;
  std::optional<TimePoint> stall_start_time_;
  std::vector<Callback> waiters_;
};

}  // namespace catena
