#include "io/socket.h"

#include <arpa/inet.h>
#include <linux/pkt_sched.h>
#include <linux/sockios.h>
#include <netdb.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <array>
#include <cstring>
#include <filesystem>
#include <limits>

#include "base/assign_or_return.h"
#include "base/host_and_port.h"
#include "io/release_wait.h"

namespace catena {
namespace {

constexpr int kMaxAcceptsPerIteration = 64;
constexpr Duration kAcceptRetryDelay = 100ms;

template <typename Address>
const Address& cast_address(const sockaddr_storage& storage) {
  return reinterpret_cast<const Address&>(storage);
}

// Options that tune a socket are best effort: a Unix socket has none of TCP's.
void set_option(const FileDescriptor& socket, int level, int name, int value) {
  ::setsockopt(socket.get(), level, name, &value, sizeof(value));
}

Result<FileDescriptor> create_socket(const SocketAddress& address) {
  FileDescriptor socket(
      ::socket(address.get_native()->sa_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket.is_valid()) {
    return make_system_error("cannot create a socket");
  }
  // Accepted sockets inherit these options. SO_REUSEADDR on outgoing sockets keeps their ports
  // available to listeners.
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  // BBR starves single connections of a saturated link (journal/bugs/saturated-links.md).
  ::setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, "cubic", sizeof("cubic"));
  return socket;
}

void remove_stale_socket_file(const SocketAddress& address) {
  const std::string path = address.to_string();
  struct stat status{};
  if (::lstat(path.c_str(), &status) != 0 || !S_ISSOCK(status.st_mode)) {
    return;
  }
  const auto probe = create_socket(address);
  if (probe && ::connect(probe->get(), address.get_native(), address.get_native_size()) != 0 &&
      errno == ECONNREFUSED) {
    ::unlink(path.c_str());
  }
}

// A set-group-ID directory that only its owner may list exists to share its sockets with its group.
void share_socket_file(const SocketAddress& address) {
  const std::filesystem::path path = address.to_string();
  struct stat directory{};
  if (::stat(path.parent_path().c_str(), &directory) == 0 && (directory.st_mode & S_ISGID) != 0 &&
      (directory.st_mode & (S_IRGRP | S_IWGRP | S_IROTH | S_IWOTH)) == 0) {
    ::chmod(path.c_str(), S_IRUSR | S_IWUSR | S_IRGRP | S_IWGRP);
  }
}

}  // namespace

Result<SocketAddress> SocketAddress::parse_tcp(std::string_view host_and_port, int resolver_flags) {
  CATENA_ASSIGN_OR_RETURN(const HostAndPort parts, parse_host_and_port(host_and_port));
  const addrinfo hints{.ai_flags = resolver_flags, .ai_socktype = SOCK_STREAM};
  addrinfo* results = nullptr;
  if (const int error = ::getaddrinfo(parts.host.c_str(), nullptr, &hints, &results); error != 0) {
    return make_error(ErrorCode::kInvalidArgument, "cannot resolve address '{}': {}", host_and_port,
                      ::gai_strerror(error));
  }
  SocketAddress address;
  std::memcpy(&address.storage_, results->ai_addr, results->ai_addrlen);
  address.size_ = results->ai_addrlen;
  ::freeaddrinfo(results);
  return address.replace_port(parts.port);
}

Result<SocketAddress> SocketAddress::from_unix_path(std::string_view path) {
  sockaddr_un native{.sun_family = AF_UNIX};
  if (path.empty() || path.size() >= sizeof(native.sun_path) || path.contains('\0')) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid socket path '{}': expected 1 to {} bytes", path,
                      sizeof(native.sun_path) - 1);
  }
  path.copy(native.sun_path, path.size());
  SocketAddress address;
  std::memcpy(&address.storage_, &native, sizeof(native));
  address.size_ = sizeof(native);
  return address;
}

Result<SocketAddress> SocketAddress::get_local(const FileDescriptor& socket) {
  return query(socket, ::getsockname);
}

Result<SocketAddress> SocketAddress::get_peer(const FileDescriptor& socket) {
  return query(socket, ::getpeername);
}

Result<SocketAddress> SocketAddress::query(const FileDescriptor& socket,
                                           decltype(::getsockname) function) {
  SocketAddress address;
  if (function(socket.get(), reinterpret_cast<sockaddr*>(&address.storage_), &address.size_) != 0) {
    return make_system_error("cannot get the address of a socket");
  }
  return address;
}

bool SocketAddress::is_local() const {
  if (storage_.ss_family == AF_INET) {
    return ntohl(cast_address<sockaddr_in>(storage_).sin_addr.s_addr) >> 24U == IN_LOOPBACKNET;
  }
  if (storage_.ss_family == AF_INET6) {
    const in6_addr& host = cast_address<sockaddr_in6>(storage_).sin6_addr;
    return IN6_IS_ADDR_LOOPBACK(&host) ||
           (IN6_IS_ADDR_V4MAPPED(&host) && host.s6_addr[12] == IN_LOOPBACKNET);
  }
  return is_unix();
}

// The port has the same offset in both address families.
static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));

std::uint16_t SocketAddress::get_port() const {
  std::uint16_t port = 0;
  std::memcpy(&port, &cast_address<sockaddr_in>(storage_).sin_port, sizeof(port));
  return is_unix() ? 0 : ntohs(port);
}

