#include "nbd/connection.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>

#include "base/probe.h"
#include "front_end/io_failure.h"
#include "io/socket.h"
#include "io/socket_diagnostics.h"

namespace catena::nbd {
namespace {

constexpr std::size_t kMaxRequestCount = 512;
constexpr std::size_t kMaxBufferedBytes = 8 * kMiB;
// A storage server reports at most 16,384 intervals, which are then encoded as extents.
constexpr std::size_t kMaxBlockStatusBytes = 512 * kKiB;

// How long a client that has left, and whose requests have stalled, delays the start of another.
constexpr Duration kPredecessorTimeout = 10s;
constexpr std::size_t kMaxReadAheadBytes = 64 * kKiB;
// Of replies that were held, and so have no reserved memory.
constexpr std::size_t kMaxUnreservedReplyBytes = 64 * kKiB;

bool is_modifying(Command command) {
  return command == Command::kWrite || command == Command::kTrim ||
         command == Command::kWriteZeroes;
}

bool has_payload(Command command) {
  return command == Command::kRead || command == Command::kWrite;
}

std::size_t get_write_length(const Request& request) {
  return request.command.get() == Command::kWrite ? request.length.get() : 0;
}

std::size_t get_payload_memory(const Request& request) {
  const std::size_t length = request.length.get();
  if (request.command.get() == Command::kBlockStatus) {
    return (request.flags.get() & kCommandRequestOne) != 0
               ? 0
               : std::min(count_blocks(length) * sizeof(Interval), kMaxBlockStatusBytes);
  }
  return has_payload(request.command.get()) && length <= kMaxPayloadSize ? length : 0;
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

// Requires a command that reaches the volume.
GuestCommand get_guest_command(Command command) {
  switch (command) {
    case Command::kRead:
      return GuestCommand::kRead;
    case Command::kWrite:
      return GuestCommand::kWrite;
    case Command::kTrim:
      return GuestCommand::kTrim;
    case Command::kWriteZeroes:
      return GuestCommand::kWriteZeroes;
    default:
      return GuestCommand::kBlockStatus;
  }
}

}  // namespace

Connection::Connection(UringLoop& loop, DetachedStream stream, ClientState state,
                       proto::VolumeSpec volume, MemoryBudget& memory_budget,
                       FrontEndStatistics& statistics, Handler& handler)
    : loop_(loop),
      statistics_(statistics),
      handler_(handler),
      state_(std::move(state)),
      volume_(std::move(volume)),
      stream_(loop, std::move(stream), *this),
      writer_(stream_, state_.has_structured_replies, state_.contexts),
      backlog_(
          std::make_shared<Backlog>(loop, stream_, [this] { return may_have_unread_write(); })),
      predecessor_timer_(loop),
      reply_timer_(loop),
      memory_account_(memory_budget, volume_.id(), volume_.tenant(), *this) {
  // The output ends the negotiation. After that, QEMU would reconnect to a restarted gateway, which
  // must not take it for a new client.
  stream_.hold_output();
  stream_.report_hangup();
  stream_.pause_reading();
}

void Connection::attach(std::unique_ptr<Attachment> attachment) {
  was_attached_ = true;
  attachment_ = std::move(attachment);
  if (attachment_ == nullptr) {
    close_stream();
    return;
  }
  attachment_->wait_until_open([this] { stream_.release_output(); });
  attachment_->set_hangup_check([this] { return has_client_closed_socket(); });
  attachment_->set_spec_callback([this] { handle_spec_changed(); });
  handle_spec_changed();
}

void Connection::start() {
  if (std::exchange(has_started_, true) || phase_ != Phase::kServing) {
    return;
  }
  is_paused_ = false;
  stream_.resume_reading();
  if (backlog_ != nullptr) {
    backlog_->handle_input_processed(stream_.get_input_size() == 0);
  }
}

bool Connection::is_disconnecting() const {
  if (phase_ != Phase::kServing) {
    return phase_ != Phase::kClosingStream;
  }
  return has_client_closed_socket();
}

// The FIN of a TCP client waits behind its unread requests.
bool Connection::has_client_closed_socket() const {
  if (poll_socket(POLLRDHUP)) {
    return true;
  }
  if (backlog_ == nullptr || !backlog_->may_have_requests()) {
    return false;
  }
  const auto peer = query_peer_socket(stream_.get_socket()).value_or(std::nullopt);
  return peer && peer->inode == 0;
}

bool Connection::poll_socket(short events) const {
  pollfd request{.fd = stream_.get_socket().get(), .events = events};
  return ::poll(&request, 1, 0) > 0;
}

bool Connection::may_pass_session_to(const Connection& later) {
  return is_same_client(state_.identity, later.state_.identity) && must_precede(later);
}

bool Connection::must_precede(const Connection& later) {
  if (phase_ == Phase::kServing && is_paused_ && stream_.is_send_blocked()) {
    return false;  // Only its client can end that.
  }
  if (is_same_client(state_.identity, later.state_.identity)) {
    return is_disconnecting();
  }
  // A draining client returns, and its held write may wait for `later`.
  return phase_ != Phase::kDraining &&
         loop_.get_time() - std::max(completion_time_, later.state_.start_time) <
             kPredecessorTimeout &&
         is_disconnecting() && may_still_write();
}

bool Connection::may_still_write() {
  if (may_write_ || backlog_ == nullptr || !backlog_->may_have_requests()) {
    return may_write_;
  }
  return !stream_.is_paused() || may_have_unread_write() ||
         stream_.get_input_size() >= kMaxReadAheadBytes;
}

bool Connection::check_stalled() {
  const bool is_waiting_for_client = (pending_memory_ && !is_paused_) || !reply_memory_.is_empty();
  return stall_detector_.check_stalled(
      received_bytes_ + stream_.get_input_size() + reply_memory_.get_sent_bytes(),
      is_waiting_for_client && memory_account_.is_blocking_others());
}

void Connection::handle_spec_changed() {
  if (phase_ == Phase::kServing && !split_request_ &&
      attachment_->get_spec().reconnect_sequence() > volume_.reconnect_sequence()) {
    disconnect_for_reconnect();
  }
}

bool Connection::has_capacity() const {
  return phase_ == Phase::kServing && has_started_ && attachment_ != nullptr &&
         !predecessor_timer_.is_running() && !is_waiting_for_memory_ &&
         !(split_request_ && request_count_ > 0) &&
         (pending_request_ || (request_count_ < kMaxRequestCount &&
                               reply_memory_.get_unreserved_bytes() < kMaxUnreservedReplyBytes &&
                               memory_account_.get_reserved_bytes() < kMaxBufferedBytes));
}

void Connection::handle_input() {
  const std::uint64_t parsed_position = backlog_ != nullptr ? backlog_->get_parsed_position() : 0;
  bool needs_input = false;
  while (!needs_input && has_capacity()) {
    needs_input = !read_request();
  }
  if (!needs_input) {
    is_paused_ = true;
    stream_.pause_reading();
  }
  if (backlog_ != nullptr) {
    backlog_->handle_input_processed(needs_input ||
                                     (!pending_request_ && stream_.get_input_size() == 0));
    if (backlog_->get_parsed_position() != parsed_position) {
      wake_waiting_siblings();
    }
    start_arrival_timer();
  }
}

void Connection::handle_output_sent() {
  if (backlog_ != nullptr) {
    backlog_->handle_output_sent();
  }
  reply_memory_.release_sent_replies();
  if (is_waiting_for_memory_ && (split_request_ || reserve_memory())) {
    handle_memory_granted();
  } else {
    resume_if_possible();
  }
}

void Connection::handle_memory_granted() {
  is_waiting_for_memory_ = false;
  resume_if_possible();
  handle_input();  // The stream reports nothing if pending_request_ was its last input.
}

bool Connection::prepare_queued_request() {
  const Request& request = pending_request_.value();
  const Access access = is_modifying(request.command.get()) ? Access::kWrite : Access::kRead;
  return phase_ == Phase::kServing &&
         attachment_->prepare_transfer(access, get_payload_memory(request),
                                       [this] { handle_output_sent(); });
}

void Connection::resume_if_possible() {
  if (is_paused_ && has_capacity()) {
    is_paused_ = false;
    resume_time_ = loop_.get_time();
    stream_.resume_reading();
  }
}

// The requests before NBD_CMD_DISC must run. The unread writes of a killed client must not run long
// after its successor has started.
bool Connection::handle_hangup(ByteSpan input) {
  return phase_ == Phase::kServing && find_unread_request(input, [](Command command) {
           return command == Command::kDisconnect;
         });
}

std::optional<Request> Connection::find_unread_request(ByteSpan input,
                                                       bool (*predicate)(Command)) const {
  std::optional<Request> request = pending_request_;
  std::size_t consumed_bytes =
      split_request_ ? split_request_->started_bytes : discarded_byte_count_;
  while (request || input.size() >= sizeof(Request)) {
    if (!request) {
      std::memcpy(static_cast<void*>(&request.emplace()), input.data(), sizeof(Request));
      input = input.subspan(sizeof(Request));
    }
    if (request->magic.get() != kRequestMagic) {
      break;
    }
    if (predicate(request->command.get())) {
      return request;
    }
    std::size_t length = get_write_length(*request);
    length -= std::min(length, std::exchange(consumed_bytes, 0));
    input = input.subspan(std::min(length, input.size()));
    request.reset();
  }
  return std::nullopt;
}

bool Connection::may_have_unread_write() {
  return find_unread_request({}, is_modifying) ||
         find_unread_request(stream_.peek_input(kMaxReadAheadBytes).get_bytes(), is_modifying);
}

void Connection::handle_close(const Error& /*reason*/) {
  if (phase_ == Phase::kServing && attachment_ != nullptr) {
    attachment_->mark_socket_closed();
  }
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
    is_write_ordered_ = false;
  }
  limit_block_status();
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
  if (split_request_ || !reserve_memory()) {
    return !(split_request_ || must_split_request()) || start_request_part();
  }
  const std::size_t payload_length = get_write_length(request);
  std::optional<Buffer> payload = read_write_payload(payload_length);
  if (!payload) {
    return false;
  }
  if (is_modifying(command) && !check_write_order(request)) {
    return true;
  }
  pending_request_.reset();
  received_bytes_ += sizeof(Request) + payload_length;
  transferred_bytes_ += std::max<std::uint64_t>(get_payload_memory(request), kBlockSize);
  const std::size_t queued_bytes = stream_.get_queued_bytes();
  if (command == Command::kDisconnect) {
    pending_memory_.reset();
    disconnect_cleanly();
  } else {
    execute_request(request, *std::move(payload));
  }
  if (pending_memory_) {  // The request was answered at once.
    reply_memory_.hold_memory(take_pending_memory(), queued_bytes);
  }
  return true;
}

bool Connection::reserve_memory() {
  if (pending_memory_) {
    return true;
  }
  const Request& request = pending_request_.value();
  std::size_t byte_count = kRequestOverheadBytes + get_payload_memory(request);
  if (request.command.get() == Command::kWrite) {
    byte_count += get_pinned_input_bytes(received_bytes_ - last_write_end_);
  }
  if (auto memory = memory_account_.reserve(byte_count)) {
    pending_memory_.emplace(*std::move(memory));
  }
  is_waiting_for_memory_ = !pending_memory_;
  return !is_waiting_for_memory_;
}

MemoryBudget::Reservation Connection::take_pending_memory() {
  MemoryBudget::Reservation memory = std::move(pending_memory_.value());
  pending_memory_.reset();
  return memory;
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

std::string Connection::describe_request_error(const Request& request) const {
  const Command command = request.command.get();
  std::string message;
  if (command > Command::kBlockStatus) {
    message = fmt::format("command={} is unknown", std::to_underlying(command));
  } else if ((request.flags.get() & ~get_permitted_flags(command)) != 0) {
    message = fmt::format("flags={:#x} are not valid for the command", request.flags.get());
  } else if (has_payload(command) && request.length.get() > kMaxPayloadSize) {
    message = fmt::format("the limit is length={}", kMaxPayloadSize);
  } else if (command == Command::kBlockStatus && state_.contexts.is_empty()) {
    message = fmt::format("the meta context {} was not negotiated", kAllocationContext);
  }
  return message;
}

void Connection::execute_request(const Request& request, Buffer payload) {
  if (const std::string message = describe_request_error(request); !message.empty()) {
    send_error(request, ErrorNumber::kInvalid, message);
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
      last_write_end_ = received_bytes_;
      attachment_->write(offset, std::move(payload), make_completion(request));
      break;
    case Command::kTrim:
      attachment_->zero(offset, length, make_completion(request));
      break;
    case Command::kWriteZeroes:
      execute_write_zeroes(request);
      break;
    case Command::kBlockStatus:
      query_block_status(*attachment_, state_.contexts, request, make_completion(request));
      break;
    case Command::kCache:
      if (offset > volume_size || length > volume_size - offset) {
        send_error(request, ErrorNumber::kInvalid,
                   describe_failure({.status = IoStatus::kOutOfRange}, Access::kRead).cause);
        break;
      }
      [[fallthrough]];
    default:
      if (request.command.get() == Command::kFlush && attachment_->needs_flush_confirmation()) {
        attachment_->confirm_flush(make_completion(request));
      } else if (const IoStatus status = attachment_->get_flush_status(); status != IoStatus::kOk) {
        const IoFailure failure = describe_failure({.status = status}, Access::kWrite);
        send_error(request, static_cast<ErrorNumber>(failure.error_number), failure.cause);
      } else {
        writer_.send_success(request, {});
      }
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
  return [this, request, start_time = loop_.get_time(),
          memory = take_pending_memory()](const IoResult& result) mutable {
    finish_request(request, start_time, result, std::move(memory));
  };
}

void Connection::finish_request(const Request& request, TimePoint start_time,
                                const IoResult& result, MemoryBudget::Reservation memory,
                                std::size_t sent_bytes) {
  const Command command = request.command.get();
  --request_count_;
  completion_time_ = loop_.get_time();
  const std::size_t queued_bytes = stream_.get_queued_bytes();
  if (result.status == IoStatus::kOk) {
    if (command != Command::kFlush) {
      statistics_.get_command(get_guest_command(command))
          .add_request(request.length.get(), loop_.get_time() - start_time);
    }
    if (is_modifying(command)) {
      held_replies_.push_back(request);
      release_write_replies();
    } else {
      writer_.send_success(request, result, sent_bytes);
    }
  } else {
    // A trim beyond the end fails as a read does.
    const bool is_write = command == Command::kWrite || command == Command::kWriteZeroes;
    const IoFailure failure = describe_failure(result, is_write ? Access::kWrite : Access::kRead);
    send_error(request, static_cast<ErrorNumber>(failure.error_number), failure.cause);
    if (!std::exchange(has_logged_failure_, true) && handler_.has_log_budget()) {
      spdlog::warn("first failed request of a connection to volume {}: offset={} length={}: {}",
                   volume_.name(), request.offset.get(), request.length.get(), failure.cause);
    }
  }
  reply_memory_.hold_memory(std::move(memory), queued_bytes);
  if (phase_ == Phase::kDraining && request_count_ == 0) {
    close_stream();
  }
  resume_if_possible();
}

void Connection::send_error(const Request& request, ErrorNumber error, std::string_view message) {
  ++statistics_.error_counts[static_cast<int>(error)];
  writer_.send_error(
      request, error,
      fmt::format("offset={} length={}: {}", request.offset.get(), request.length.get(), message));
}

void Connection::disconnect_cleanly() {
  phase_ = Phase::kClosingAttachment;
  backlog_.reset();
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
  backlog_.reset();
  if (request_count_ == 0) {
    close_stream();
  }
}

void Connection::close_stream() {
  phase_ = Phase::kClosingStream;
  backlog_.reset();
  if (!has_incomplete_reply()) {
    send_held_replies(held_replies_.size());
  }
  attachment_.reset();
  stream_.close_after_flush();
  handler_.start_waiting_connections(volume_.id());
}

}  // namespace catena::nbd
