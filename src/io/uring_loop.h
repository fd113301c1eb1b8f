#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <random>
#include <vector>

#include "base/error.h"
#include "io/event_loop.h"
#include "io/file_descriptor.h"
#include "io/poll_policy.h"
#include "io/poller.h"
#include "io/ring.h"
#include "io/timer_queue.h"

namespace catena {

// The production EventLoop, on io_uring. One iteration handles completions, socket input, timers,
// deferred callbacks and socket output in this order, then submits and waits in one system call.
// A wait in epoll would make the kernel move the thread to the core of a busy sender
// (journal/design/cost-of-a-wake-up.md).
//
// A loop may be created on one thread and then used on another, but it belongs to the first thread
// that runs it. Only `post` and `stop` are thread-safe. It must outlive everything that uses it.
class UringLoop final : public EventLoop {
 public:
  // Receives the result of an operation: a count, or a negated error number.
  using Completion = std::move_only_function<void(int result)>;

  // Also raises the process's soft limit of open files to the hard limit and ignores SIGPIPE.
  // A busy loop polls for up to `max_poll_duration` before it sleeps; see PollPolicy.
  static Result<std::unique_ptr<UringLoop>> create(Duration max_poll_duration = 0ns);
  UringLoop(const UringLoop&) = delete;
  UringLoop& operator=(const UringLoop&) = delete;
  ~UringLoop() override;

  // Runs until `stop` is called. May be called again afterwards.
  void run();
  // Makes the current or next call of `run` return at the end of an iteration. Thread-safe.
  void stop();
  // Runs `callback` on the loop's thread. Thread-safe, so `callback` must not share a Buffer.
  void post(Callback callback);
  // Runs `callback` on the loop's thread after a delivery of `signal_number` to any thread.
  void handle_signal(int signal_number, Callback callback);

  [[nodiscard]] TimePoint get_time() const override;
  std::uint64_t get_random() override { return random_(); }
  TimerId start_timer(Duration delay, Callback callback) override;
  TimerId start_deferrable_timer(Duration min_delay, Duration max_delay,
                                 Callback callback) override;
  void cancel_timer(TimerId timer) override { timers_.remove(timer); }
  void defer(Callback callback) override { deferred_.push_back(std::move(callback)); }

  // The remaining functions serve the sockets and disks of this component.

  // Runs `callback` after the next completions and before the timers.
  void defer_input(Callback callback) { deferred_input_.push_back(std::move(callback)); }
  // Runs `callback` once no deferred callback is left.
  void defer_output(Callback callback) { deferred_output_.push_back(std::move(callback)); }
  // Queues a copy of `request`. `completion` must own the memory that the kernel accesses.
  void start_operation(const io_uring_sqe& request, Completion completion);
  Poller& get_poller() { return poller_; }

 private:
  UringLoop(std::unique_ptr<Ring> ring, Duration max_poll_duration);

  void watch_poller();
  void dispatch_events();
  void wait_for_events();
  void poll_until(TimePoint deadline);
  void enter_ring(std::optional<Duration> timeout);
  void run_deferred_callbacks();
  static void run_callbacks(std::vector<Callback>& callbacks);
  void run_posted_callbacks();
  void destroy_callbacks();

  std::unique_ptr<Ring> ring_;
  bool is_poller_watched_ = false;       // The ring has a poll request for poller_.
  std::vector<Completion> completions_;  // Indexed by the id of the request.
  std::vector<std::size_t> free_completion_indexes_;
  TimerQueue timers_;
  std::vector<Callback> deferred_input_;
  std::vector<Callback> deferred_;
  std::vector<Callback> deferred_output_;
  std::vector<Callback> running_;
  PollPolicy poll_policy_;
  std::atomic<bool> is_stop_requested_ = false;
  Poller poller_;
  std::mt19937_64 random_;

  FileDescriptor wake_event_;
  std::list<Poller::EventCallback> event_callbacks_;  // Of wake_event_ and the signals.
  std::mutex posted_mutex_;
  std::vector<Callback> posted_;  // Guarded by posted_mutex_.
};

}  // namespace catena
