#pragma once

#include <sys/socket.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/error.h"
#include "io/file_descriptor.h"
#include "io/uring_loop.h"

namespace catena {

// The address of a TCP or Unix socket.
class SocketAddress {
 public:
  // Parses "host:port" or "[IPv6]:port". Blocks on the resolver if the host is not numeric.
  // `resolver_flags` are those of getaddrinfo.
  static Result<SocketAddress> parse_tcp(std::string_view host_and_port, int resolver_flags = 0);
  static Result<SocketAddress> from_unix_path(std::string_view path);
  static Result<SocketAddress> get_local(const FileDescriptor& socket);
  static Result<SocketAddress> get_peer(const FileDescriptor& socket);

  [[nodiscard]] bool is_unix() const { return storage_.ss_family == AF_UNIX; }
  // Returns whether traffic with this address stays on the machine: loopback or a Unix socket.
  [[nodiscard]] bool is_local() const;
  [[nodiscard]] std::uint16_t get_port() const;
  [[nodiscard]] SocketAddress replace_port(std::uint16_t port) const;
  // Returns "host:port" with a numeric host, or the path.
  [[nodiscard]] std::string to_string() const;

  [[nodiscard]] const sockaddr* get_native() const {
    return reinterpret_cast<const sockaddr*>(&storage_);
  }
  [[nodiscard]] socklen_t get_native_size() const { return size_; }

 private:
  static Result<SocketAddress> query(const FileDescriptor& socket,
                                     decltype(::getsockname) function);

  sockaddr_storage storage_{};
  socklen_t size_ = sizeof(storage_);
};

// Starts to connect without blocking. Pass the socket to a Stream, which may be written at once and
// reports a failure to connect as a close. `source` selects the local IP address.
Result<FileDescriptor> connect_socket(const SocketAddress& destination,
                                      const std::optional<SocketAddress>& source = std::nullopt);

inline constexpr Duration kIdleKeepaliveDelay = 20s;

// Makes a TCP connection fail when its peer has acknowledged nothing for `timeout`. An idle
// connection is probed after kIdleKeepaliveDelay. Has no effect on a Unix socket.
void set_dead_peer_timeout(const FileDescriptor& socket, Duration timeout);
// Replaces kIdleKeepaliveDelay. `delay` is a whole number of seconds.
void set_keepalive_delay(const FileDescriptor& socket, Duration delay);

// Marks the packets of `socket` as background traffic, for the host's queues and for switches.
void set_background_priority(const FileDescriptor& socket);

// Keeps the next read from sending an acknowledgment. The kernel resets this whenever a delayed
// acknowledgment times out.
void delay_next_acknowledgment(const FileDescriptor& socket);
// Returns whether the peer's kernel has acknowledged every byte that was sent on `socket`.
bool is_output_acknowledged(const FileDescriptor& socket);

// Accepts connections. They are non-blocking and, for TCP, have TCP_NODELAY.
class Listener {
 public:
  // Must not destroy the listener.
  using AcceptCallback = std::move_only_function<void(FileDescriptor socket)>;

  // A Unix socket gets mode 0600 and replaces a socket file on which nobody listens. Port 0 selects
  // a free port. Fails if the address is in use.
  static Result<std::unique_ptr<Listener>> create(UringLoop& loop, const SocketAddress& address,
                                                  AcceptCallback callback);
  Listener(const Listener&) = delete;
  Listener& operator=(const Listener&) = delete;
  ~Listener();

  [[nodiscard]] const SocketAddress& get_address() const { return address_; }

 private:
  Listener(UringLoop& loop, FileDescriptor socket, const SocketAddress& address,
           AcceptCallback callback);

  void accept_connections();

  UringLoop& loop_;
  FileDescriptor socket_;
  SocketAddress address_;
  AcceptCallback callback_;
  Timer retry_timer_;
  Poller::EventCallback poll_callback_;
};

}  // namespace catena
