#include "nvme/io_queue_set.h"

#include <algorithm>

#include "front_end/io_failure.h"
#include "nvme/io_queue.h"

namespace catena::nvme {
namespace {

StatusCode get_status_code(IoStatus status) {
  switch (status) {
    case IoStatus::kOutOfRange:
      return StatusCode::kOutOfRange;
    case IoStatus::kReadOnly:
      return StatusCode::kWriteProtected;
    case IoStatus::kNotOwner:
      return StatusCode::kReservationConflict;
    case IoStatus::kNoSpace:
      return StatusCode::kCapacityExceeded;
    case IoStatus::kDamaged:
      return StatusCode::kUnrecoveredReadError;
    case IoStatus::kInvalid:
      return StatusCode::kInvalidField;
    default:
      return StatusCode::kAccessDenied;
  }
}

}  // namespace

IoQueueSet::IoQueueSet(ServerContext& context, Handler& handler,
                       std::unique_ptr<Attachment> attachment)
    : context_(context),
      handler_(handler),
      account_(context.memory_budget, attachment->get_spec().id(), attachment->get_spec().tenant(),
               *this),
      resume_timer_(context.loop),
      stall_timer_(context.loop),
      attachment_(std::move(attachment)) {
  check_stalled_host();
}

IoQueueSet::~IoQueueSet() = default;

void IoQueueSet::add_queue(DetachedStream connection, const ConnectRequest& request) {
  queues_.at(request.queue_id - 1) =
      std::make_unique<IoQueue>(context_, *this, std::move(connection), request);
}

std::optional<PartMemory> IoQueueSet::reserve_memory(IoQueue& queue, Access access,
                                                     std::size_t length, std::size_t extra_bytes) {
  const auto try_reserve = [&]() -> std::optional<PartMemory> {
    requested_access_ = access;
    requested_length_ = length;
    if (auto memory = account_.reserve(kRequestOverheadBytes + length + extra_bytes)) {
      return PartMemory{*std::move(memory), length};
    }
    return is_memory_blocked(account_, *attachment_) ? reserve_part(account_, length)
                                                     : std::nullopt;
  };
  const bool is_first = waiting_queues_.empty() || waiting_queues_.front() == &queue;
  std::optional<PartMemory> memory = is_first ? try_reserve() : std::nullopt;
  if (memory && !waiting_queues_.empty()) {
    waiting_queues_.pop_front();
    handle_memory_released();
  } else if (!memory && std::ranges::count(waiting_queues_, &queue) == 0) {
    waiting_queues_.push_back(&queue);
  }
  return memory;
}

void IoQueueSet::handle_memory_released() {
  if (!waiting_queues_.empty() && !resume_timer_.is_running()) {
    resume_timer_.start(0ns, [this] { handle_memory_granted(); });
  }
}

void IoQueueSet::handle_memory_granted() {
  if (!waiting_queues_.empty()) {
    waiting_queues_.front()->process_input();
  }
}

bool IoQueueSet::prepare_queued_request() {
  return attachment_->prepare_transfer(requested_access_, requested_length_,
                                       [this] { handle_memory_granted(); });
}

StatusCode IoQueueSet::record_failure(const IoResult& result, Access access, Interval range) {
  const IoFailure failure = describe_failure(result, access);
  ++context_.statistics.error_counts[failure.error_number];
  if (!std::exchange(has_logged_failure_, true)) {
    context_.log_warning(
        "first failed request of an NVMe controller of volume {}: offset={} length={}: {}",
        attachment_->get_spec().name(), range.begin, range.end - range.begin, failure.cause);
  }
  return get_status_code(result.status);
}

void IoQueueSet::check_stalled_host() {
  std::uint64_t transferred_bytes = 0;
  bool is_waiting_for_host = false;
  for (const std::unique_ptr<IoQueue>& queue : queues_) {
    if (queue != nullptr) {
      transferred_bytes += queue->get_transferred_bytes();
      is_waiting_for_host |= queue->is_waiting_for_host();
    }
  }
  if (stall_detector_.check_stalled(transferred_bytes,
                                    is_waiting_for_host && account_.is_blocking_others())) {
    report_stalled_client(attachment_->get_spec().id(), context_.statistics);
    handler_.stop_io();
    return;
  }
  stall_timer_.start(StalledClientDetector::kCheckInterval, [this] { check_stalled_host(); });
}

}  // namespace catena::nvme
