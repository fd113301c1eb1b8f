#include "io/uring_loop.h"

#include <liburing.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/resource.h>

#include <array>
#include <csignal>
#include <thread>

#include "base/check.h"

namespace catena {
namespace {

// Bounds one iteration when deferred callbacks keep deferring others.
constexpr int kMaxDeferredRounds = 16;
constexpr OperationId kUseCountIncrement = OperationId{1} << 32U;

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

std::size_t get_operation_index(OperationId id) { return static_cast<std::uint32_t>(id) - 1; }

}  // namespace

struct UringLoop::Operation {
  OperationId id = 0;  // The use count in the high half and the index + 1 in the low half.
  Completion completion;
  int watched_descriptor = -1;  // Negative unless this is a watch.
  unsigned watched_events = 0;
  bool is_stopped = false;
};

Result<std::unique_ptr<UringLoop>> UringLoop::create(Duration max_poll_duration) {
  raise_open_file_limit();
  std::signal(SIGPIPE, SIG_IGN);  // NOLINT(cert-err33-c): cannot fail for this signal.
  auto ring = Ring::create();
  CATENA_RETURN_IF_ERROR(ring);
  return std::unique_ptr<UringLoop>(new UringLoop(std::move(*ring), max_poll_duration));
}

UringLoop::UringLoop(std::unique_ptr<Ring> ring, Duration max_poll_duration)
    : ring_(std::move(ring)),
      random_((std::uint64_t{std::random_device()()} << 32U) | std::random_device()()),
      poll_policy_(max_poll_duration),
      wake_event_(create_event()) {
  watch_descriptor(wake_event_.get(), POLLIN, [this](int /*events*/) { run_posted_callbacks(); });
}

UringLoop::~UringLoop() {
  // The kernel may access the memory of pending operations until they complete.
  while (pending_operation_count_ > 0 && ring_->enter(std::nullopt)) {
    while (const auto event = ring_->take_event()) {
      if (event->id != 0 && operations_[get_operation_index(event->id)]->watched_descriptor < 0) {
        --pending_operation_count_;
      }
    }
  }
  CATENA_CHECK(pending_operation_count_ == 0,
               "a loop with {} pending operations was destroyed on another thread",
               pending_operation_count_);
  destroy_callbacks();
}

// Callbacks may own timers and streams, whose destructors use this loop.
void UringLoop::destroy_callbacks() {
  std::exchange(posted_, {});
  std::exchange(deferred_input_, {});
  std::exchange(deferred_, {});
  std::exchange(deferred_output_, {});
  timers_.clear();
  for (const auto& operation : operations_) {
    operation->completion = nullptr;
  }
}

void UringLoop::run() {
  while (true) {
    run_deferred_callbacks();
    if (is_stop_requested_.load(std::memory_order_relaxed) && is_stop_requested_.exchange(false)) {
      break;
    }
    wait_for_events();
    while (const auto event = ring_->take_event()) {
      dispatch_completion(*event);
    }
    const TimePoint now = get_time();
    running_.swap(deferred_input_);
    run_callbacks(running_);
    timers_.run_expired(now);
  }
  // A watch keeps its socket open until the cancellation is submitted.
  enter_ring(0ns);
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
  watch_descriptor(event, POLLIN, [event, callback = std::move(callback)](int /*events*/) mutable {
    if (reset_event(event)) {
      callback();
    }
  });
}

TimePoint UringLoop::get_time() const { return std::chrono::steady_clock::now(); }

TimerId UringLoop::start_timer(Duration delay, Callback callback) {
  const TimePoint now = get_time();
  return timers_.add(now + std::clamp(delay, 0ns, TimePoint::max() - now), std::move(callback));
}

void UringLoop::start_operation(const io_uring_sqe& request, Completion completion) {
  ring_->queue_request(request, allocate_operation(std::move(completion)).id);
  ++pending_operation_count_;
}

OperationId UringLoop::watch_descriptor(int descriptor, unsigned events, Completion completion) {
  Operation& operation = allocate_operation(std::move(completion));
  operation.watched_descriptor = descriptor;
  operation.watched_events = events;
  queue_watch(operation);
  return operation.id;
}

void UringLoop::stop_watch(OperationId watch) {
  if (watch == 0) {
    return;
  }
  Operation& operation = *operations_[get_operation_index(watch)];
  if (operation.id == watch && !std::exchange(operation.is_stopped, true)) {
    // Unlike IORING_OP_POLL_REMOVE, a cancellation also succeeds while the poll is firing.
    io_uring_sqe request{};
    io_uring_prep_cancel64(&request, watch, 0);
    ring_->queue_request(request, 0);
  }
}

UringLoop::Operation& UringLoop::allocate_operation(Completion completion) {
  if (free_operations_.empty()) {
    operations_.push_back(std::make_unique<Operation>(Operation{.id = operations_.size() + 1}));
    free_operations_.push_back(operations_.back().get());
  }
  Operation& operation = *free_operations_.back();
  free_operations_.pop_back();
  operation.completion = std::move(completion);
  return operation;
}

void UringLoop::queue_watch(const Operation& operation) {
  io_uring_sqe request{};
  io_uring_prep_poll_multishot(&request, operation.watched_descriptor, operation.watched_events);
  ring_->queue_request(request, operation.id);
}

void UringLoop::wait_for_events() {
  const TimePoint start_time = get_time();
  const TimePoint deadline = timers_.get_next_deadline().value_or(TimePoint::max());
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

void UringLoop::dispatch_completion(const Ring::Event& event) {
  if (event.id == 0) {
    return;
  }
  Operation& operation = *operations_[get_operation_index(event.id)];
  const bool is_watch = operation.watched_descriptor >= 0;
  if (!operation.is_stopped) {
    // A watch fails only for lack of resources. Reporting it as ready loses no event.
    operation.completion(is_watch && event.result < 0 ? static_cast<int>(operation.watched_events)
                                                      : event.result);
  }
  if (event.has_more) {
    return;
  }
  if (is_watch && !operation.is_stopped) {
    queue_watch(operation);  // The kernel ends a watch when the completion queue overflows.
    return;
  }
  pending_operation_count_ -= is_watch ? 0 : 1;
  operation = Operation{.id = operation.id + kUseCountIncrement};
  free_operations_.push_back(&operation);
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
