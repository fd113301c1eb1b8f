#pragma once

#include <array>
#include <cstdint>
#include <deque>

#include "base/lifetime.h"
#include "gateway/credit.h"
#include "io/event_loop.h"

namespace catena {

// The volumes of one gateway thread that resume after a stall send their backlogs in round robin,
// on one Credit. Sent at once, the backlogs of a mass fault would queue in front of the requests of
// untouched volumes (journal/design/backlog-drain.md).
class BacklogQueue {
 public:
  // What one message holds of the credit.
  struct Charge {
    std::uint64_t cost = 0;
    std::uint64_t generation = 0;
  };

  explicit BacklogQueue(EventLoop& loop);

  // Returns whether a volume may send without a turn.
  [[nodiscard]] bool is_open() const { return turns_.empty() && has_credit(); }
  // Runs `turn` after the earlier turns, once there is credit, and never inside this call.
  void request_turn(Callback turn);

  Charge add_message(std::uint64_t byte_count);
  // Clears `charge`, which may be empty.
  void release_charge(Charge& charge);
  // Called for each message of any volume that has succeeded, before release_charge.
  void record_answer(std::uint64_t byte_count, const Charge& charge, Duration latency,
                     TimePoint now);

 private:
  [[nodiscard]] std::uint64_t get_cost() const { return costs_[0] + costs_[1]; }
  [[nodiscard]] bool has_credit() const { return get_cost() < credit_.get_value(); }
  void schedule_turns();
  void start_generation();

  EventLoop& loop_;
  Credit credit_{Credit::kMin};
  std::deque<Callback> turns_;
  bool is_scheduled_ = false;

  // A message to a chain that stalls again must not keep its charge, so charges expire after two
  // generations.
  std::uint64_t generation_ = 0;
  std::array<std::uint64_t, 2> costs_{};  // By the parity of the generation.
  Timer generation_timer_;                // Runs while any backlog is being sent.

  // Sums over the answers of the last seconds, in which older ones decay.
  TimePoint answer_time_;
  double history_seconds_ = 0;
  double history_cost_ = 0;
  double unpaced_count_ = 0;
  double unpaced_log_seconds_ = 0;  // Of their latencies.
  Lifetime lifetime_;
};

}  // namespace catena
