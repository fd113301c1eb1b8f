#include "sim/runtime/world.h"

#include <algorithm>
#include <utility>

namespace catena::sim {

SimulatedLoop::SimulatedLoop(World& world, double clock_rate)
    : world_(world),
      index_(world.loops_.size()),
      clock_rate_(clock_rate),
      clock_offset_(world.get_random().draw_duration(1s, 1000h)) {
  world.loops_.push_back(this);
}

SimulatedLoop::~SimulatedLoop() {
  stop();
  world_.loops_[index_] = nullptr;
}

TimePoint SimulatedLoop::get_time() const {
  return TimePoint(clock_offset_ +
                   std::chrono::duration_cast<Duration>(get_world_time() * clock_rate_));
}

Duration SimulatedLoop::get_world_time() const {
  return std::max(world_.get_time(), busy_end_time_) +
         (measurement_start_time_ ? std::chrono::steady_clock::now() - *measurement_start_time_
                                  : 0ns);
}

void SimulatedLoop::consume_processor(Duration duration) {
  busy_end_time_ = std::max(world_.get_time(), busy_end_time_) + duration;
  consumed_time_ += duration;
}

void SimulatedLoop::consume_message_cost(std::size_t byte_count) {
  consume_processor(costs_.message + (costs_.kibibyte * byte_count / 1024));
}

std::uint64_t SimulatedLoop::get_random() { return world_.get_random().draw_bits(); }

Duration SimulatedLoop::to_world_duration(Duration duration) const {
  if (clock_rate_ == 1 || duration == 0ns) {
    return duration;
  }
  // The extra nanosecond covers the rounding in get_time, so that no timer runs early.
  return std::chrono::ceil<Duration>((duration + 1ns) / clock_rate_);
}

TimerId SimulatedLoop::start_timer(Duration delay, Callback callback) {
  const Duration world_delay = to_world_duration(std::clamp<Duration>(delay, 0ns, 100000h));
  return add_event(get_world_time() + world_delay, true, std::move(callback));
}

TimerId SimulatedLoop::start_deferrable_timer(Duration min_delay, Duration max_delay,
                                              Callback callback) {
  return start_timer(
      has_random_wakeups_ ? world_.get_random().draw_duration(min_delay, max_delay) : max_delay,
      std::move(callback));
}

void SimulatedLoop::post(Duration world_time, Callback callback) {
  add_event(world_time, false, std::move(callback));
}

TimerId SimulatedLoop::add_event(Duration world_time, bool is_timer, Callback callback) {
  const TimerId sequence_bits = ++event_count_ << kSlotBits;
  if (is_stopped_) {
    return sequence_bits;
  }
  if (free_slot_indexes_.empty()) {
    free_slot_indexes_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const TimerId id = sequence_bits | free_slot_indexes_.back();
  free_slot_indexes_.pop_back();
  slots_[get_slot_index(id)] = {id, is_timer, std::move(callback)};
  events_.push_back({world_time, id});
  std::ranges::push_heap(events_, std::greater<>());
  request_wakeup();
  return id;
}

Callback SimulatedLoop::take_callback(TimerId id) {
  const std::size_t index = get_slot_index(id);
  if (index >= slots_.size() || slots_[index].id != id) {
    return nullptr;
  }
  slots_[index].id = 0;
  free_slot_indexes_.push_back(index);
  return std::exchange(slots_[index].callback, nullptr);
}

void SimulatedLoop::cancel_timer(TimerId timer) { take_callback(timer); }

void SimulatedLoop::defer(Callback callback) {
  if (!is_stopped_) {
    deferred_callbacks_.push_back(std::move(callback));
    request_wakeup();
  }
}

void SimulatedLoop::pause(Duration duration) {
  pause_end_time_ = world_.get_time() + duration;
  wakeup_time_ = Duration::max();
  request_wakeup();
}

bool SimulatedLoop::is_paused() const { return world_.get_time() < pause_end_time_; }

void SimulatedLoop::advance_clock(Duration amount) {
  clock_offset_ += amount;
  for (Event& event : events_) {
    const Slot& slot = slots_[get_slot_index(event.id)];
    if (slot.id == event.id && slot.is_timer) {
      event.world_time -= std::chrono::floor<Duration>((amount - 1ns) / clock_rate_);
    }
  }
  std::ranges::make_heap(events_, std::greater<>());
  request_wakeup();
}

void SimulatedLoop::stop() {
  is_stopped_ = true;
  events_.clear();
  // The destructor of a callback may call this loop, so the containers are emptied first.
  const std::vector<Slot> slots = std::exchange(slots_, {});
  const std::vector<Callback> deferred_callbacks = std::exchange(deferred_callbacks_, {});
}

SimulatedLoop::Event SimulatedLoop::pop_event() {
  std::ranges::pop_heap(events_, std::greater<>());
  const Event event = events_.back();
  events_.pop_back();
  return event;
}

void SimulatedLoop::request_wakeup() {
  if (deferred_callbacks_.empty() && events_.empty()) {
    return;
  }
  const Duration event_time = deferred_callbacks_.empty() ? events_.front().world_time : 0ns;
  const Duration time = std::max(
      {event_time, world_.get_time(), pause_end_time_, next_iteration_time_, busy_end_time_});
  if (time < wakeup_time_) {
    wakeup_time_ = time;
    world_.wakeups_.push({time, index_});
  }
}

void SimulatedLoop::run_ready_events() {
  const TimerId first_later_id = (event_count_ + 1) << kSlotBits;
  consume_processor(costs_.iteration);
  if (costs_.is_measured) {
    measurement_start_time_ = std::chrono::steady_clock::now();
  }
  while (!is_paused() && !events_.empty() && events_.front().world_time <= world_.get_time() &&
         events_.front().id < first_later_id) {
    if (Callback callback = take_callback(pop_event().id)) {
      callback();
    }
  }
  std::size_t run_count = 0;
  while (run_count < deferred_callbacks_.size()) {
    Callback callback = std::move(deferred_callbacks_[run_count++]);
    callback();
  }
  deferred_callbacks_.clear();
  if (const auto start_time = std::exchange(measurement_start_time_, std::nullopt)) {
    consume_processor(std::chrono::steady_clock::now() - *start_time);
  }
  while (!events_.empty() && slots_[get_slot_index(events_.front().id)].id != events_.front().id) {
    pop_event();
  }
  if (scheduling_delay_ > 0ns) {
    next_iteration_time_ =
        world_.get_time() + world_.get_random().draw_duration(0ns, scheduling_delay_);
  }
  wakeup_time_ = Duration::max();
  request_wakeup();
}

World::World(std::uint64_t seed) : random_(seed), loop_(std::make_unique<SimulatedLoop>(*this)) {}

void World::run_for(Duration duration) {
  std::ignore = run_until([] { return false; }, duration);
}

bool World::run_until(absl::FunctionRef<bool()> condition, Duration timeout) {
  const Duration deadline = time_ + timeout;
  while (!condition()) {
    if (wakeups_.empty() || wakeups_.top().time > deadline) {
      time_ = deadline;
      return false;
    }
    const Wakeup wakeup = wakeups_.top();
    wakeups_.pop();
    SimulatedLoop* loop = loops_[wakeup.loop_index];
    if (loop != nullptr && loop->wakeup_time_ == wakeup.time) {
      time_ = wakeup.time;
      loop->run_ready_events();
    }
  }
  return true;
}

}  // namespace catena::sim
