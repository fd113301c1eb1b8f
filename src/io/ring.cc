#include "io/ring.h"

#include <liburing.h>

#include <algorithm>

namespace catena {
namespace {

// Small, because ring memory is pinned and a test machine runs 900 rings. The kernel keeps the
// completions that do not fit.
constexpr unsigned kSubmissionEntryCount = 128;
constexpr unsigned kCompletionEntryCount = 1024;
// The kernel posts a limited number of deferred completions per system call.
constexpr int kMaxCollectionRounds = 16;

Status check_enter_result(int result) {
  if (result >= 0 || result == -ETIME || result == -EINTR || result == -EBUSY ||
      result == -EAGAIN) {
    return {};
  }
  return make_system_error("io_uring_enter", -result);
}

bool has_deferred_completions(const io_uring& ring) {
  return (io_uring_smp_load_acquire(ring.sq.kflags) & IORING_SQ_TASKRUN) != 0;
}

}  // namespace

Result<std::unique_ptr<Ring>> Ring::create() {
  io_uring_params parameters{};
  parameters.flags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN |
                     IORING_SETUP_TASKRUN_FLAG | IORING_SETUP_SUBMIT_ALL | IORING_SETUP_CQSIZE |
                     IORING_SETUP_R_DISABLED;
  parameters.cq_entries = kCompletionEntryCount;
  auto ring = std::make_unique<io_uring>();
  const int result = io_uring_queue_init_params(kSubmissionEntryCount, ring.get(), &parameters);
  if (result < 0) {
    return make_system_error("io_uring_setup (needs Linux 6.1 with io_uring enabled)", -result);
  }
  return std::unique_ptr<Ring>(new Ring(std::move(ring)));
}

Ring::Ring(std::unique_ptr<io_uring> ring) : ring_(std::move(ring)) {}

Ring::~Ring() { io_uring_queue_exit(ring_.get()); }

void Ring::queue_request(const io_uring_sqe& request, std::uint64_t id) {
  queued_requests_.push_back(request);
  queued_requests_.back().user_data = id;
}

Status Ring::enter(std::optional<Duration> timeout) {
  if (!std::exchange(is_enabled_, true)) {
    CATENA_RETURN_IF_ERROR(check_enter_result(
        io_uring_register(ring_->ring_fd, IORING_REGISTER_ENABLE_RINGS, nullptr, 0)));
  }
  CATENA_RETURN_IF_ERROR(fill_submission_queue());

  if (timeout && *timeout <= 0ns) {
    CATENA_RETURN_IF_ERROR(check_enter_result(io_uring_submit_and_get_events(ring_.get())));
  } else {
    const Duration limit = timeout.value_or(0ns);
    __kernel_timespec time{.tv_sec = limit / 1s, .tv_nsec = (limit % 1s).count()};
    io_uring_cqe* event = nullptr;
    CATENA_RETURN_IF_ERROR(check_enter_result(io_uring_submit_and_wait_timeout(
        ring_.get(), &event, 1, timeout ? &time : nullptr, nullptr)));
  }
  // Collecting everything lets the loop see waiting input before it runs timeouts after a stall.
  for (int round = 0; round < kMaxCollectionRounds && has_deferred_completions(*ring_); ++round) {
    CATENA_RETURN_IF_ERROR(check_enter_result(io_uring_get_events(ring_.get())));
  }
  return {};
}

Status Ring::fill_submission_queue() {
  for (const io_uring_sqe& request : queued_requests_) {
    while (io_uring_sq_space_left(ring_.get()) == 0) {
      CATENA_RETURN_IF_ERROR(check_enter_result(io_uring_submit(ring_.get())));
    }
    *io_uring_get_sqe(ring_.get()) = request;
  }
  queued_requests_.clear();
  return {};
}

bool Ring::has_events() const {
  return io_uring_cq_ready(ring_.get()) != 0 || has_deferred_completions(*ring_) ||
         io_uring_cq_has_overflow(ring_.get());
}

std::optional<Ring::Event> Ring::take_event() {
  if (io_uring_cq_ready(ring_.get()) == 0) {
    return std::nullopt;
  }
  const io_uring_cqe& entry = ring_->cq.cqes[*ring_->cq.khead & ring_->cq.ring_mask];
  const Event event{.id = entry.user_data,
                    .result = entry.res,
                    .has_more = (entry.flags & IORING_CQE_F_MORE) != 0};
  io_uring_cq_advance(ring_.get(), 1);
  return event;
}

}  // namespace catena
