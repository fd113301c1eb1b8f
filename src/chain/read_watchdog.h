#pragma once

#include <memory>
#include <utility>
#include <vector>

#include "io/event_loop.h"

namespace catena {

// Detects a disk whose reads hang although its writes complete.
class ReadWatchdog {
 public:
  explicit ReadWatchdog(EventLoop& loop) : loop_(loop), poll_timer_(loop) {}

  // A read counts as pending until the result is destroyed.
  [[nodiscard]] std::shared_ptr<void> track_read() const { return new_reads_; }

  // Runs `callback` as soon as no read is known to have been pending for kHangTimeout. Only these
  // calls read the clock, so the age of a read counts from the first one after its start.
  void wait_for_hung_reads(Callback callback) {
    waiters_.push_back(std::move(callback));
    check_reads();
  }

 private:
  static constexpr Duration kHangTimeout = 2s;
  static constexpr Duration kPollInterval = 100ms;

  void check_reads() {
    const TimePoint now = loop_.get_time();
    if (old_reads_.expired()) {
      old_reads_ = std::exchange(new_reads_, std::make_shared<bool>());
      rotation_time_ = now;
    }
    if (now - rotation_time_ >= kHangTimeout) {
      poll_timer_.start(kPollInterval, [this] { check_reads(); });
      return;
    }
    for (Callback& waiter : std::exchange(waiters_, {})) {
      waiter();
    }
  }

  EventLoop& loop_;
  std::shared_ptr<void> new_reads_ = std::make_shared<bool>();
  std::weak_ptr<void> old_reads_;  // Those that started before `rotation_time_`.
  TimePoint rotation_time_;
  std::vector<Callback> waiters_;
  Timer poll_timer_;
};

}  // namespace catena
