#include "io/stream.h"

#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>

#include "base/block.h"
#include "io/socket.h"

namespace catena {
namespace {

// Less than this is copied out of the receive buffer, so that a slice never pins more than a few
// times the bytes that arrived with it. An awaited range of this size is received in place.
constexpr std::size_t kLargeInputSize = 64 * kKiB;
constexpr std::size_t kReadAheadSize = 256;
// Below this size, a copy is cheaper than another segment.
constexpr std::size_t kMaxCopiedOutputSize = 256;
constexpr std::uint32_t kInputEvents = EPOLLIN | EPOLLRDHUP;
constexpr std::size_t kMaxSendSegmentCount = 512;
constexpr Duration kLingerTimeout = 2s;

// All streams of a thread share one buffer, so an idle connection holds none.
const Buffer& get_receive_buffer() {
  thread_local Buffer buffer;
  if (!buffer.is_unique()) {
    buffer = Buffer::allocate(Stream::kReceiveSize);
  }
  return buffer;
}

}  // namespace

Stream::Stream(UringLoop& loop, FileDescriptor socket, StreamHandler& handler)
    : Stream(loop, DetachedStream{.socket = std::move(socket)}, handler) {}

Stream::Stream(UringLoop& loop, DetachedStream connection, StreamHandler& handler)
    : loop_(loop), handler_(handler), connection_(std::move(connection)) {
  loop.get_poller().add(connection_.socket.get(), kInputEvents, poll_callback_);
  if (!connection_.input.empty()) {
    has_unreported_input_ = true;
    schedule_receive();
  }
  if (get_queued_bytes() > 0) {
    schedule_flush();
  }
}

Stream::~Stream() { stop_events(); }

std::optional<Buffer> Stream::read(std::size_t length) {
  if (connection_.input.size() < length) {
    if (length != std::exchange(awaited_length_, length)) {
      large_buffer_ = {};
    }
    return std::nullopt;
  }
  awaited_length_ = 0;
  large_buffer_ = {};
  return connection_.input.take(length);
}

Buffer Stream::peek_input(std::size_t limit) {
  ByteQueue& input = connection_.input;
  if (*is_open_ && is_readable_ && !input_end_ && input.size() < limit) {
    const std::size_t receive_size = std::exchange(receive_size_, limit - input.size());
    read_socket();
    receive_size_ = receive_size;
  }
  Buffer bytes = *read(input.size());
  input.append(bytes);
  return bytes;
}

std::size_t Stream::discard_input(std::size_t length) {
  length = std::min(length, connection_.input.size());
  awaited_length_ = 0;
  large_buffer_ = {};
  connection_.input.discard(length);
  return length;
}

void Stream::pause_reading() {
  is_paused_ = true;
  if (hangup_) {
    schedule_receive();
  }
}

void Stream::resume_reading() {
  if (is_paused_ && !is_closing_) {
    is_paused_ = false;
    has_unreported_input_ = !connection_.input.empty();
    schedule_receive();
  }
}

void Stream::write(const Buffer& buffer) {
  if (buffer.size() <= kMaxCopiedOutputSize) {
    write_copy(buffer.get_bytes());
  } else if (*is_open_ && !drops_output_) {
    get_write_queue().append(buffer);
    schedule_flush();
  }
}

void Stream::write_copy(ByteSpan bytes) {
  if (*is_open_ && !drops_output_ && !bytes.empty()) {
    get_write_queue().append_copy(bytes);
    schedule_flush();
  }
}

void Stream::release_output() {
  if (std::exchange(is_output_held_, false)) {
    schedule_flush();
  }
}

void Stream::close_after_flush() {
  is_output_held_ = false;
  is_closing_ = true;
  is_paused_ = true;
  schedule_receive();
  schedule_flush();
}

void Stream::start_tls(SslPointer ssl) {
  connection_.tls = std::make_unique<TlsSession>(std::move(ssl));
  const Buffer records = *read(connection_.input.size());
  if (Status status =
          connection_.tls->decrypt(records.get_bytes(), connection_.input, connection_.output);
      !status) {
    input_end_ = std::move(status.error());
    schedule_receive();
  }
  schedule_flush();
}

SSL* Stream::get_ssl() const { return connection_.tls ? connection_.tls->get_ssl() : nullptr; }

DetachedStream Stream::detach() {
  stop_events();
  connection_.input.unshare();
  connection_.output.unshare();
  connection_.plaintext_output.unshare();
  return std::move(connection_);
}

void Stream::handle_poll_events(std::uint32_t events) {
  if ((events & ~EPOLLOUT) != 0) {
    is_readable_ = true;
    has_peer_closed_ = has_peer_closed_ || (events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
    if (reports_hangup_ && !hangup_ && (events & EPOLLHUP) != 0) {
      hangup_ = (events & EPOLLERR) != 0
                    ? Error{ErrorCode::kIo, "connection reset"}
                    : Error{ErrorCode::kUnavailable, "connection closed by the peer"};
    }
    schedule_receive();
  }
  if (is_send_blocked_ && (events & (EPOLLOUT | EPOLLHUP | EPOLLERR)) != 0) {
    flush();
  }
}

void Stream::set_send_blocked(bool is_blocked) {
  if (std::exchange(is_send_blocked_, is_blocked) != is_blocked) {
    loop_.get_poller().set_events(connection_.socket.get(),
                                  is_blocked ? kInputEvents | EPOLLOUT : kInputEvents,
                                  poll_callback_);
  }
}

void Stream::schedule_receive() {
  if (!std::exchange(is_receive_scheduled_, true)) {
    loop_.defer_input([this, is_open = is_open_] {
      if (*is_open) {
        is_receive_scheduled_ = false;
        receive();
      }
    });
  }
}

void Stream::receive() {
  if (is_closing_) {
    discard_socket_input();
    return;
  }
  if (is_paused_) {
    if (hangup_) {
      handle_hangup(Error(*hangup_));
    }
    return;
  }
  // Input that was left at a pause goes first, so that repeated pauses accumulate none.
  const bool has_new_input = !has_unreported_input_ && is_readable_ && !input_end_ && read_socket();
  if (std::exchange(has_unreported_input_, false) || has_new_input) {
    const std::shared_ptr<bool> is_open = is_open_;
    handler_.handle_input();
    if (!*is_open || is_paused_) {
      return;
    }
  }
  if (input_end_ && !has_unreported_input_) {
    std::ignore = send_output();  // It may hold a TLS alert or a last reply.
    close(Error(*input_end_));
  } else if (is_readable_) {
    schedule_receive();
  }
}

void Stream::handle_hangup(const Error& reason) {
  hangup_.reset();
  if (!std::exchange(reports_hangup_, false) || is_closing_) {
    close(reason);
    return;
  }
  // A peer that has only shut down its receiving side could keep the socket filled.
  int unread_bytes = 0;
  ::ioctl(connection_.socket.get(), FIONREAD, &unread_bytes);
  const std::uint64_t end = received_bytes_ + unread_bytes;
  is_readable_ = has_peer_closed_ = true;
  while (received_bytes_ < end && is_readable_ && !input_end_) {
    read_socket();
  }
  const Buffer input = *read(connection_.input.size());
  if (!handler_.handle_hangup(input.get_bytes())) {
    close(reason);
    return;
  }
  connection_.input.append(input);
  input_end_ = reason;
  drops_output_ = true;
  connection_.output = {};
  connection_.plaintext_output = {};
  set_send_blocked(false);
  has_unreported_input_ = true;
  schedule_receive();
  handler_.handle_output_sent();
}

// Closing a TCP socket that has unread input resets the connection, which drops unsent output.
void Stream::discard_socket_input() {
  if (is_readable_ && !input_end_) {
    receive_bytes(get_receive_buffer().get_bytes());
  }
  if (input_end_ && linger_timer_.is_running()) {
    close(Error(*input_end_));
  } else if (is_readable_ && !input_end_) {
    schedule_receive();
  }
}

bool Stream::read_socket() {
  ByteQueue& input = connection_.input;
  if (!connection_.tls && awaited_length_ >= kLargeInputSize && awaited_length_ > input.size()) {
    return read_into_large_buffer();
  }
  const Buffer& buffer = get_receive_buffer();
  const std::size_t length = receive_bytes(buffer.get_bytes().first(receive_size_));
  if (length == 0) {
    return false;
  }
  const ByteSpan received = buffer.get_bytes().first(length);
  if (!connection_.tls) {
    input.append_compactly(length < kLargeInputSize ? Buffer::copy_from(received)
                                                    : buffer.slice(0, length));
    return true;
  }
  const std::size_t previous_size = input.size();
  if (Status status = connection_.tls->decrypt(received, input, connection_.output); !status) {
    input_end_ = std::move(status.error());
  }
  if (get_queued_bytes() > 0) {
    schedule_flush();
  }
  return input.size() > previous_size;
}

// Keeps the whole input as one segment at the start of large_buffer_.
bool Stream::read_into_large_buffer() {
  ByteQueue& input = connection_.input;
  const std::size_t previous_size = input.size();
  if (large_buffer_.empty()) {
    // The spare space lets the same system call fetch the headers that follow.
    large_buffer_ = Buffer::allocate(awaited_length_ + kReadAheadSize);
    input.take_into(large_buffer_.get_bytes().first(previous_size));
  } else {
    input.discard(previous_size);
  }
  const std::size_t length = receive_bytes(large_buffer_.get_bytes().subspan(previous_size));
  input.append(large_buffer_.slice(0, previous_size + length));
  return length > 0;
}

std::size_t Stream::receive_bytes(std::span<std::byte> destination) {
  if (delays_acknowledgments_) {
    delay_next_acknowledgment(connection_.socket);
  }
  const ssize_t length =
      ::recv(connection_.socket.get(), destination.data(), destination.size(), MSG_DONTWAIT);
  if (length > 0) {
    // A short read empties the socket, but the end of input may have arrived with the data.
    is_readable_ = std::cmp_equal(length, destination.size()) || has_peer_closed_;
    received_bytes_ += length;
    return length;
  }
  is_readable_ = false;
  if (length == 0) {
    input_end_ = Error{ErrorCode::kUnavailable, "connection closed by the peer"};
  } else if (errno != EAGAIN) {
    input_end_ = make_system_error("connection failed").error();
  }
  return 0;
}

ByteQueue& Stream::get_write_queue() {
  return connection_.tls ? connection_.plaintext_output : connection_.output;
}

void Stream::schedule_flush() {
  if (!is_send_blocked_ && !std::exchange(is_flush_scheduled_, true)) {
    loop_.defer_output([this, is_open = is_open_] {
      if (*is_open) {
        is_flush_scheduled_ = false;
        flush();
      }
    });
  }
}

void Stream::flush() {
  if (is_output_held_) {
    return;
  }
  const std::size_t previous_size = get_queued_bytes();
  if (const Status status = send_output(); !status) {
    handle_hangup(status.error());
    return;
  }
  if (is_closing_ && connection_.output.empty()) {
    ::shutdown(connection_.socket.get(), SHUT_WR);
    linger_timer_.start(kLingerTimeout,
                        [this] { close({ErrorCode::kUnavailable, "connection closed locally"}); });
    schedule_receive();
    return;
  }
  set_send_blocked(!connection_.output.empty());
  if (get_queued_bytes() < previous_size) {
    handler_.handle_output_sent();
  }
}

// Sends until the output is empty or the socket is full.
Status Stream::send_output() {
  ByteQueue& output = connection_.output;
  if (connection_.tls) {
    CATENA_RETURN_IF_ERROR(connection_.tls->encrypt(connection_.plaintext_output, output));
    if (is_closing_) {
      connection_.tls->close_output(output);
    }
  }
  while (!output.empty()) {
    std::array<iovec, kMaxSendSegmentCount> storage;  // NOLINT(*-member-init): filled below.
    const std::span<iovec> vectors = output.describe_segments(storage);
    const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
    const ssize_t length =
        ::sendmsg(connection_.socket.get(), &message, MSG_DONTWAIT | MSG_NOSIGNAL);
    if (length < 0) {
      return errno == EAGAIN ? Status() : make_system_error("connection failed");
    }
    output.discard(length);
  }
  return {};
}

void Stream::stop_events() {
  linger_timer_.cancel();
  if (std::exchange(*is_open_, false)) {
    loop_.get_poller().remove(connection_.socket.get(), poll_callback_);
  }
}

void Stream::close(const Error& reason) {
  stop_events();
  // The peer learns of the close even if the handler keeps this object.
  ::shutdown(connection_.socket.get(), SHUT_RDWR);
  connection_.output = {};
  connection_.plaintext_output = {};
  handler_.handle_close(reason);
}

}  // namespace catena
