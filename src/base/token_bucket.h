#pragma once

#include <algorithm>

#include "base/clock.h"

namespace catena {

// Accrues `rate` tokens per second up to `capacity`. It starts empty.
class TokenBucket {
 public:
  TokenBucket(double rate, double capacity, TimePoint now)
      : rate_(rate), capacity_(capacity), refill_time_(now) {}

  void set_rate(double rate, double capacity, TimePoint now) {
    tokens_ = std::min(get_tokens(now), capacity);
    refill_time_ = now;
    rate_ = rate;
    capacity_ = capacity;
  }

  [[nodiscard]] double get_tokens(TimePoint now) const {
    return std::min(capacity_, tokens_ + (rate_ * to_seconds(now - refill_time_)));
  }

  void fill() { tokens_ = capacity_; }

  // Removes `amount` tokens. The balance may become negative; a negative amount adds tokens.
  void consume(double amount, TimePoint now) {
    tokens_ = get_tokens(now) - amount;
    refill_time_ = now;
  }

  [[nodiscard]] bool try_consume(double amount, TimePoint now) {
    if (get_tokens(now) < amount) {
      return false;
    }
    consume(amount, now);
    return true;
  }

  // Returns the time until `amount` tokens, at most the capacity, are available. Requires rate > 0.
  [[nodiscard]] Duration get_delay(double amount, TimePoint now) const {
    const double deficit = amount - get_tokens(now);
    return deficit <= 0 ? 0ns : from_seconds(deficit / rate_) + 1us;
  }

 private:
  double rate_;
  double capacity_;
  double tokens_ = 0;
  TimePoint refill_time_;
};

}  // namespace catena
