#pragma once

#include <cstdint>
#include <deque>

#include "flow/credit_controller.h"
#include "flow/credit_window.h"

namespace catena {

// The volumes of one gateway thread that resume after a stall. They share one credit in round-robin
// order, because their backlogs would otherwise queue in front of the other volumes' requests.
class BacklogQueue {
 public:
  // A volume ends its turn once it has sent this cost.
  static constexpr std::uint64_t kTurnCost = 64 * kKiB;

  BacklogQueue(EventLoop& loop, CreditController& controller);

  // Runs `turn` after the earlier turns, once there is credit, and never inside this call.
  void request_turn(Callback turn);
  // Counts a message that is sent in a turn, and returns an id for remove_message.
  std::uint64_t add_message(NodeId receiver, std::uint64_t cost, TimePoint now);
  void remove_message(std::uint64_t id) { window_.remove_message(id); }

 private:
  void schedule_turns();
  void run_turns();

  CreditController& controller_;
  CreditWindow window_;
  std::deque<Callback> turns_;
  Timer timer_;
};

}  // namespace catena
