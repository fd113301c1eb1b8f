#include "io/socket_diagnostics.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <linux/unix_diag.h>
#include <netdb.h>
#include <netinet/in.h>
#include <sys/stat.h>

#include <cstring>
#include <vector>

#include "io/socket.h"

namespace catena {
namespace {

void copy_endpoint(const SocketAddress& address, __be32* host, __be16& port) {
  port = htons(address.get_port());
  if (address.get_native()->sa_family == AF_INET) {
    *host = reinterpret_cast<const sockaddr_in*>(address.get_native())->sin_addr.s_addr;
  } else {
    std::memcpy(host, &reinterpret_cast<const sockaddr_in6*>(address.get_native())->sin6_addr,
                sizeof(in6_addr));
  }
}

// The error is an error number, and ENOENT if there is no such socket.
template <typename Body, typename Reply>
std::expected<void, int> query_kernel(const Body& body, Reply& reply) {
  const struct {
    nlmsghdr header;
    Body body;
  } request{{.nlmsg_len = sizeof(request),
             .nlmsg_type = SOCK_DIAG_BY_FAMILY,
             .nlmsg_flags = NLM_F_REQUEST},
            body};
  const FileDescriptor netlink(::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  if (!netlink.is_valid() || ::send(netlink.get(), &request, sizeof(request), 0) < 0 ||
      ::recv(netlink.get(), &reply, sizeof(reply), 0) < 0) {
    return std::unexpected(errno);
  }
  if (reply.header.nlmsg_type != SOCK_DIAG_BY_FAMILY) {
    int error = 0;  // The first field of nlmsgerr.
    std::memcpy(&error, &reply.body, sizeof(error));
    return std::unexpected(-error);
  }
  return {};
}

std::expected<PeerSocket, int> query_tcp_socket(const SocketAddress& source,
                                                const SocketAddress& destination) {
  inet_diag_req_v2 request{.sdiag_family = static_cast<__u8>(source.get_native()->sa_family),
                           .sdiag_protocol = IPPROTO_TCP,
                           .id = {.idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}};
  copy_endpoint(source, request.id.idiag_src, request.id.idiag_sport);
  copy_endpoint(destination, request.id.idiag_dst, request.id.idiag_dport);
  struct {
    nlmsghdr header;
    inet_diag_msg body;
  } reply{};
  if (const auto status = query_kernel(request, reply); !status) {
    return std::unexpected(status.error());
  }
  return PeerSocket{reply.body.idiag_inode, reply.body.idiag_uid, reply.body.idiag_wqueue};
}

// The kernel does not find the socket if its client is in another network namespace.
bool is_unix_input_shut_down(std::uint32_t inode) {
  constexpr std::uint8_t kReceiveShutdown = 1;  // RCV_SHUTDOWN of the kernel.
  const unix_diag_req request{.sdiag_family = AF_UNIX,
                              .udiag_ino = inode,
                              .udiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}};
  struct {
    nlmsghdr header;
    unix_diag_msg body;
    nlattr attribute;  // Without udiag_show, it is the only one.
    std::uint8_t shutdown_flags;
  } reply{};
  return query_kernel(request, reply) && reply.attribute.nla_type == UNIX_DIAG_SHUTDOWN &&
         (reply.shutdown_flags & kReceiveShutdown) != 0;
}

// Returns an empty string on failure.
std::string get_network_namespace() {
  struct stat status{};
  return ::stat("/proc/thread-self/ns/net", &status) == 0 ? std::to_string(status.st_ino) : "";
}

}  // namespace

bool is_resource_error(int error_number) {
  return error_number == EMFILE || error_number == ENFILE || error_number == ENOMEM ||
         error_number == ENOBUFS;
}

Result<std::optional<PeerSocket>> query_peer_socket(const FileDescriptor& socket) {
  const Result<SocketAddress> source = SocketAddress::get_peer(socket);
  const Result<SocketAddress> destination = SocketAddress::get_local(socket);
  if (!source || !destination || destination->is_unix()) {
    return std::nullopt;
  }
  const auto peer = query_tcp_socket(*source, *destination);
  if (!peer && is_resource_error(peer.error())) {
    errno = peer.error();
    return make_system_error("cannot query the socket of the peer");
  }
  return peer ? std::optional(*peer) : std::nullopt;
}

// The name is the inode of a Unix socket, or NAMESPACE_PEER_LOCAL with the two TCP addresses.
std::string get_socket_name(const FileDescriptor& socket) {
  const Result<SocketAddress> local = SocketAddress::get_local(socket);
  if (local && local->is_unix()) {
    struct stat status{};
    return ::fstat(socket.get(), &status) == 0 ? std::to_string(status.st_ino) : "";
  }
  const Result<SocketAddress> peer = SocketAddress::get_peer(socket);
  return local && peer ? fmt::format("{}_{}_{}", get_network_namespace(), peer->to_string(),
                                     local->to_string())
                       : "";
}

bool is_peer_closed(std::string_view socket_name) {
  if (std::uint32_t inode = 0; absl::SimpleAtoi(std::string(socket_name), &inode)) {
    return is_unix_input_shut_down(inode);
  }
  const std::vector<std::string> fields = absl::StrSplit(std::string(socket_name), '_');
  if (fields.size() != 3 || fields[0].empty() || fields[0] != get_network_namespace()) {
    return false;
  }
  const Result<SocketAddress> source = SocketAddress::parse_tcp(fields[1], AI_NUMERICHOST);
  const Result<SocketAddress> destination = SocketAddress::parse_tcp(fields[2], AI_NUMERICHOST);
  if (!source || !destination) {
    return false;
  }
  const auto peer = query_tcp_socket(*source, *destination);
  return peer ? peer->inode == 0 : peer.error() == ENOENT;
}

}  // namespace catena
