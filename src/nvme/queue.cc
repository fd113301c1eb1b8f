#include "nvme/queue.h"

namespace catena::nvme {

Queue::~Queue() {
  if (!get_termination_cause().empty()) {
    context_.log_warning("closed an NVMe connection: {}", get_termination_cause());
  }
}

Command Queue::take_command(const Pdu& pdu) {
  head_ = (head_ + 1) % size_;
  return pdu.get_header<Command>();
}

void Queue::reject_pdu(const Pdu& pdu) {
  terminate(FatalError::kSequenceError, fmt::format("unexpected PDU: type={} data_length={}",
                                                    std::to_underlying(pdu.type), pdu.data_length));
}

void Queue::send_data(std::uint16_t command_id, std::uint32_t offset, std::span<const Buffer> data,
                      bool is_last) {
  DataHeader header{.command_id = command_id, .offset = offset};
  for (const Buffer& buffer : data) {
    header.length += buffer.size();
  }
  send_pdu(PduType::kControllerData, header, data, is_last ? kPduIsLast : 0);
}

void Queue::send_completion(std::uint16_t command_id, StatusCode code, std::uint64_t result) {
  const bool is_final = code != StatusCode::kSuccess && code != StatusCode::kControllerBusy;
  const unsigned status = static_cast<unsigned>(code) << 1U | (is_final ? kStatusDoNotRetry : 0U);
  send_pdu(PduType::kResponse,
           Completion{result, head_, id_, command_id, static_cast<std::uint16_t>(status)});
}

StatusCode check_data_descriptor(const Command& command, std::uint32_t capsule_length,
                                 std::uint64_t length) {
  const SglDescriptor& descriptor = command.data;
  if ((command.flags & kCommandFused) != 0 || length > kMaxTransferSize) {
    return StatusCode::kInvalidField;
  }
  if (length == 0) {
    return capsule_length == 0 ? StatusCode::kSuccess : StatusCode::kInvalidSglLength;
  }
  const bool is_to_controller =
      (command.opcode & 0b11U) == 0b01 || command.is_fabrics(FabricsType::kConnect);
  const bool is_in_capsule = is_to_controller && descriptor.type == SglType::kInCapsule;
  if (!is_in_capsule && descriptor.type != SglType::kTransport) {
    return StatusCode::kInvalidSglType;
  }
  if (is_in_capsule && descriptor.address != 0) {
    return StatusCode::kInvalidSglOffset;
  }
  return descriptor.length == length && capsule_length == (is_in_capsule ? length : 0)
             ? StatusCode::kSuccess
             : StatusCode::kInvalidSglLength;
}

}  // namespace catena::nvme
