#include "io/timer_queue.h"

namespace catena {
namespace {

constexpr TimerId kUseCountIncrement = TimerId{1} << 32U;

std::uint32_t get_slot_index(TimerId timer) { return static_cast<std::uint32_t>(timer) - 1; }

}  // namespace

TimerId TimerQueue::add(TimePoint deadline, Callback callback) {
  if (free_indexes_.empty()) {
    free_indexes_.push_back(static_cast<std::uint32_t>(slots_.size()));
    // Indexes start at 1 in the id, so that an id is never 0 when the use count wraps around.
    slots_.push_back({.id = slots_.size() + 1});
  }
  Slot& slot = slots_[free_indexes_.back()];
  free_indexes_.pop_back();
  slot.deadline = deadline;
  slot.callback = std::move(callback);
  order_.emplace(deadline, slot.id);
  return slot.id;
}

void TimerQueue::remove(TimerId timer) {
  if (timer != 0 && slots_[get_slot_index(timer)].id == timer) {
    take_callback(timer);
  }
}

void TimerQueue::run_expired(TimePoint now) {
  while (!order_.empty() && order_.begin()->first < now) {
    take_callback(order_.begin()->second)();
  }
}

std::optional<TimePoint> TimerQueue::get_next_deadline() const {
  return order_.empty() ? std::nullopt : std::optional(order_.begin()->first);
}

void TimerQueue::clear() {
  while (!order_.empty()) {
    take_callback(order_.begin()->second);
  }
}

Callback TimerQueue::take_callback(TimerId timer) {
  const std::uint32_t index = get_slot_index(timer);
  Slot& slot = slots_[index];
  order_.erase({slot.deadline, timer});
  slot.id += kUseCountIncrement;
  free_indexes_.push_back(index);
  return std::exchange(slot.callback, nullptr);
}

}  // namespace catena
