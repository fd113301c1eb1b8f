#include "cli/nbd_reader.h"

#include <poll.h>
#include <sys/socket.h>

#include <thread>

#include "base/assign_or_return.h"
#include "cli/qemu_img.h"

namespace catena {
namespace {

using nbd::BigEndian;

constexpr Duration kReconnectInterval = 100ms;
constexpr int kPollTimeoutMs = 100;  // Bounds the reaction to a signal.
constexpr std::size_t kMaxReplySize = 4 * kMiB;

std::string encode_number(std::uint32_t value) {
  return std::string(to_string_view(get_object_bytes(BigEndian(value))));
}

std::string encode_string(const std::string& text) { return encode_number(text.size()) + text; }

std::unexpected<Error> describe_lost_connection(int error_number) {
  return make_error(
      ErrorCode::kUnavailable, "{}",
      make_system_error("no connection to the gateway", error_number).error().message);
}

std::unexpected<Error> describe_malformed_reply() {
  return make_error(ErrorCode::kCorruption, "the gateway has sent a malformed NBD reply");
}

}  // namespace

NbdReader::NbdReader(const SocketAddress& address, std::string export_name, std::string context,
                     Duration reconnect_timeout)
    : address_(address),
      export_name_(std::move(export_name)),
      context_(std::move(context)),
      reconnect_timeout_(reconnect_timeout) {}

Status NbdReader::wait_for_socket(short events) {
  for (pollfd request{.fd = socket_.get(), .events = events}; !is_termination_requested();) {
    if (poll(&request, 1, kPollTimeoutMs) > 0) {
      return {};
    }
  }
  return make_error(ErrorCode::kIo, "the export was interrupted");
}

Status NbdReader::send_bytes(ByteSpan bytes) {
  while (!bytes.empty()) {
    CATENA_RETURN_IF_ERROR(wait_for_socket(POLLOUT));
    const ssize_t count = send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (count < 0 && errno != EAGAIN) {
      return describe_lost_connection(errno);
    }
    bytes = bytes.subspan(std::max<ssize_t>(count, 0));
  }
  return {};
}

Result<std::string> NbdReader::receive_bytes(std::size_t length) {
  if (length > kMaxReplySize) {
    return describe_malformed_reply();
  }
  std::string bytes(length, '\0');
  for (std::size_t offset = 0; offset < length;) {
    CATENA_RETURN_IF_ERROR(wait_for_socket(POLLIN));
    const ssize_t count = recv(socket_.get(), &bytes[offset], length - offset, 0);
    if (count == 0 || (count < 0 && errno != EAGAIN)) {
      return describe_lost_connection(count == 0 ? ECONNRESET : errno);
    }
    offset += std::max<ssize_t>(count, 0);
  }
  return bytes;
}

template <typename Value>
Result<Value> NbdReader::receive_value() {
  CATENA_ASSIGN_OR_RETURN(const std::string bytes, receive_bytes(sizeof(Value)));
  return Buffer::copy_from(to_bytes(bytes)).take_value<Value>().value();
}

Result<int> NbdReader::send_option(nbd::Option option, const std::string& data) {
  const nbd::OptionHeader header{.option = option,
                                 .length = static_cast<std::uint32_t>(data.size())};
  CATENA_RETURN_IF_ERROR(
      send_bytes(to_bytes(std::string(to_string_view(get_object_bytes(header))) + data)));
  for (int count = 0;; ++count) {
    CATENA_ASSIGN_OR_RETURN(const auto reply, receive_value<nbd::OptionReplyHeader>());
    CATENA_ASSIGN_OR_RETURN(const std::string text, receive_bytes(reply.length.get()));
    if (reply.type.get() == nbd::OptionReplyType::kAck) {
      return count;
    }
    if ((std::to_underlying(reply.type.get()) & nbd::kOptionErrorBit) != 0) {
      return make_error(reply.type.get() == nbd::OptionReplyType::kPolicy ? ErrorCode::kUnavailable
                                                                          : ErrorCode::kIo,
                        "{}", text);
    }
  }
}

Status NbdReader::connect() {
  Result<FileDescriptor> socket = connect_socket(address_);
  if (!socket) {
    return make_error(ErrorCode::kUnavailable, "{}", socket.error().message);
  }
  socket_ = *std::move(socket);
  set_dead_peer_timeout(socket_, reconnect_timeout_);
  CATENA_RETURN_IF_ERROR(receive_value<nbd::Greeting>());
  CATENA_RETURN_IF_ERROR(send_bytes(to_bytes(encode_number(nbd::kHandshakeFixedNewstyle))));
  CATENA_RETURN_IF_ERROR(send_option(nbd::Option::kStructuredReply, ""));
  const std::string name = encode_string(export_name_);
  CATENA_ASSIGN_OR_RETURN(
      const int context_count,
      send_option(nbd::Option::kSetMetaContext, name + encode_number(1) + encode_string(context_)));
  CATENA_RETURN_IF_ERROR(send_option(nbd::Option::kGo, name + std::string(2, '\0')));
  if (context_count != 1) {
    return make_error(ErrorCode::kNotFound, "the export {} has no context {}", export_name_,
                      context_);
  }
  is_connected_ = was_connected_ = true;
  return {};
}

Result<std::vector<std::string>> NbdReader::exchange_requests(
    std::span<const nbd::Request> requests) {
  CATENA_RETURN_IF_ERROR(is_connected_ ? Status() : connect());
  CATENA_RETURN_IF_ERROR(send_bytes(std::as_bytes(requests)));
  std::vector<std::string> payloads(requests.size());
  for (std::size_t count = 0; count < requests.size(); ++count) {
    CATENA_ASSIGN_OR_RETURN(const auto chunk, receive_value<nbd::ChunkHeader>());
    CATENA_ASSIGN_OR_RETURN(std::string payload, receive_bytes(chunk.length.get()));
    constexpr std::size_t kErrorHeaderSize = 6;
    if (chunk.magic.get() != nbd::kChunkMagic || chunk.flags.get() != nbd::kChunkDone ||
        chunk.cookie.get() >= payloads.size() || payload.size() < kErrorHeaderSize) {
      return describe_malformed_reply();
    }
    if (chunk.type.get() == nbd::ChunkType::kError) {
      return make_error(ErrorCode::kIo, "cannot read {}: {}", export_name_,
                        payload.substr(kErrorHeaderSize));
    }
    payloads[chunk.cookie.get()] = std::move(payload);
  }
  return payloads;
}

Result<std::vector<std::string>> NbdReader::run_requests(std::span<const nbd::Request> requests) {
  std::optional<std::chrono::steady_clock::time_point> deadline;
  for (;;) {
    Result<std::vector<std::string>> payloads = exchange_requests(requests);
    const auto now = std::chrono::steady_clock::now();
    deadline = deadline.value_or(now + reconnect_timeout_);
    if (!is_retryable(payloads) || !was_connected_ || now > *deadline ||
        is_termination_requested()) {
      return payloads;
    }
    is_connected_ = false;
    std::this_thread::sleep_for(kReconnectInterval);
  }
}

Result<std::vector<Interval>> NbdReader::find_ranges(Interval range, bool is_set) {
  std::vector<Interval> ranges;
  while (range.begin < range.end) {
    const nbd::Request request{.command = nbd::Command::kBlockStatus,
                               .offset = range.begin,
                               .length = static_cast<std::uint32_t>(range.end - range.begin)};
    CATENA_ASSIGN_OR_RETURN(const std::vector<std::string> payloads, run_requests({&request, 1}));
    Buffer payload = Buffer::copy_from(to_bytes(payloads.front()));
    payload.take_prefix(sizeof(std::uint32_t));  // The id of the context.
    while (const auto extent = payload.take_value<nbd::Extent>()) {
      const std::uint64_t end = std::min(range.begin + extent->length.get(), range.end);
      if (((extent->flags.get() & 1U) != 0) == is_set && range.begin < end) {
        ranges.push_back({range.begin, end});
      }
      range.begin = end;
    }
    if (range.begin == request.offset.get()) {
      return describe_malformed_reply();
    }
  }
  return ranges;
}

Result<std::vector<std::string>> NbdReader::read_ranges(std::span<const Interval> ranges) {
  std::vector<nbd::Request> requests;
  for (const Interval range : ranges) {
    requests.push_back({.flags = nbd::kCommandDontFragment,
                        .command = nbd::Command::kRead,
                        .cookie = requests.size(),
                        .offset = range.begin,
                        .length = static_cast<std::uint32_t>(range.end - range.begin)});
  }
  CATENA_ASSIGN_OR_RETURN(std::vector<std::string> payloads, run_requests(requests));
  for (std::size_t index = 0; index < ranges.size(); ++index) {
    if (payloads[index].size() != sizeof(std::uint64_t) + requests[index].length.get()) {
      return describe_malformed_reply();
    }
    payloads[index].erase(0, sizeof(std::uint64_t));  // The offset.
  }
  return payloads;
}

}  // namespace catena
