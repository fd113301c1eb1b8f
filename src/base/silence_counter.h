#pragma once

namespace catena {

// The silence of one peer. It is counted in intervals, not in time, so the timeout grows with this
// process's own scheduling delay, and a pause of this process makes no peer unreachable.
template <int kIntervalsPerTimeout>
class SilenceCounter {
 public:
  // Any message from the peer counts as an answer.
  void reset() { interval_count_ = 0; }

  // Returns whether a ping is due. Only a closed connection loses a ping, so one per timeout
  // suffices. Traffic that arrives before the interval `ping_index` makes it unnecessary.
  bool start_interval(int ping_index = (kIntervalsPerTimeout + 1) / 2) {
    return interval_count_++ % kIntervalsPerTimeout == ping_index;
  }

  [[nodiscard]] bool has_answered() const { return interval_count_ == 0; }
  [[nodiscard]] bool has_timed_out() const { return interval_count_ > kIntervalsPerTimeout; }

 private:
  int interval_count_ = 0;
};

}  // namespace catena
