#include "bench/nvme_queue.h"

#include <algorithm>

namespace catena::bench {

using nvme::FatalError;
using nvme::PduType;

NvmeQueue::NvmeQueue(UringLoop& loop, FileDescriptor socket, Handler& handler)
    : handler_(handler),
      stream_(loop, {.socket = std::move(socket)}, *this, nvme::PduStream::Side::kHost) {
  stream_.send_pdu(PduType::kConnectionRequest, nvme::ConnectionParameters());
}

void NvmeQueue::send_request(Request request) {
  if (free_ids_.empty()) {
    free_ids_.push_back(slots_.size());
    slots_.emplace_back();
  }
  request.command.id = free_ids_.back();
  free_ids_.pop_back();
  request.command.data = {
      .length = static_cast<std::uint32_t>(request.payload.size() + request.reply_size),
      .type = request.payload.empty() ? nvme::SglType::kTransport : nvme::SglType::kInCapsule};
  Slot& slot = slots_[request.command.id];
  slot = {std::move(request)};
  if (is_initialized_) {
    send_command(slot);
  }
}

void NvmeQueue::send_command(Slot& slot) {
  const Buffer payload = std::move(slot.request.payload);
  stream_.send_pdu(PduType::kCommand, slot.request.command, std::span(&payload, 1));
}

void NvmeQueue::handle_input() {
  while (pdu_ || (pdu_ = stream_.read_header())) {
    if (pdu_->type == PduType::kControllerData) {
      if (!read_data(*pdu_)) {
        return;
      }
    } else if (pdu_->type == PduType::kResponse) {
      complete_command(pdu_->get_header<nvme::Completion>());
    } else if (pdu_->type == PduType::kConnectionResponse &&
               !std::exchange(is_initialized_, true)) {
      send_command(slots_.front());
    } else {
      stream_.terminate(FatalError::kSequenceError,
                        fmt::format("unexpected PDU: type={}", std::to_underlying(pdu_->type)));
    }
    pdu_.reset();
  }
}

void NvmeQueue::handle_close(const Error& reason) {
  const std::string& cause = stream_.get_termination_cause();
  handler_.handle_failure(cause.empty() ? reason : Error{ErrorCode::kCorruption, cause});
}

NvmeQueue::Slot* NvmeQueue::find_slot(std::uint16_t command_id) {
  if (command_id < slots_.size() && slots_[command_id].request.callback) {
    return &slots_[command_id];
  }
  stream_.terminate(FatalError::kInvalidHeaderField,
                    fmt::format("command_id={} is not outstanding", command_id));
  return nullptr;
}

bool NvmeQueue::read_data(const nvme::Pdu& pdu) {
  const auto header = pdu.get_header<nvme::DataHeader>();
  Slot* slot = find_slot(header.command_id);
  if (slot == nullptr) {
    return true;
  }
  const std::size_t reply_size = slot->request.reply_size;
  if (header.offset != slot->received_bytes || header.length != pdu.data_length ||
      header.length > reply_size - header.offset) {
    stream_.terminate(FatalError::kDataOutOfRange,
                      fmt::format("data PDU has offset={} length={}, expected bytes {} to {}",
                                  header.offset, header.length, slot->received_bytes, reply_size));
    return true;
  }
  std::optional<Buffer> data = stream_.get_stream().read(header.length);
  if (!data) {
    return false;
  }
  slot->received_bytes += header.length;
  if (header.length == reply_size) {
    slot->data = *std::move(data);
    return true;
  }
  if (slot->data.empty()) {
    slot->data = Buffer::allocate(reply_size);
  }
  std::ranges::copy(data->get_bytes(), slot->data.data() + header.offset);
  return true;
}

void NvmeQueue::complete_command(const nvme::Completion& completion) {
  Slot* slot = find_slot(completion.command_id);
  if (slot == nullptr) {
    return;
  }
  if (completion.get_code() == nvme::StatusCode::kSuccess &&
      slot->received_bytes != slot->request.reply_size) {
    stream_.terminate(FatalError::kSequenceError,
                      fmt::format("a command succeeded after {} of {} bytes", slot->received_bytes,
                                  slot->request.reply_size));
    return;
  }
  Slot finished = std::exchange(*slot, {});
  free_ids_.push_back(completion.command_id);
  finished.request.callback(completion, finished.data);
}

}  // namespace catena::bench
