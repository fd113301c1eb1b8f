#include "flow/backlog_queue.h"

#include <algorithm>
#include <utility>

namespace catena {
namespace {

// A message that takes this many times the light requests' latency has stalled again.
constexpr int kTimeoutLatencyFactor = 4;
constexpr Duration kMaxTimeout = 250ms;

}  // namespace

BacklogQueue::BacklogQueue(EventLoop& loop, CreditController& controller)
    : controller_(controller), window_(loop, [this] { schedule_turns(); }), timer_(loop) {}

void BacklogQueue::request_turn(Callback turn) {
  turns_.push_back(std::move(turn));
  schedule_turns();
}

std::uint64_t BacklogQueue::add_message(NodeId receiver, std::uint64_t cost, TimePoint now) {
  controller_.record_background_work(now);
  return window_.add_message(
      receiver, cost,
      std::min(kTimeoutLatencyFactor * controller_.get_recent_latency(), kMaxTimeout));
}

void BacklogQueue::schedule_turns() {
  if (!turns_.empty() && !timer_.is_running()) {
    timer_.start(0ns, [this] { run_turns(); });
  }
}

void BacklogQueue::run_turns() {
  while (!turns_.empty() && window_.get_cost() < controller_.get_backlog_credit()) {
    Callback turn = std::move(turns_.front());
    turns_.pop_front();
    turn();
  }
}

}  // namespace catena
