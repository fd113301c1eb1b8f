#include "nbd/connection.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include "base/probe.h"

namespace catena::nbd {
namespace {

constexpr std::size_t kMaxRequestCount = 512;
constexpr std::size_t kMaxBufferedBytes = 8 * kMiB;

// More than the send and receive buffers of a TCP connection hold with Linux's default limits.
constexpr std::uint64_t kMaxBacklogBytes = 16 * kMiB;
// After backpressure, the client's send buffer needs a round trip to refill an empty socket.
constexpr Duration kRefillDelay = 200ms;
constexpr Duration kPredecessorCheckInterval = 10ms;

bool is_modifying(Command command) {
  return command == Command::kWrite || command == Command::kTrim ||
         command == Command::kWriteZeroes;
}

bool has_payload(Command command) {
  return command == Command::kRead || command == Command::kWrite;
}

unsigned get_permitted_flags(Command command) {
  switch (command) {
    case Command::kRead:
      return kCommandFua | kCommandDontFragment;
    case Command::kWriteZeroes:
      return kCommandFua | kCommandNoHole | kCommandFastZero;
    case Command::kBlockStatus:
      return kCommandFua | kCommandRequestOne;
    default:
      return kCommandFua;
  }
}

struct Failure {
  ErrorNumber error;
  std::string_view cause;
};

Failure describe_failure(IoStatus status, Command command) {
  const bool is_write = command == Command::kWrite || command == Command::kWriteZeroes;
  switch (status) {
    case IoStatus::kOutOfRange:
      return {is_write ? ErrorNumber::kNoSpace : ErrorNumber::kInvalid,
              "the range ends beyond the volume"};
    case IoStatus::kReadOnly:
      return {ErrorNumber::kPermission, "the volume is read-only"};
    case IoStatus::kFenced:
      return {ErrorNumber::kPermission,
              "another gateway has taken the volume over; see `catena volume attach`"};
    case IoStatus::kNoSpace:
      return {ErrorNumber::kNoSpace, "a storage server of the volume is full"};
    case IoStatus::kDamaged:
      return {ErrorNumber::kIo, "every copy of a block is damaged"};
    case IoStatus::kDeleted:
      return {ErrorNumber::kIo, "the volume is deleted"};
    default:
      return {ErrorNumber::kInvalid, "the range is empty or not aligned to 512 bytes"};
  }
}

}  // namespace

Connection::Connection(UringLoop& loop, DetachedStream stream, ClientState state,
                       proto::VolumeSpec volume, ServerStatistics& statistics, Handler& handler)
    : loop_(loop),
      statistics_(statistics),
      handler_(handler),
      state_(std::move(state)),
      volume_(std::move(volume)),
      stream_(loop, std::move(stream), *this),
      writer_(stream_, state_.has_structured_replies),
      predecessor_timer_(loop) {
  stream_.pause_reading();
}

void Connection::start(std::unique_ptr<Attachment> attachment) {
  has_started_ = true;
  attachment_ = std::move(attachment);
  if (attachment_ == nullptr) {
    close_stream();
    return;
  }
  attachment_->set_spec_callback([this] { handle_spec_changed(); });
  handle_spec_changed();
  is_paused_ = false;
  stream_.resume_reading();
}

bool Connection::is_disconnecting() const {
  if (phase_ != Phase::kServing) {
    return phase_ != Phase::kClosingStream;
  }
  return poll_socket(POLLRDHUP);
}

bool Connection::poll_socket(short events) const {
  pollfd request{.fd = stream_.get_socket().get(), .events = events};
  return ::poll(&request, 1, 0) > 0;
}

void Connection::mark_backlog() {
  backlog_end_ = received_bytes_ + kMaxBacklogBytes;
  has_marked_backlog();
}

bool Connection::has_marked_backlog() {
  const bool has_unread_input =
      is_paused_ || loop_.get_time() < resume_time_ + kRefillDelay || poll_socket(POLLIN);
  if (!has_unread_input || phase_ == Phase::kClosingStream) {
    backlog_end_ = 0;
  }
  return received_bytes_ < backlog_end_;
}

void Connection::handle_spec_changed() {
  if (phase_ == Phase::kServing &&
      attachment_->get_spec().reconnect_sequence() > volume_.reconnect_sequence()) {
    disconnect_for_reconnect();
  }
}

bool Connection::has_capacity() const {
  return phase_ == Phase::kServing && attachment_ != nullptr && !predecessor_timer_.is_running() &&
         request_count_ < kMaxRequestCount &&
         payload_bytes_ + stream_.get_queued_bytes() < kMaxBufferedBytes;
}

void Connection::handle_input() {
  while (has_capacity()) {
    if (!read_request()) {
      return;
    }
  }
  is_paused_ = true;
  stream_.pause_reading();
}

void Connection::handle_output_sent() { resume_if_possible(); }

void Connection::resume_if_possible() {
  if (is_paused_ && has_capacity()) {
    is_paused_ = false;
    resume_time_ = loop_.get_time();
    stream_.resume_reading();
  }
}

void Connection::handle_close(const Error& /*reason*/) {
  is_stream_closed_ = true;
  if (phase_ != Phase::kClosingAttachment) {
    handler_.remove_connection(this);
  }
}

bool Connection::read_request() {
  if (!pending_request_) {
    auto input = stream_.read(sizeof(Request));
    if (!input) {
      return false;
    }
    pending_request_ = input->take_value<Request>();
  }
  const Request request = pending_request_.value();
  const Command command = request.command.get();
  if (request.magic.get() != kRequestMagic) {
    count_probe("nbd.invalid_request_magic");
    close_stream();
    return true;
  }
  if (is_modifying(command) && !check_predecessors()) {
    return true;
  }
  const std::size_t payload_length = command == Command::kWrite ? request.length.get() : 0;
  std::optional<Buffer> payload = read_write_payload(payload_length);
  if (!payload) {
    return false;
  }
  pending_request_.reset();
  received_bytes_ += sizeof(Request) + payload_length;
  if (command == Command::kDisconnect) {
    disconnect_cleanly();
  } else {
    execute_request(request, *std::move(payload));
  }
  return true;
}

bool Connection::check_predecessors() {
  may_write_ = may_write_ || !handler_.has_backlogged_predecessor(*this);
  if (!may_write_) {
    count_probe("nbd.wait_for_backlog");
    predecessor_timer_.start(kPredecessorCheckInterval, [this] {
      resume_if_possible();
      handle_input();  // The stream reports nothing if pending_request_ was its last input.
    });
  }
  return may_write_;
}

std::optional<Buffer> Connection::read_write_payload(std::size_t length) {
  if (length <= kMaxPayloadSize) {
    return length == 0 ? Buffer() : stream_.read(length);
  }
  discarded_byte_count_ += stream_.discard_input(length - discarded_byte_count_);
  if (discarded_byte_count_ < length) {
    return std::nullopt;
  }
  discarded_byte_count_ = 0;
  return Buffer();
}

bool Connection::validate_request(const Request& request) {
  const Command command = request.command.get();
  std::string message;
  if (command > Command::kBlockStatus) {
    message = fmt::format("command={} is unknown", std::to_underlying(command));
  } else if ((request.flags.get() & ~get_permitted_flags(command)) != 0) {
    message = fmt::format("flags={:#x} are not valid for the command", request.flags.get());
  } else if (has_payload(command) && request.length.get() > kMaxPayloadSize) {
    message = fmt::format("the limit is length={}", kMaxPayloadSize);
  } else if (command == Command::kBlockStatus && state_.allocation_export != volume_.name()) {
    message = fmt::format("the meta context {} was not negotiated", kAllocationContext);
  } else {
    return true;
  }
  send_error(request, ErrorNumber::kInvalid, message);
  return false;
}

void Connection::execute_request(const Request& request, Buffer payload) {
  if (!validate_request(request)) {
    return;
  }
  const std::uint64_t offset = request.offset.get();
  const std::uint64_t length = request.length.get();
  const std::uint64_t volume_size = attachment_->get_spec().size_bytes();
  switch (request.command.get()) {
    case Command::kRead:
      attachment_->read(offset, length, make_completion(request));
      break;
    case Command::kWrite:
      attachment_->write(offset, std::move(payload), make_completion(request));
      break;
    case Command::kTrim:
      attachment_->zero(offset, length, make_completion(request));
      break;
    case Command::kWriteZeroes:
      execute_write_zeroes(request);
      break;
    case Command::kBlockStatus:
      attachment_->query_allocation(offset, length,
                                    (request.flags.get() & kCommandRequestOne) != 0 ? 1 : 0,
                                    make_completion(request));
      break;
    case Command::kCache:
      if (offset > volume_size || length > volume_size - offset) {
        const Failure failure = describe_failure(IoStatus::kOutOfRange, Command::kCache);
        send_error(request, failure.error, failure.cause);
        break;
      }
      [[fallthrough]];
    default:
      // A flush has nothing to do, because every acknowledged write is already durable.
      writer_.send_success(request, {});
  }
}

void Connection::execute_write_zeroes(const Request& request) {
  const unsigned flags = request.flags.get();
  if ((flags & kCommandNoHole) == 0) {
    attachment_->zero(request.offset.get(), request.length.get(), make_completion(request));
  } else if ((flags & kCommandFastZero) == 0) {
    attachment_->write_zeroes(request.offset.get(), request.length.get(), make_completion(request));
  } else {
    send_error(request, ErrorNumber::kNotSupported, "allocating zeroes is no faster than a write");
  }
}

Attachment::Completion Connection::make_completion(const Request& request) {
  ++request_count_;
  payload_bytes_ += has_payload(request.command.get()) ? request.length.get() : 0;
  return [this, request, start_time = loop_.get_time()](const IoResult& result) {
    finish_request(request, start_time, result);
  };
}

void Connection::finish_request(const Request& request, TimePoint start_time,
                                const IoResult& result) {
  const Command command = request.command.get();
  --request_count_;
  payload_bytes_ -= has_payload(command) ? request.length.get() : 0;
  if (result.status == IoStatus::kOk) {
    statistics_.commands[std::to_underlying(command)].add_request(request.length.get(),
                                                                  loop_.get_time() - start_time);
    writer_.send_success(request, result);
  } else {
    const Failure failure = describe_failure(result.status, command);
    send_error(request, failure.error, failure.cause);
    if (!std::exchange(has_logged_failure_, true)) {
      spdlog::warn("first failed request of a connection to volume {}: offset={} length={}: {}",
                   volume_.name(), request.offset.get(), request.length.get(), failure.cause);
    }
  }
  if (phase_ == Phase::kDraining && request_count_ == 0) {
    close_stream();
  }
  resume_if_possible();
}

void Connection::send_error(const Request& request, ErrorNumber error, std::string_view message) {
  ++statistics_.error_counts[error];
  writer_.send_error(
      request, error,
      fmt::format("offset={} length={}: {}", request.offset.get(), request.length.get(), message));
}

void Connection::disconnect_cleanly() {
  phase_ = Phase::kClosingAttachment;
  attachment_->close([this] {
    if (is_stream_closed_) {
      handler_.remove_connection(this);
    } else {
      close_stream();
    }
  });
}

void Connection::disconnect_for_reconnect() {
  phase_ = Phase::kDraining;
  if (request_count_ == 0) {
    close_stream();
  }
}

void Connection::close_stream() {
  phase_ = Phase::kClosingStream;
  attachment_.reset();
  stream_.close_after_flush();
  handler_.start_waiting_connections(volume_.id());
}

}  // namespace catena::nbd