SocketAddress SocketAddress::replace_port(std::uint16_t port) const {
  SocketAddress address = *this;
  const std::uint16_t network_port = htons(port);
  std::memcpy(&reinterpret_cast<sockaddr_in&>(address.storage_).sin_port, &network_port,
              sizeof(network_port));
  return address;
}

std::string SocketAddress::to_string() const {
  if (is_unix()) {
    return cast_address<sockaddr_un>(storage_).sun_path;
  }
  std::array<char, NI_MAXHOST> host{};
  ::getnameinfo(get_native(), size_, host.data(), host.size(), nullptr, 0, NI_NUMERICHOST);
  return storage_.ss_family == AF_INET6 ? fmt::format("[{}]:{}", host.data(), get_port())
                                        : fmt::format("{}:{}", host.data(), get_port());
}

Result<FileDescriptor> connect_socket(const SocketAddress& destination,
                                      const std::optional<SocketAddress>& source) {
  auto socket = create_socket(destination);
  CATENA_RETURN_IF_ERROR(socket);
  if (source && source->get_native()->sa_family == destination.get_native()->sa_family) {
    // The port is then chosen per destination, so that thousands of connections can share it.
    set_option(*socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
    const SocketAddress local = source->replace_port(0);
    if (::bind(socket->get(), local.get_native(), local.get_native_size()) != 0) {
      const int error_number = errno;
      return make_system_error("cannot bind to " + local.to_string(), error_number);
    }
  }
  if (::connect(socket->get(), destination.get_native(), destination.get_native_size()) != 0 &&
      errno != EINPROGRESS) {
    const int error_number = errno;
    return make_system_error("cannot connect to " + destination.to_string(), error_number);
  }
  return socket;
}

void set_background_priority(const FileDescriptor& socket) {
  set_option(socket, IPPROTO_IP, IP_TOS, IPTOS_CLASS_CS1);
  set_option(socket, IPPROTO_IPV6, IPV6_TCLASS, IPTOS_CLASS_CS1);
  set_option(socket, SOL_SOCKET, SO_PRIORITY, TC_PRIO_BULK);  // IP_TOS resets it.
}

void set_dead_peer_timeout(const FileDescriptor& socket, Duration timeout) {
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, static_cast<int>(timeout / 1ms));
  set_keepalive_delay(socket, kIdleKeepaliveDelay);
  // The kernel ends the connection at the first check after `timeout` that finds a probe
  // unanswered, so a long interval would let one lost packet end it.
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, std::clamp(static_cast<int>(timeout / 1s), 1, 5));
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
}

void set_keepalive_delay(const FileDescriptor& socket, Duration delay) {
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, static_cast<int>(delay / 1s));
}

void delay_next_acknowledgment(const FileDescriptor& socket) {
  set_option(socket, IPPROTO_TCP, TCP_QUICKACK, 0);
}

bool is_output_acknowledged(const FileDescriptor& socket) {
  int byte_count = 0;
  return ::ioctl(socket.get(), SIOCOUTQ, &byte_count) == 0 && byte_count == 0;
}

Result<std::unique_ptr<Listener>> Listener::create(UringLoop& loop, const SocketAddress& address,
                                                   AcceptCallback callback) {
  auto socket = create_socket(address);
  CATENA_RETURN_IF_ERROR(socket);
  // The file that bind creates for a Unix socket takes the socket's mode.
  ::fchmod(socket->get(), S_IRUSR | S_IWUSR);
  const int bind_result = retry_until_released(EADDRINUSE, [&] {
    if (address.is_unix()) {
      remove_stale_socket_file(address);
    }
    return ::bind(socket->get(), address.get_native(), address.get_native_size());
  });
  // The kernel lowers the backlog to net.core.somaxconn.
  if (bind_result != 0 || ::listen(socket->get(), std::numeric_limits<int>::max()) != 0) {
    const int error_number = errno;
    return make_system_error("cannot listen on " + address.to_string(), error_number);
  }
  if (address.is_unix()) {
    share_socket_file(address);
  }
  const SocketAddress bound_address = SocketAddress::get_local(*socket).value_or(address);
  return std::unique_ptr<Listener>(
      new Listener(loop, std::move(*socket), bound_address, std::move(callback)));
}

Listener::Listener(UringLoop& loop, FileDescriptor socket, const SocketAddress& address,
                   AcceptCallback callback)
    : loop_(loop),
      socket_(std::move(socket)),
      address_(address),
      callback_(std::move(callback)),
      retry_timer_(loop),
      poll_callback_([this](std::uint32_t) {
        if (!retry_timer_.is_running()) {
          accept_connections();
        }
      }) {
  loop.get_poller().add(socket_.get(), EPOLLIN, poll_callback_);
}

Listener::~Listener() {
  loop_.get_poller().remove(socket_.get(), poll_callback_);
  if (address_.is_unix()) {
    ::unlink(address_.to_string().c_str());
  }
}

void Listener::accept_connections() {
  Duration retry_delay = 0ns;
  for (int count = 0; count < kMaxAcceptsPerIteration; ++count) {
    FileDescriptor socket(::accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (socket.is_valid()) {
      callback_(std::move(socket));
    } else if (errno == EAGAIN) {
      return;
    } else if (errno != ECONNABORTED) {
      retry_delay = kAcceptRetryDelay;  // The process is out of descriptors or memory.
      break;
    }
  }
  retry_timer_.start(retry_delay, [this] { accept_connections(); });
}

}  // namespace catena
