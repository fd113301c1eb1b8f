#include "nvme/pdu_stream.h"

namespace catena::nvme {
namespace {

// Returns 0 for an unknown type.
std::size_t get_header_length(PduType type) {
  switch (type) {
    case PduType::kConnectionRequest:
    case PduType::kConnectionResponse:
      return sizeof(CommonHeader) + sizeof(ConnectionParameters);
    case PduType::kCommand:
      return sizeof(CommonHeader) + sizeof(Command);
    case PduType::kResponse:
      return sizeof(CommonHeader) + sizeof(Completion);
    case PduType::kHostData:
    case PduType::kControllerData:
    case PduType::kTransferRequest:
      return sizeof(CommonHeader) + sizeof(DataHeader);
    default:
      return 0;
  }
}

bool may_have_data(PduType type) {
  return type == PduType::kCommand || type == PduType::kHostData ||
         type == PduType::kControllerData;
}

}  // namespace

std::optional<Pdu> PduStream::read_header() {
  if (is_closing_) {
    return std::nullopt;
  }
  if (!common_header_) {
    common_header_ =
        stream_.read(sizeof(CommonHeader)).value_or(Buffer()).take_value<CommonHeader>();
    if (!common_header_ || !check_common_header(*common_header_)) {
      return std::nullopt;
    }
  }
  const CommonHeader common = *common_header_;
  std::optional<Buffer> header = stream_.read(common.header_length - sizeof(CommonHeader));
  if (!header) {
    return std::nullopt;
  }
  common_header_.reset();
  return Pdu{common.type, common.pdu_length - common.header_length, *std::move(header)};
}

bool PduStream::check_common_header(const CommonHeader& header) {
  if (header.type == PduType::kHostTermination || header.type == PduType::kControllerTermination) {
    termination_cause_ = "the peer has reported a fatal transport error";
    close();
    return false;
  }
  const std::size_t expected_length = get_header_length(header.type);
  const bool has_data = header.pdu_length > expected_length;
  const bool is_valid =
      expected_length != 0 && header.header_length == expected_length &&
      header.pdu_length >= expected_length && (header.flags & kPduHasDigests) == 0 &&
      (!has_data || (may_have_data(header.type) && header.data_offset == expected_length));
  if (!is_valid || header.pdu_length - expected_length > kMaxTransferSize) {
    terminate(is_valid ? FatalError::kDataLimitExceeded : FatalError::kInvalidHeaderField,
              fmt::format("invalid PDU header: type={} flags={:#x} header_length={} "
                          "data_offset={} pdu_length={}",
                          std::to_underlying(header.type), header.flags, header.header_length,
                          header.data_offset, header.pdu_length));
  }
  return !is_closing_;
}

void PduStream::send_bytes(PduType type, ByteSpan header, std::span<const Buffer> data,
                           std::uint8_t flags) {
  if (is_closing_) {
    return;
  }
  const auto header_length = static_cast<std::uint8_t>(sizeof(CommonHeader) + header.size());
  CommonHeader common{type, flags, header_length, 0, header_length};
  for (const Buffer& buffer : data) {
    common.pdu_length += buffer.size();
  }
  common.data_offset = common.pdu_length > header_length ? header_length : 0;
  stream_.write_copy(get_object_bytes(common));
  stream_.write_copy(header);
  for (const Buffer& buffer : data) {
    stream_.write(buffer);
  }
}

void PduStream::terminate(FatalError error, std::string cause) {
  send_pdu(side_ == Side::kHost ? PduType::kHostTermination : PduType::kControllerTermination,
           Termination{error});
  termination_cause_ = std::move(cause);
  close();
}

void PduStream::close() {
  if (!std::exchange(is_closing_, true)) {
    stream_.close_after_flush();
  }
}

}  // namespace catena::nvme
