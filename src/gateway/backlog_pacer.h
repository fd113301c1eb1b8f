#pragma once

#include <cstdint>
#include <deque>

#include "base/token_bucket.h"
#include "io/event_loop.h"

namespace catena {

// Gives the volumes that resume after a stall turns to send their backlogs. Sent at once, the
// backlogs of a large fault would queue in front of the other volumes' requests. The gateway's
// total rate is a multiple of its usual rate, and falls as the other volumes' latency rises
// (journal/design/recovery-pacing.md).
class BacklogPacer {
 public:
  explicit BacklogPacer(EventLoop& loop);

  // Counts a new request of any volume. `is_paced` means that it waits for a turn.
  void record_request(std::uint64_t byte_count, bool is_paced, TimePoint now);
  // Takes the latency of a request that was not paced.
  void record_latency(Duration latency);

  // Runs `turn` after the earlier turns, once the rate allows, and never inside this call.
  void request_turn(Callback turn);
  // Counts a message that is sent in a turn.
  void record_message(std::uint64_t byte_count, TimePoint now);

 private:
  [[nodiscard]] double get_rate() const;
  void schedule_turns();
  void run_turns();

  EventLoop& loop_;
  TimePoint period_start_;
  double period_cost_ = 0;
  double period_unpaced_cost_ = 0;

  double usual_rate_ = 0;
  double unpaced_rate_ = 0;  // In the last period.
  double usual_seconds_ = 0;
  double recent_seconds_ = 0;

  TokenBucket bucket_;
  std::deque<Callback> turns_;
  Timer timer_;
};

}  // namespace catena
