#include "nvme/io_queue.h"

#include <algorithm>
#include <cerrno>

namespace catena::nvme {
namespace {

// The gateway's request for a DatasetRange takes about this many times its size.
constexpr std::size_t kRangeMemoryFactor = 12;

Access get_access(IoOpcode opcode) {
  return opcode == IoOpcode::kRead ? Access::kRead : Access::kWrite;
}

// A range that would overflow starts beyond every volume.
Interval get_byte_range(std::uint64_t first_sector, std::uint64_t sector_count) {
  const std::uint64_t offset =
      std::min<std::uint64_t>(first_sector, kMaxVolumeSize / kSectorSize) * kSectorSize;
  return {offset, offset + (sector_count * kSectorSize)};
}

std::optional<GuestCommand> get_guest_command(IoOpcode opcode) {
  switch (opcode) {
    case IoOpcode::kRead:
      return GuestCommand::kRead;
    case IoOpcode::kWrite:
      return GuestCommand::kWrite;
    case IoOpcode::kWriteZeroes:
      return GuestCommand::kWriteZeroes;
    case IoOpcode::kManageDataset:
      return GuestCommand::kTrim;
    default:
      return std::nullopt;
  }
}

}  // namespace

IoQueue::IoQueue(ServerContext& context, IoQueueSet& set, DetachedStream connection,
                 const ConnectRequest& request)
    : context_(context),
      set_(set),
      queue_(context, std::move(connection), *this, request),
      reply_memory_(queue_.get_stream()),
      resume_timer_(context.loop) {
  queue_.get_stream().report_hangup();
  queue_.send_completion(request.command_id, StatusCode::kSuccess, request.controller_id);
}

std::uint64_t IoQueue::get_transferred_bytes() const {
  return queue_.get_stream().get_received_bytes() + reply_memory_.get_sent_bytes();
}

void IoQueue::process_input() {
  Progress progress = Progress::kMade;
  while (progress == Progress::kMade && !queue_.is_closing()) {
    progress = transfer_ ? continue_transfer() : read_pdu();
  }
  if (progress == Progress::kBlocked) {
    queue_.get_stream().pause_reading();
  } else {
    queue_.get_stream().resume_reading();
  }
}

void IoQueue::handle_output_sent() {
  reply_memory_.release_sent_replies();
  set_.handle_memory_released();
  if (queue_.get_stream().is_paused()) {
    process_input();
  }
}

void IoQueue::handle_close(const Error& /*reason*/) { set_.handle_queue_closed(); }

IoQueue::Progress IoQueue::read_pdu() {
  if (reply_memory_.get_unreserved_bytes() >= Queue::kMaxUnreservedOutputBytes) {
    return Progress::kBlocked;
  }
  const std::optional<Pdu> pdu = queue_.read_header();
  if (!pdu) {
    return Progress::kNeedsInput;
  }
  consumed_bytes_ += sizeof(CommonHeader) + pdu->header.size();
  if (pdu->type == PduType::kCommand) {
    accept_command(*pdu);
  } else if (pdu->type == PduType::kHostData) {
    accept_data(*pdu);
  } else {
    queue_.reject_pdu(*pdu);
  }
  return Progress::kMade;
}

void IoQueue::accept_command(const Pdu& pdu) {
  if (free_tags_.empty()) {
    if (requests_.size() == queue_.get_size()) {
      queue_.terminate(FatalError::kSequenceError,
                       fmt::format("more commands than queue_size={}", queue_.get_size()));
      return;
    }
    free_tags_.push_back(requests_.size());
    requests_.emplace_back();
  }
  const std::uint16_t tag = free_tags_.back();
  free_tags_.pop_back();
  const Command command = queue_.take_command(pdu);
  Request& request = requests_[tag] = {.command_id = command.id,
                                       .opcode = IoOpcode{command.opcode},
                                       .start_time = context_.loop.get_time()};
  request.code = decode_command(command, pdu.data_length, request);
  if (request.code != StatusCode::kSuccess) {
    ++context_.statistics.error_counts[EINVAL];
  } else if (request.range.end > set_.get_attachment().get_spec().size_bytes()) {
    record_result(request, {.status = IoStatus::kOutOfRange});
  } else if (request.opcode == IoOpcode::kFlush) {
    record_result(request, {.status = set_.get_attachment().get_flush_status()});
  }
  if (request.code != StatusCode::kSuccess) {
    request.data_length = pdu.data_length;  // It is skipped.
  }
  request.has_transfer_request =
      request.opcode != IoOpcode::kRead && request.data_length != pdu.data_length;
  if (request.has_transfer_request) {
    queue_.send_pdu(PduType::kTransferRequest, DataHeader{command.id, tag, 0, request.data_length});
  } else {
    transfer_ = {tag, request.data_length};
  }
}

StatusCode IoQueue::decode_command(const Command& command, std::uint32_t capsule_length,
                                   Request& request) {
  std::uint64_t data_length = 0;
  switch (request.opcode) {
    case IoOpcode::kFlush:  // Every completed write is durable.
      break;
    case IoOpcode::kRead:
    case IoOpcode::kWrite:
    case IoOpcode::kWriteZeroes:
      request.range = get_byte_range(std::uint64_t{command.dword11} << 32U | command.dword10,
                                     (command.dword12 & 0xffffU) + 1);
      data_length =
          request.opcode == IoOpcode::kWriteZeroes ? 0 : request.range.end - request.range.begin;
      break;
    case IoOpcode::kManageDataset:
      // Linux sends room for 256 ranges, however many it uses.
      request.range_count = (command.dword10 & 0xffU) + 1;
      data_length = std::clamp<std::size_t>(
          command.data.length, request.range_count * sizeof(DatasetRange), kMaxDatasetSize);
      if ((command.dword11 & kDeallocateAttribute) == 0) {
        request.range_count = 0;
      }
      break;
    default:
      return StatusCode::kInvalidOpcode;
  }
  request.data_length = static_cast<std::uint32_t>(data_length);
  return command.namespace_id == kNamespaceId
             ? check_data_descriptor(command, capsule_length, data_length)
             : StatusCode::kInvalidNamespace;
}

void IoQueue::accept_data(const Pdu& pdu) {
  const auto header = pdu.get_header<DataHeader>();
  const Request* request =
      header.transfer_tag < requests_.size() ? &requests_[header.transfer_tag] : nullptr;
  if (request == nullptr || !request->has_transfer_request ||
      request->command_id != header.command_id || header.length != pdu.data_length ||
      header.length == 0) {
    queue_.terminate(
        FatalError::kInvalidHeaderField,
        fmt::format("invalid data PDU: command_id={} transfer_tag={} length={} data_length={}",
                    header.command_id, header.transfer_tag, header.length, pdu.data_length));
  } else if (header.offset != request->started_bytes ||
             header.length > request->data_length - header.offset) {
    queue_.terminate(
        FatalError::kDataOutOfRange,
        fmt::format("data PDU has offset={} length={}, expected bytes {} to {}", header.offset,
                    header.length, request->started_bytes, request->data_length));
  } else {
    transfer_ = {header.transfer_tag, header.offset + header.length};
  }
}

IoQueue::Progress IoQueue::continue_transfer() {
  const Transfer transfer = transfer_.value();
  Request& request = requests_[transfer.tag];
  // A request that waits for memory must take it, also if an earlier part has failed meanwhile.
  const bool is_skipped = request.code != StatusCode::kSuccess && !memory_ && !awaits_memory_;
  if (is_skipped || request.opcode == IoOpcode::kFlush) {
    const std::size_t length =
        queue_.get_stream().discard_input(transfer.end - request.started_bytes);
    request.started_bytes += length;
    consumed_bytes_ += length;
    if (request.started_bytes < transfer.end) {
      return Progress::kNeedsInput;
    }
  } else if (const Progress progress = start_part(request, transfer);
             progress != Progress::kMade || request.started_bytes < transfer.end) {
    return progress;
  }
  transfer_.reset();
  complete_if_finished(transfer.tag);
  return Progress::kMade;
}

IoQueue::Progress IoQueue::start_part(Request& request, Transfer transfer) {
  const bool is_read = request.opcode == IoOpcode::kRead;
  if (is_read && request.running_count > 0) {
    return Progress::kBlocked;  // The parts must reach the host in their order.
  }
  if (!memory_) {
    const std::size_t length = transfer.end - request.started_bytes;
    std::size_t extra_bytes = 0;
    if (request.opcode == IoOpcode::kManageDataset) {
      extra_bytes = kRangeMemoryFactor * request.range_count * sizeof(DatasetRange);
    } else if (request.opcode == IoOpcode::kWrite) {
      extra_bytes = get_pinned_input_bytes(consumed_bytes_ - last_payload_end_);
    }
    std::optional<PartMemory> memory =
        set_.reserve_memory(*this, get_access(request.opcode), length, extra_bytes);
    awaits_memory_ = !memory;
    if (!memory) {
      return Progress::kBlocked;
    }
    memory_.emplace(*std::move(memory));
  }
  const std::size_t length = memory_->length;
  std::optional<Buffer> data = is_read || length == 0 ? Buffer() : queue_.get_stream().read(length);
  if (!data) {
    return Progress::kNeedsInput;
  }
  MemoryBudget::Reservation memory = std::move(memory_->reservation);
  memory_.reset();
  consumed_bytes_ += data->size();
  const std::uint32_t data_offset = request.started_bytes - request.partial_unit.size();
  request.started_bytes += length;
  if (request.opcode == IoOpcode::kManageDataset) {
    start_deallocation(transfer.tag, take_whole_units(request, *data, sizeof(DatasetRange)),
                       std::move(memory));
    return Progress::kMade;
  }
  if (request.opcode == IoOpcode::kWrite) {
    last_payload_end_ = consumed_bytes_;
    data = take_whole_units(request, *std::move(data), kSectorSize);
    if (data->empty()) {
      set_.handle_memory_released();
      return Progress::kMade;
    }
  }
  ++request.running_count;
  auto completion = [this, tag = transfer.tag, data_offset,
                     memory = std::move(memory)](const IoResult& result) mutable {
    finish_part(tag, result, data_offset, std::move(memory));
  };
  Attachment& attachment = set_.get_attachment();
  const std::uint64_t offset = request.range.begin + data_offset;
  if (is_read) {
    attachment.read(offset, length, std::move(completion));
  } else if (request.opcode == IoOpcode::kWrite) {
    attachment.write(offset, *std::move(data), std::move(completion));
  } else {
    // The specification allows deallocation whether or not the command asks for it.
    attachment.zero(offset, request.range.end - offset, std::move(completion));
  }
  return Progress::kMade;
}

Buffer IoQueue::take_whole_units(Request& request, Buffer data, std::size_t unit_size) {
  if (const Buffer prefix = std::exchange(request.partial_unit, {}); !prefix.empty()) {
    Buffer joined = Buffer::allocate(prefix.size() + data.size());
    std::ranges::copy(data.get_bytes(), std::ranges::copy(prefix.get_bytes(), joined.data()).out);
    data = std::move(joined);
  }
  Buffer units = data.take_prefix(data.size() / unit_size * unit_size);
  if (!data.empty()) {
    request.partial_unit = Buffer::copy_from(data.get_bytes());
  }
  return units;
}

void IoQueue::start_deallocation(std::uint16_t tag, Buffer ranges,
                                 MemoryBudget::Reservation memory) {
  Request& request = requests_[tag];
  const auto shared_memory = std::make_shared<MemoryBudget::Reservation>(std::move(memory));
  for (; request.range_count > 0 && !ranges.empty(); --request.range_count) {
    const DatasetRange sectors = ranges.take_value<DatasetRange>().value();
    const Interval range = get_byte_range(sectors.first_sector, sectors.sector_count);
    if (sectors.sector_count != 0) {
      ++request.running_count;
      const auto zero =
          request.range.end == 0 ? &Attachment::zero : &Attachment::zero_further_range;
      request.range.end += range.end - range.begin;
      (set_.get_attachment().*zero)(range.begin, range.end - range.begin,
                                    [this, tag, shared_memory](const IoResult& result) {
                                      finish_part(tag, result, 0, std::nullopt);
                                    });
    }
  }
  set_.handle_memory_released();
}

void IoQueue::finish_part(std::uint16_t tag, const IoResult& result, std::uint32_t data_offset,
                          std::optional<MemoryBudget::Reservation> memory) {
  Request& request = requests_[tag];
  --request.running_count;
  record_result(request, result);
  const std::size_t queued_bytes = queue_.get_stream().get_queued_bytes();
  if (request.opcode == IoOpcode::kRead && request.code == StatusCode::kSuccess) {
    queue_.send_data(request.command_id, data_offset, result.data,
                     request.started_bytes == request.data_length);
  } else if (request.opcode == IoOpcode::kRead && transfer_ && transfer_->tag == tag) {
    request.data_length = transfer_->end = request.started_bytes;  // It reads no further part.
  }
  if (transfer_ && transfer_->tag == tag) {
    resume_timer_.start(0ns, [this] { process_input(); });
  } else {
    complete_if_finished(tag);
  }
  if (memory) {
    reply_memory_.hold_memory(*std::move(memory), queued_bytes);
  }
  set_.handle_memory_released();
}

void IoQueue::record_result(Request& request, const IoResult& result) {
  if (result.status != IoStatus::kOk && request.code == StatusCode::kSuccess) {
    request.code = set_.record_failure(result, get_access(request.opcode), request.range);
  }
}

void IoQueue::complete_if_finished(std::uint16_t tag) {
  Request& request = requests_[tag];
  if (request.running_count > 0 || request.started_bytes < request.data_length) {
    return;
  }
  if (const std::optional<GuestCommand> command = get_guest_command(request.opcode);
      command && request.code == StatusCode::kSuccess) {
    context_.statistics.get_command(*command).add_request(
        request.range.end - request.range.begin, context_.loop.get_time() - request.start_time);
  }
  queue_.send_completion(request.command_id, request.code);
  request.has_transfer_request = false;
  free_tags_.push_back(tag);
}

}  // namespace catena::nvme
