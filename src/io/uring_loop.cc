#include "io/uring_loop.h"

#include <liburing.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/resource.h>

#include <array>
#include <csignal>
#include <limits>
#include <thread>

#include "base/check.h"

namespace catena {
namespace {

// Bounds one iteration when deferred callbacks keep deferring others.
constexpr int kMaxDeferredRounds = 16;
constexpr std::uint64_t kPollerRequestId = std::numeric_limits<std::uint64_t>::max();

// The event descriptor of each handled signal.
std::array<std::atomic<int>, NSIG> signal_events;

void forward_signal(int signal_number) {
  const int saved_error_number = errno;
  eventfd_write(signal_events[signal_number], 1);
  errno = saved_error_number;
}

FileDescriptor create_event() {
  FileDescriptor event(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  CATENA_CHECK(event.is_valid(), "{}", make_system_error("eventfd").error().message);
  return event;
}

// Returns whether `event` was signalled.
bool reset_event(int event) {
  eventfd_t count = 0;
  return eventfd_read(event, &count) == 0;
}

void raise_open_file_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
  }
}

}  // namespace

Result<std::unique_ptr<UringLoop>> UringLoop::create(Duration max_poll_duration) {
  raise_open_file_limit();
  std::signal(SIGPIPE, SIG_IGN);  // NOLINT(cert-err33-c): cannot fail for this signal.
  auto ring = Ring::create();
  CATENA_RETURN_IF_ERROR(ring);
  return std::unique_ptr<UringLoop>(new UringLoop(std::move(*ring), max_poll_duration));
}

UringLoop::UringLoop(std::unique_ptr<Ring> ring, Duration max_poll_duration)
    : ring_(std::move(ring)),
      poll_policy_(max_poll_duration),
      random_((std::uint64_t{std::random_device()()} << 32U) | std::random_device()()),
      wake_event_(create_event()) {
  poller_.add(wake_event_.get(), EPOLLIN,
              event_callbacks_.emplace_back([this](std::uint32_t) { run_posted_callbacks(); }));
  watch_poller();
}

UringLoop::~UringLoop() {
  // The kernel may access the memory of pending operations until they complete.
  for (std::size_t count = completions_.size() - free_completion_indexes_.size(); count > 0;) {
    enter_ring(std::nullopt);
    while (const auto event = ring_->take_event()) {
      count -= event->id == kPollerRequestId ? 0 : 1;
    }
  }
  destroy_callbacks();
}

// Callbacks may own timers and streams, whose destructors use this loop.
void UringLoop::destroy_callbacks() {
  std::exchange(posted_, {});
  std::exchange(deferred_input_, {});
  std::exchange(deferred_, {});
  std::exchange(deferred_output_, {});
  timers_.clear();
  completions_.clear();
}

void UringLoop::run() {
  while (true) {
    run_deferred_callbacks();
    if (is_stop_requested_.load(std::memory_order_relaxed) && is_stop_requested_.exchange(false)) {
      break;
    }
    wait_for_events();
    dispatch_events();
    const TimePoint now = get_time();
    running_.swap(deferred_input_);
    run_callbacks(running_);
    timers_.run_expired(now);
  }
}

void UringLoop::stop() {
  is_stop_requested_ = true;
  eventfd_write(wake_event_.get(), 1);
}

void UringLoop::post(Callback callback) {
  const std::scoped_lock lock(posted_mutex_);
  posted_.push_back(std::move(callback));
  if (posted_.size() == 1) {
    eventfd_write(wake_event_.get(), 1);
  }
}

void UringLoop::run_posted_callbacks() {
  reset_event(wake_event_.get());
  std::vector<Callback> callbacks;
  {
    const std::scoped_lock lock(posted_mutex_);
    callbacks.swap(posted_);
  }
  run_callbacks(callbacks);
}

