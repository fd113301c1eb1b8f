#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <queue>
#include <vector>

#include "io/event_loop.h"
#include "sim/runtime/random.h"

namespace catena::sim {

class World;

// The processor time that one process needs. By default its work takes no time.
struct ProcessorCosts {
  Duration iteration{0};
  Duration message{0};   // Sent or received.
  Duration kibibyte{0};  // Of the messages.
  Duration connection{0};
  // Also charges the real time that the callbacks take, so the run cannot be replayed.
  bool is_measured = false;
};

// The event loop of one simulated process. It has its own clock, with a random offset.
class SimulatedLoop final : public EventLoop {
 public:
  // `clock_rate` is the speed of this clock relative to the world's time.
  explicit SimulatedLoop(World& world, double clock_rate = 1);
  SimulatedLoop(const SimulatedLoop&) = delete;
  SimulatedLoop& operator=(const SimulatedLoop&) = delete;
  ~SimulatedLoop() override;

  [[nodiscard]] TimePoint get_time() const override;
  std::uint64_t get_random() override;
  TimerId start_timer(Duration delay, Callback callback) override;
  TimerId start_deferrable_timer(Duration min_delay, Duration max_delay,
                                 Callback callback) override;
  void cancel_timer(TimerId timer) override;
  void defer(Callback callback) override;

  // Runs `callback` at `world_time`, or when a pause ends. Equal times keep their call order.
  void post(Duration world_time, Callback callback);
  // Runs nothing for `duration`, like SIGSTOP. Replaces an earlier pause; 0 resumes the loop.
  void pause(Duration duration);
  [[nodiscard]] bool is_paused() const;
  // Makes the loop wait for a random time up to `delay` after each iteration, like a process that
  // competes for its CPU.
  void set_scheduling_delay(Duration delay) { scheduling_delay_ = delay; }
  // Runs each deferrable timer at a random time of its range instead of at the latest.
  void enable_random_wakeups() { has_random_wakeups_ = true; }
  ProcessorCosts& get_costs() { return costs_; }
  // Advances this process's clock by `duration`, and delays its next iteration until then.
  void consume_processor(Duration duration);
  void consume_message_cost(std::size_t byte_count);
  // Returns the world's time plus the processor time that the current iteration has consumed.
  [[nodiscard]] Duration get_world_time() const;
  // Returns the processor time that all iterations have consumed.
  [[nodiscard]] Duration get_consumed_time() const { return consumed_time_; }
  // Advances the clock at once, so that timers expire early in the world's time.
  void advance_clock(Duration amount);
  // Destroys the pending callbacks and ignores later ones.
  void stop();

 private:
  friend class World;

  struct Event {
    Duration world_time;
    TimerId id;  // A sequence number above kSlotBits, and an index into `slots_` below.

    auto operator<=>(const Event&) const = default;
  };
  struct Slot {
    TimerId id = 0;
    bool is_timer = false;
    Callback callback;
  };
  static constexpr std::uint64_t kSlotBits = 24;

  static std::size_t get_slot_index(TimerId id) { return id & ((1U << kSlotBits) - 1); }
  [[nodiscard]] Duration to_world_duration(Duration duration) const;
  TimerId add_event(Duration world_time, bool is_timer, Callback callback);
  // Returns an empty callback if the event has run or was cancelled.
  Callback take_callback(TimerId id);
  Event pop_event();
  void request_wakeup();
  void run_ready_events();

  World& world_;
  std::size_t index_;
  double clock_rate_;
  Duration clock_offset_;
  Duration pause_end_time_{0};
  Duration scheduling_delay_{0};
  Duration next_iteration_time_{0};
  ProcessorCosts costs_;
  Duration busy_end_time_{0};
  Duration consumed_time_{0};
  std::optional<std::chrono::steady_clock::time_point> measurement_start_time_;
  Duration wakeup_time_ = Duration::max();
  bool has_random_wakeups_ = false;
  bool is_stopped_ = false;
  std::uint64_t event_count_ = 0;
  std::vector<Event> events_;  // A min-heap that may contain cancelled events.
  std::vector<Slot> slots_;
  std::vector<std::size_t> free_slot_indexes_;
  std::vector<Callback> deferred_callbacks_;
};

// Virtual time and the only source of randomness. It must outlive its loops, and a loop must not be
// destroyed from one of its own callbacks.
class World {
 public:
  explicit World(std::uint64_t seed);

  // Returns the time since the start of the simulation.
  [[nodiscard]] Duration get_time() const { return time_; }
  Random& get_random() { return random_; }
  // Returns a loop that belongs to no process, for workloads, faults and the network.
  SimulatedLoop& get_loop() { return *loop_; }

  void run_for(Duration duration);
  // Runs until `condition` holds, and returns false if it does not within `timeout`.
  [[nodiscard]] bool run_until(absl::FunctionRef<bool()> condition, Duration timeout);

 private:
  friend class SimulatedLoop;

  struct Wakeup {
    Duration time;
    std::size_t loop_index;

    auto operator<=>(const Wakeup&) const = default;
  };

  Random random_;
  Duration time_{0};
  std::vector<SimulatedLoop*> loops_;  // Null for a loop that was destroyed.
  std::priority_queue<Wakeup, std::vector<Wakeup>, std::greater<>> wakeups_;
  std::unique_ptr<SimulatedLoop> loop_;
};

}  // namespace catena::sim
