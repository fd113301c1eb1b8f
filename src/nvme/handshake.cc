#include "nvme/handshake.h"

#include <algorithm>

namespace catena::nvme {
namespace {

// Above the time that the lookup of a volume may take.
constexpr Duration kHandshakeTimeout = 30s;
// Marks the offset of an invalid parameter as one in the data, and not in the command.
constexpr std::uint32_t kParameterInData = 1U << 16U;

std::string read_nqn(const std::array<char, 256>& field) {
  return {field.begin(), std::ranges::find(field, '\0')};
}

}  // namespace

Handshake::Handshake(ServerContext& context, Handler& handler, DetachedStream connection,
                     const std::optional<ConnectRequest>& request)
    : context_(context),
      handler_(handler),
      queue_(context, std::move(connection), *this, ConnectRequest()),
      phase_(request ? Phase::kDecision : Phase::kConnectionRequest),
      command_{.id = request.value_or(ConnectRequest()).command_id},
      deadline_timer_(context.loop) {
  deadline_timer_.start(kHandshakeTimeout, [this] { handler_.remove_handshake(*this); });
}

void Handshake::handle_input() {
  if (phase_ == Phase::kConnectionRequest) {
    read_connection_request();
  }
  if (phase_ == Phase::kCommand) {
    read_command();
  }
  if (phase_ == Phase::kData) {
    read_connect_data();
  } else if (phase_ == Phase::kDecision) {
    queue_.get_stream().pause_reading();
  }
}

void Handshake::handle_close(const Error& /*reason*/) { handler_.remove_handshake(*this); }

// The response offers no digests. A host that requires them disconnects.
void Handshake::read_connection_request() {
  const std::optional<Pdu> pdu = queue_.read_header();
  if (!pdu) {
    return;
  }
  if (pdu->type != PduType::kConnectionRequest) {
    queue_.reject_pdu(*pdu);
    return;
  }
  if (const auto parameters = pdu->get_header<ConnectionParameters>();
      parameters.format_version != 0 || parameters.data_alignment != 0) {
    queue_.terminate(FatalError::kUnsupportedParameter,
                     fmt::format("format_version={} data_alignment={}, expected 0 for both",
                                 parameters.format_version, parameters.data_alignment));
    return;
  }
  queue_.send_pdu(PduType::kConnectionResponse,
                  ConnectionParameters{.transfer_limit = kMaxTransferSize});
  phase_ = Phase::kCommand;
}

void Handshake::read_command() {
  const std::optional<Pdu> pdu = queue_.read_header();
  if (!pdu) {
    return;
  }
  if (pdu->type != PduType::kCommand) {
    queue_.reject_pdu(*pdu);
    return;
  }
  command_ = pdu->get_header<Command>();
  if (!command_.is_fabrics(FabricsType::kConnect)) {
    refuse(StatusCode::kSequenceError,
           fmt::format("the first command has opcode={:#x}, expected Connect", command_.opcode));
  } else if (const StatusCode code =
                 check_data_descriptor(command_, pdu->data_length, sizeof(ConnectData));
             code != StatusCode::kSuccess || pdu->data_length == 0) {
    refuse(code != StatusCode::kSuccess ? code : StatusCode::kInvalidSglType,
           fmt::format("Connect has in-capsule data_length={}, expected {}", pdu->data_length,
                       sizeof(ConnectData)));
  } else {
    phase_ = Phase::kData;
  }
}

void Handshake::read_connect_data() {
  const std::optional<ConnectData> data =
      queue_.get_stream().read(sizeof(ConnectData)).value_or(Buffer()).take_value<ConnectData>();
  if (!data) {
    return;
  }
  phase_ = Phase::kDecision;
  const std::uint32_t record_format = command_.dword10 & 0xffffU;
  const std::uint32_t queue_size = (command_.dword11 & 0xffffU) + 1;
  const ConnectRequest request{.command_id = command_.id,
                               .queue_id = static_cast<std::uint16_t>(command_.dword10 >> 16U),
                               .queue_size = static_cast<std::uint16_t>(queue_size),
                               .keep_alive_timeout = std::chrono::milliseconds(command_.dword12),
                               .controller_id = data->controller_id,
                               .subsystem_nqn = read_nqn(data->subsystem_nqn),
                               .host_nqn = read_nqn(data->host_nqn)};
  if (record_format != 0) {
    refuse(StatusCode::kIncompatibleFormat,
           fmt::format("record_format={}, expected 0", record_format));
  } else if (queue_size < 2 || queue_size > kMaxQueueSize) {
    refuse(StatusCode::kInvalidConnectParameter,
           fmt::format("queue_size={}, expected 2 to {}", queue_size, kMaxQueueSize),
           offsetof(Command, dword11));
  } else {
    handler_.handle_connect(*this, request);
  }
}

void Handshake::refuse(StatusCode code, std::string_view cause, std::uint64_t result) {
  context_.log_warning("refused an NVMe connection: {}", cause);
  queue_.send_completion(command_.id, code, result);
  queue_.close();
}

void Handshake::refuse_subsystem(std::string_view cause) {
  refuse(StatusCode::kInvalidConnectParameter, cause,
         kParameterInData | offsetof(ConnectData, subsystem_nqn));
}

}  // namespace catena::nvme