void UringLoop::handle_signal(int signal_number, Callback callback) {
  // The descriptor is never closed, so that a late signal cannot write to a reused number.
  static std::array<FileDescriptor, NSIG>& events = *new std::array<FileDescriptor, NSIG>();
  if (!events.at(signal_number).is_valid()) {
    events[signal_number] = create_event();
  }
  const int event = events[signal_number].get();
  signal_events[signal_number] = event;
  std::signal(signal_number, forward_signal);  // NOLINT(cert-err33-c)
  event_callbacks_.emplace_back([event, callback = std::move(callback)](std::uint32_t) mutable {
    if (reset_event(event)) {
      callback();
    }
  });
  poller_.add(event, EPOLLIN, event_callbacks_.back());
}

TimePoint UringLoop::get_time() const { return BootClock::now(); }

TimerId UringLoop::start_timer(Duration delay, Callback callback) {
  return start_deferrable_timer(delay, delay, std::move(callback));
}

TimerId UringLoop::start_deferrable_timer(Duration min_delay, Duration max_delay,
                                          Callback callback) {
  const TimePoint now = get_time();
  const TimePoint deadline = now + std::clamp(max_delay, 0ns, TimePoint::max() - now);
  return timers_.add(now + std::clamp(min_delay, 0ns, deadline - now), deadline,
                     std::move(callback));
}

void UringLoop::start_operation(const io_uring_sqe& request, Completion completion) {
  if (free_completion_indexes_.empty()) {
    free_completion_indexes_.push_back(completions_.size());
    completions_.emplace_back();
  }
  const std::size_t index = free_completion_indexes_.back();
  free_completion_indexes_.pop_back();
  completions_[index] = std::move(completion);
  ring_->queue_request(request, index);
}

void UringLoop::watch_poller() {
  io_uring_sqe request{};
  io_uring_prep_poll_multishot(&request, poller_.get_descriptor(), POLLIN);
  ring_->queue_request(request, kPollerRequestId);
}

void UringLoop::wait_for_events() {
  const TimePoint start_time = get_time();
  const TimePoint deadline = timers_.get_next_deadline();
  if (!deferred_input_.empty() || !deferred_.empty() || !deferred_output_.empty() ||
      deadline <= start_time || ring_->has_events()) {
    enter_ring(0ns);
    return;
  }
  if (const Duration duration = poll_policy_.get_poll_duration(start_time); duration > 0ns) {
    poll_until(std::min(deadline, start_time + duration));
  }
  enter_ring(deadline == TimePoint::max() ? std::nullopt : std::optional(deadline - get_time()));
  poll_policy_.record_wait(get_time() - start_time);
}

void UringLoop::poll_until(TimePoint deadline) {
  if (ring_->has_queued_requests()) {
    enter_ring(0ns);
  }
  while (!ring_->has_events() && get_time() < deadline) {
    // The thread that produces the awaited event may have been woken on this core.
    std::this_thread::yield();
  }
}

void UringLoop::enter_ring(std::optional<Duration> timeout) {
  const Status status = ring_->enter(timeout);
  CATENA_CHECK(status, "{}", status.error().message);
}

void UringLoop::dispatch_events() {
  bool is_poller_ready = false;
  while (const auto event = ring_->take_event()) {
    if (event->id == kPollerRequestId) {
      is_poller_ready = true;
      if (!event->has_more) {
        watch_poller();  // The kernel ends the request when the completion queue overflows.
      }
    } else {
      free_completion_indexes_.push_back(event->id);
      std::exchange(completions_[event->id], nullptr)(event->result);
    }
  }
  if (is_poller_ready) {
    poller_.dispatch_events();
  }
}

void UringLoop::run_deferred_callbacks() {
  for (int round = 0; round < kMaxDeferredRounds && !deferred_.empty(); ++round) {
    running_.swap(deferred_);
    run_callbacks(running_);
  }
  running_.swap(deferred_output_);
  run_callbacks(running_);
}

void UringLoop::run_callbacks(std::vector<Callback>& callbacks) {
  for (Callback& callback : callbacks) {
    callback();
  }
  callbacks.clear();
}

}  // namespace catena
