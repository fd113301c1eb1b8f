#include "gateway/backlog_queue.h"

namespace catena {
namespace {

constexpr Duration kGenerationDuration = 25ms;
constexpr Duration kHistoryDuration = 8s;
// At this multiple of the usual latency, the credit is the cost that is usually in flight.
constexpr double kNominalSlowdown = 1.5;
// Of the usual rate. A chain that is slow by itself must not stop all backlogs.
constexpr double kMinRateShare = 0.25;

}  // namespace

BacklogQueue::BacklogQueue(EventLoop& loop)
    : loop_(loop), generation_timer_(loop), answer_time_(loop.get_time()) {}

void BacklogQueue::request_turn(Callback turn) {
  turns_.push_back(std::move(turn));
  schedule_turns();
}

BacklogQueue::Charge BacklogQueue::add_message(std::uint64_t byte_count) {
  if (!generation_timer_.is_running()) {
    generation_timer_.start(kGenerationDuration, [this] { start_generation(); });
  }
  const Charge charge{get_message_cost(byte_count), generation_};
  costs_[generation_ % 2] += charge.cost;
  return charge;
}

void BacklogQueue::release_charge(Charge& charge) {
  if (const auto [cost, generation] = std::exchange(charge, {});
      cost != 0 && generation + 1 >= generation_) {
    costs_[generation % 2] -= cost;
    schedule_turns();
  }
}

void BacklogQueue::record_answer(std::uint64_t byte_count, const Charge& charge, Duration latency,
                                 TimePoint now) {
  const std::uint64_t cost = get_message_cost(byte_count);
  const double seconds = to_seconds(std::clamp(latency, 1ns, 2 * kGenerationDuration));
  // A stall of all volumes leaves the history as it was.
  const double elapsed_seconds =
      to_seconds(std::min(now - std::exchange(answer_time_, now), kGenerationDuration));
  const double decay = 1 - (elapsed_seconds / to_seconds(kHistoryDuration));
  history_seconds_ = (history_seconds_ * decay) + elapsed_seconds;
  history_cost_ = (history_cost_ * decay) + static_cast<double>(cost);
  if (charge.cost == 0) {
    unpaced_count_ = (unpaced_count_ * decay) + 1;
    unpaced_log_seconds_ = (unpaced_log_seconds_ * decay) + std::log(seconds);
  } else if (unpaced_count_ > 0 && history_seconds_ > 0) {
    const double usual_seconds = std::exp(unpaced_log_seconds_ / unpaced_count_);
    const double usual_rate = history_cost_ / history_seconds_;
    const double target =
        Credit::get_target(std::max<double>(usual_rate * usual_seconds, Credit::kMin),
                           seconds / (kNominalSlowdown * usual_seconds));
    credit_.approach_target(std::max(target, kMinRateShare * usual_rate * seconds), cost,
                            get_cost());
  }
}

void BacklogQueue::start_generation() {
  const bool is_active = get_cost() != 0 || !turns_.empty();
  costs_[++generation_ % 2] = 0;
  if (is_active) {
    generation_timer_.start(kGenerationDuration, [this] { start_generation(); });
  } else {
    credit_ = Credit(Credit::kMin);
  }
  schedule_turns();
}

void BacklogQueue::schedule_turns() {
  if (turns_.empty() || !has_credit() || std::exchange(is_scheduled_, true)) {
    return;
  }
  loop_.defer(lifetime_.guard([this] {
    // A turn that sends nothing may ask for another.
    for (std::size_t count = turns_.size(); count > 0 && has_credit(); --count) {
      Callback turn = std::move(turns_.front());
      turns_.pop_front();
      turn();
    }
    is_scheduled_ = false;
    schedule_turns();
  }));
}

}  // namespace catena
