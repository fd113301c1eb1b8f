#include "io/timer_queue.h"

#include <algorithm>

namespace catena {
namespace {

constexpr TimerId kUseCountIncrement = TimerId{1} << 32U;

std::uint32_t get_slot_index(TimerId timer) { return static_cast<std::uint32_t>(timer) - 1; }

}  // namespace

TimerId TimerQueue::add(TimePoint due_time, TimePoint deadline, Callback callback) {
  if (free_indexes_.empty()) {
    free_indexes_.push_back(static_cast<std::uint32_t>(slots_.size()));
    // Indexes start at 1 in the id, so that an id is never 0 when the use count wraps around.
    slots_.push_back({.id = slots_.size() + 1});
  }
  Slot& slot = slots_[free_indexes_.back()];
  free_indexes_.pop_back();
  slot.due_time = due_time;
  slot.callback = std::move(callback);
  deadlines_.emplace(std::pair(due_time, slot.id), deadline);
  return slot.id;
}

void TimerQueue::remove(TimerId timer) {
  if (timer != 0 && slots_[get_slot_index(timer)].id == timer) {
    take_callback(timer);
  }
}

void TimerQueue::run_expired(TimePoint now) {
  while (!deadlines_.empty() && deadlines_.begin()->first.first < now) {
    take_callback(deadlines_.begin()->first.second)();
  }
}

TimePoint TimerQueue::get_next_deadline() const {
  TimePoint next_deadline = TimePoint::max();
  for (const auto& [key, deadline] : deadlines_) {
    if (key.first >= next_deadline) {
      break;
    }
    next_deadline = std::min(next_deadline, deadline);
  }
  return next_deadline;
}

void TimerQueue::clear() {
  while (!deadlines_.empty()) {
    take_callback(deadlines_.begin()->first.second);
  }
}

Callback TimerQueue::take_callback(TimerId timer) {
  const std::uint32_t index = get_slot_index(timer);
  Slot& slot = slots_[index];
  deadlines_.erase({slot.due_time, timer});
  slot.id += kUseCountIncrement;
  free_indexes_.push_back(index);
  return std::exchange(slot.callback, nullptr);
}

}  // namespace catena
