#pragma once

#include "base/token_bucket.h"
#include "io/event_loop.h"

namespace catena {

// Limits the log lines that the clients of one server can cause.
class LogBudget {
 public:
  explicit LogBudget(EventLoop& loop)
      : loop_(loop), lines_(kLinesPerSecond, kMaxBurst, loop.get_time()) {
    lines_.fill();
  }

  [[nodiscard]] bool try_consume() { return lines_.try_consume(1, loop_.get_time()); }

 private:
  static constexpr double kLinesPerSecond = 2;
  static constexpr double kMaxBurst = 20;

  EventLoop& loop_;
  TokenBucket lines_;
};

}  // namespace catena
