#pragma once

#include <cstddef>
#include <memory>
#include <optional>

#include "base/block.h"
#include "base/buffer.h"
#include "base/error.h"
#include "io/byte_queue.h"
#include "io/file_descriptor.h"
#include "io/tls_session.h"
#include "io/uring_loop.h"

namespace catena {

// Every function is called from the event loop, never from inside a function of Stream, and may
// destroy or detach the stream.
class StreamHandler {
 public:
  virtual ~StreamHandler() = default;

  // More input is available. Call Stream::read until it returns nullopt, or pause reading.
  virtual void handle_input() = 0;
  // The socket accepted queued output, so Stream::get_queued_bytes has decreased.
  virtual void handle_output_sent() {}
  // After Stream::report_hangup: the peer receives nothing any more, and `input` is all that it has
  // sent and that was not read. Returns whether the stream stays open until that has been read.
  // Unlike the other functions, it may not use the stream.
  virtual bool handle_hangup(ByteSpan /*input*/) { return false; }
  // The peer closed the connection, it failed, or close_after_flush finished. The last call; it
  // follows handle_input for everything that was received, and so waits while reading is paused,
  // unless sending fails. Later writes are dropped.
  virtual void handle_close(const Error& reason) = 0;
};

// A connection that belongs to no loop and may be passed to another thread.
struct DetachedStream {
  FileDescriptor socket;
  std::unique_ptr<TlsSession> tls;
  ByteQueue input;
  ByteQueue output;            // As it goes to the socket.
  ByteQueue plaintext_output;  // Not yet encrypted.
};

// A buffered byte stream over a non-blocking TCP or Unix socket. Destroying it closes the socket
// and drops unsent output.
class Stream {
 public:
  // The most that one connection reads per iteration, which keeps the loop fair.
  static constexpr std::size_t kReceiveSize = 256 * kKiB;

  Stream(UringLoop& loop, FileDescriptor socket, StreamHandler& handler);
  // Continues a detached connection. Reading is not paused.
  Stream(UringLoop& loop, DetachedStream connection, StreamHandler& handler);
  Stream(const Stream&) = delete;
  Stream& operator=(const Stream&) = delete;
  ~Stream();

  // Removes and returns exactly `length` bytes of input, usually without a copy. Returns nullopt if
  // fewer have arrived; a large `length` is then allocated at once, so bound it first.
  std::optional<Buffer> read(std::size_t length);
  // Returns all input of a paused stream without removing it, after reading on to about `limit`
  // bytes.
  Buffer peek_input(std::size_t limit);
  // Drops up to `length` bytes of input and returns how many it dropped.
  std::size_t discard_input(std::size_t length);
  [[nodiscard]] std::size_t get_input_size() const { return connection_.input.size(); }
  // Returns how many bytes this object has read from the socket.
  [[nodiscard]] std::uint64_t get_received_bytes() const { return received_bytes_; }
  // Returns whether the socket may hold more input than was read.
  [[nodiscard]] bool is_readable() const { return is_readable_; }

  // While paused, the socket is not read and handle_input is not called. After resuming,
  // handle_input is called if any input is buffered.
  void pause_reading();
  void resume_reading();
  [[nodiscard]] bool is_paused() const { return is_paused_; }
  // Calls handle_hangup if sending fails, or if the peer of a paused stream can neither send nor
  // receive. A peer that has only shut down its sending side does not count.
  void report_hangup() { reports_hangup_ = true; }
  // Lowers kReceiveSize, and with it the input that a paused stream holds.
  void limit_receive_size(std::size_t size) { receive_size_ = size; }
  // Lets TCP acknowledge input with later output, which saves packets on a sparse connection.
  void delay_acknowledgments() { delays_acknowledgments_ = true; }

  // Queue output, which is sent with one system call at the end of the loop's iteration. The queue
  // is unbounded: limit it with get_queued_bytes.
  void write(const Buffer& buffer);
  void write_copy(ByteSpan bytes);
  // Sends nothing until release_output or close_after_flush.
  void hold_output() { is_output_held_ = true; }
  void release_output();
  // Returns whether the socket's send buffer is full.
  [[nodiscard]] bool is_send_blocked() const { return is_send_blocked_; }
  [[nodiscard]] std::size_t get_queued_bytes() const {
    return connection_.output.size() + connection_.plaintext_output.size();
  }
  // Discards further input, sends the queued output and the end of the stream, and calls
  // handle_close once the peer has closed too, or 2 s later. No write may follow.
  void close_after_flush();

  // Output queued so far is sent in plaintext; everything later is encrypted. Unread input is taken
  // as TLS records, never as plaintext. `ssl` must be in the accept or connect state. Input arrives
  // only after a successful handshake; a failed one closes the stream.
  void start_tls(SslPointer ssl);
  // Returns null before start_tls.
  [[nodiscard]] SSL* get_ssl() const;
  [[nodiscard]] const FileDescriptor& get_socket() const { return connection_.socket; }

  // Moves the socket, the buffered bytes and the TLS state out. Only destruction may follow.
  DetachedStream detach();

 private:
  void handle_poll_events(std::uint32_t events);
  void set_send_blocked(bool is_blocked);
  void schedule_receive();
  void receive();
  void handle_hangup(const Error& reason);
  void discard_socket_input();
  // Each returns whether it added input.
  bool read_socket();
  bool read_into_large_buffer();
  std::size_t receive_bytes(std::span<std::byte> destination);
  ByteQueue& get_write_queue();
  void schedule_flush();
  void flush();
  Status send_output();
  void stop_events();
  void close(const Error& reason);

  // The members that each message needs come first, so that they share cache lines.
  Poller::EventCallback poll_callback_ = [this](std::uint32_t events) {
    handle_poll_events(events);
  };
  UringLoop& loop_;
  StreamHandler& handler_;
  // False once the stream is closed, detached or destroyed. Shared with scheduled callbacks.
  std::shared_ptr<bool> is_open_ = std::make_shared<bool>(true);
  bool reports_hangup_ = false;
  bool drops_output_ = false;  // After a hangup.
  bool is_readable_ = false;
  bool has_peer_closed_ = false;
  bool has_unreported_input_ = false;
  bool is_paused_ = false;
  bool delays_acknowledgments_ = false;
  bool is_receive_scheduled_ = false;
  bool is_flush_scheduled_ = false;
  bool is_send_blocked_ = false;  // The socket's send buffer is full.
  bool is_output_held_ = false;
  bool is_closing_ = false;
  std::size_t receive_size_ = kReceiveSize;
  std::uint64_t received_bytes_ = 0;
  std::size_t awaited_length_ = 0;  // The length of the last read, if it returned nullopt.
  Buffer large_buffer_;             // Receives a large awaited range in place.
  std::optional<Error> input_end_;  // Why no more input will arrive.
  DetachedStream connection_;

  std::optional<Error> hangup_;  // Only if reports_hangup_.
  Timer linger_timer_{loop_};    // Runs from the end of the output until the peer closes.
};

}  // namespace catena
