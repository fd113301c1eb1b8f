// Volumes whose chains are slow or have stalled can hold the whole queued pool. A Connection then
// runs a large read or write in parts, one at a time, that fit the other pools.
#include "base/probe.h"
#include "nbd/connection.h"

namespace catena::nbd {

// The protocol lets a reply describe less than the requested range.
void Connection::limit_block_status() {
  Request& request = pending_request_.value();
  if (request.command.get() == Command::kBlockStatus &&
      is_memory_blocked(memory_account_, *attachment_)) {
    request.flags = static_cast<std::uint16_t>(request.flags.get() | kCommandRequestOne);
  }
}

bool Connection::must_split_request() const {
  const Request& request = pending_request_.value();
  const std::uint64_t offset = request.offset.get();
  const std::uint64_t length = request.length.get();
  const std::uint64_t volume_size = attachment_->get_spec().size_bytes();
  return (request.command.get() == Command::kRead || request.command.get() == Command::kWrite) &&
         is_memory_blocked(memory_account_, *attachment_) &&
         describe_request_error(request).empty() && length != 0 &&
         (offset | length) % kSectorSize == 0 && offset < volume_size &&
         length <= volume_size - offset;
}

bool Connection::has_incomplete_reply() const {
  return split_request_ && split_request_->has_incomplete_reply;
}

bool Connection::start_request_part() {
  const Request request = pending_request_.value();
  if (!split_request_) {
    count_probe("nbd.request_split");
    split_request_ = SplitRequest{.start_time = loop_.get_time()};
  }
  SplitRequest& split = *split_request_;
  if (auto part = pending_memory_
                      ? std::nullopt
                      : reserve_part(memory_account_, request.length.get() - split.started_bytes)) {
    split.part_length = part->length;
    pending_memory_.emplace(std::move(part->reservation));
  }
  is_waiting_for_memory_ = !pending_memory_;  // Until the previous part has been sent.
  if (is_waiting_for_memory_) {
    return true;
  }
  const bool is_write = request.command.get() == Command::kWrite;
  std::optional<Buffer> payload = read_write_payload(is_write ? split.part_length : 0);
  if (!payload || (is_write && !check_write_order(request))) {
    return payload.has_value();
  }
  const std::uint64_t offset = request.offset.get() + split.started_bytes;
  split.started_bytes += split.part_length;
  received_bytes_ += payload->size();
  transferred_bytes_ += split.part_length;
  ++request_count_;
  auto completion = [this, memory = take_pending_memory()](const IoResult& result) mutable {
    finish_request_part(result, std::move(memory));
  };
  if (is_write) {
    last_write_end_ = received_bytes_;
    attachment_->write(offset, *std::move(payload), std::move(completion));
  } else {
    attachment_->read(offset, split.part_length, std::move(completion));
  }
  return true;
}

void Connection::finish_request_part(const IoResult& result, MemoryBudget::Reservation memory) {
  const Request request = pending_request_.value();
  SplitRequest& split = split_request_.value();
  const bool is_read = request.command.get() == Command::kRead;
  const std::size_t sent_bytes = is_read ? split.started_bytes - split.part_length : 0;
  if (split.result.status == IoStatus::kOk && result.status != IoStatus::kOk) {
    split.result = result;
  }
  const bool has_read_failed = is_read && split.result.status != IoStatus::kOk;
  if (has_read_failed && sent_bytes != 0 && !writer_.can_fragment(request)) {
    close_stream();  // The protocol has no other way to fail a reply that has begun.
  } else if (has_read_failed || split.started_bytes == request.length.get()) {
    const SplitRequest finished = split;
    split_request_.reset();
    pending_request_.reset();
    finish_request(request, finished.start_time, is_read ? result : finished.result,
                   std::move(memory), sent_bytes);
    release_write_replies();
  } else {
    if (is_read) {
      const std::size_t queued_bytes = stream_.get_queued_bytes();
      writer_.send_success(request, result, sent_bytes);
      reply_memory_.hold_memory(std::move(memory), queued_bytes);
      split.has_incomplete_reply = !writer_.can_fragment(request);
    }
    --request_count_;
    part_timer_.start(0ns, [this] { handle_memory_granted(); });
    return;
  }
  // A requested reconnect has waited for this request, and the Backlog must learn of its end.
  part_timer_.start(0ns, [this] {
    handle_spec_changed();
    handle_input();
  });
}

}  // namespace catena::nbd
