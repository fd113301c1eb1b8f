#include "io/socket_diagnostics.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>

#include <cstring>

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
  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request{{.nlmsg_len = sizeof(request),
             .nlmsg_type = SOCK_DIAG_BY_FAMILY,
             .nlmsg_flags = NLM_F_REQUEST},
            {.sdiag_family = static_cast<__u8>(source->get_native()->sa_family),
             .sdiag_protocol = IPPROTO_TCP,
             .id = {.idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}}};
  copy_endpoint(*source, request.body.id.idiag_src, request.body.id.idiag_sport);
  copy_endpoint(*destination, request.body.id.idiag_dst, request.body.id.idiag_dport);
  struct {
    nlmsghdr header;
    inet_diag_msg body;
  } reply{};
  const FileDescriptor netlink(::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  if (!netlink.is_valid() || ::send(netlink.get(), &request, sizeof(request), 0) < 0 ||
      ::recv(netlink.get(), &reply, sizeof(reply), 0) < 0) {
    if (is_resource_error(errno)) {
      return make_system_error("cannot query the socket of the peer");
    }
    return std::nullopt;
  }
  if (reply.header.nlmsg_type != SOCK_DIAG_BY_FAMILY) {
    return std::nullopt;
  }
  return PeerSocket{reply.body.idiag_inode, reply.body.idiag_uid, reply.body.idiag_wqueue};
}

}  // namespace catena
