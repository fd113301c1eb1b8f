#include "bench/nbd_client.h"

#include <absl/strings/escaping.h>

#include <array>

#include "base/assign_or_return.h"

namespace catena::bench {
namespace {

constexpr std::size_t kMaxOptionReplySize = 2 * nbd::kMaxStringSize;
constexpr Duration kDeadServerTimeout = 30s;
// Indexed by AccessKind.
constexpr std::array kCommands = {nbd::Command::kRead, nbd::Command::kWrite, nbd::Command::kTrim};

template <typename Value>
void write_value(Stream& stream, const Value& value) {
  stream.write_copy(get_object_bytes(value));
}

Status check_error_number(nbd::ErrorNumber error) {
  if (error == nbd::ErrorNumber::kNone) {
    return {};
  }
  return make_error(error == nbd::ErrorNumber::kNoSpace ? ErrorCode::kNoSpace : ErrorCode::kIo,
                    "NBD error {}", std::to_underlying(error));
}

}  // namespace

NbdClient::NbdClient(UringLoop& loop, const SocketAddress& address, std::string export_name,
                     BlockClientHandler& handler)
    : loop_(loop), address_(address), export_name_(std::move(export_name)), handler_(handler) {}

Status NbdClient::connect() {
  CATENA_ASSIGN_OR_RETURN(FileDescriptor socket, connect_socket(address_));
  set_dead_peer_timeout(socket, kDeadServerTimeout);
  stream_ = std::make_unique<Stream>(loop_, std::move(socket), static_cast<StreamHandler&>(*this));
  state_ = State::kGreeting;
  option_reply_.reset();
  reply_.reset();
  return {};
}

void NbdClient::send_request(std::uint64_t cookie, const Access& access, const Buffer& payload) {
  nbd::Request request{.command = kCommands[std::to_underlying(access.kind)],
                       .cookie = cookie,
                       .offset = access.offset,
                       .length = access.length};
  if (access.kind != AccessKind::kRead && (export_.flags.get() & nbd::kExportSendFua) != 0) {
    request.flags = nbd::kCommandFua;
  }
  write_value(*stream_, request);
  stream_->write(payload);
}

// The server closes the connection once it has released the export.
void NbdClient::disconnect() {
  write_value(*stream_, nbd::Request{.command = nbd::Command::kDisconnect});
  state_ = State::kDisconnecting;
}

void NbdClient::handle_input() {
  Result<bool> has_progressed = true;
  while (has_progressed.value_or(false)) {
    has_progressed = read_message();
  }
  if (!has_progressed) {
    handle_close(has_progressed.error());
  }
}

void NbdClient::handle_close(const Error& reason) {
  stream_.reset();
  handler_.handle_disconnected(
      {reason.code, fmt::format("{}: {}", address_.to_string(), reason.message)});
}

Result<bool> NbdClient::read_message() {
  if (state_ == State::kGreeting) {
    return read_greeting();
  }
  return state_ == State::kOptionReplies ? read_option_reply() : read_reply();
}

template <typename Header>
bool NbdClient::read_header(std::optional<Header>& header) {
  if (!header) {
    header = stream_->read(sizeof(Header)).value_or(Buffer()).take_value<Header>();
  }
  return header.has_value();
}

Result<bool> NbdClient::read_greeting() {
  std::optional<nbd::Greeting> greeting;
  if (!read_header(greeting)) {
    return false;
  }
  if (greeting->magic.get() != nbd::kGreetingMagic ||
      greeting->option_magic.get() != nbd::kOptionMagic) {
    return make_error(ErrorCode::kCorruption, "not a newstyle NBD server: magic={:#x}",
                      greeting->magic.get());
  }
  const nbd::BigEndian<std::uint32_t> name_size = export_name_.size();
  const nbd::BigEndian<std::uint16_t> info_request_count = 0;
  write_value(*stream_, nbd::BigEndian<std::uint32_t>(nbd::kHandshakeFixedNewstyle));
  write_value(*stream_, nbd::OptionHeader{.option = nbd::Option::kGo,
                                          .length = sizeof(name_size) + export_name_.size() +
                                                    sizeof(info_request_count)});
  write_value(*stream_, name_size);
  stream_->write_copy(to_bytes(export_name_));
  write_value(*stream_, info_request_count);
  state_ = State::kOptionReplies;
  return true;
}

Result<bool> NbdClient::read_option_reply() {
  if (!read_header(option_reply_)) {
    return false;
  }
  const nbd::OptionReplyHeader header = *option_reply_;
  if (header.magic.get() != nbd::kOptionReplyMagic || header.length.get() > kMaxOptionReplySize) {
    return make_error(ErrorCode::kCorruption, "invalid option reply: magic={:#x} length={}",
                      header.magic.get(), header.length.get());
  }
  std::optional<Buffer> body = stream_->read(header.length.get());
  if (!body) {
    return false;
  }
  option_reply_.reset();
  const std::uint32_t type = std::to_underlying(header.type.get());
  if ((type & nbd::kOptionErrorBit) != 0) {
    return make_error(ErrorCode::kNotFound, "refused with option error {}: {}",
                      type & ~nbd::kOptionErrorBit,
                      absl::CEscape(std::string(to_string_view(body->get_bytes()))));
  }
  if (header.type.get() == nbd::OptionReplyType::kAck) {
    state_ = State::kTransmission;
    handler_.handle_connected(export_.size.get());
  } else if (const auto info = body->take_value<nbd::ExportInfo>();
             info && info->type.get() == nbd::InfoType::kExport) {
    export_ = info->description;
  }
  return true;
}

Result<bool> NbdClient::read_reply() {
  if (!read_header(reply_)) {
    return false;
  }
  const nbd::SimpleReply reply = *reply_;
  const std::optional<std::size_t> size = handler_.get_reply_size(reply.cookie.get());
  if (reply.magic.get() != nbd::kSimpleReplyMagic || !size) {
    return make_error(ErrorCode::kCorruption, "invalid reply: magic={:#x} cookie={}",
                      reply.magic.get(), reply.cookie.get());
  }
  const std::optional<Buffer> data =
      stream_->read(reply.error.get() == nbd::ErrorNumber::kNone ? *size : 0);
  if (!data) {
    return false;
  }
  reply_.reset();
  handler_.handle_reply(reply.cookie.get(), check_error_number(reply.error.get()), *data);
  return true;
}

}  // namespace catena::bench
