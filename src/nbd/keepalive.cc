#include "nbd/keepalive.h"

#include <linux/tcp.h>
#include <netinet/in.h>

#include <algorithm>

#include "io/socket.h"

namespace catena::nbd {
namespace {

constexpr Duration kDeadClientTimeout = 120s;
constexpr Duration kKeepaliveInterval = 5s;

}  // namespace

void enable_client_keepalive(const FileDescriptor& socket) {
  const int interval_seconds = kKeepaliveInterval / 1s;
  const int probe_count = (kDeadClientTimeout - kIdleKeepaliveDelay) / kKeepaliveInterval;
  const int is_enabled = 1;
  set_keepalive_delay(socket, kIdleKeepaliveDelay);
  ::setsockopt(socket.get(), IPPROTO_TCP, TCP_KEEPINTVL, &interval_seconds,
               sizeof(interval_seconds));
  ::setsockopt(socket.get(), IPPROTO_TCP, TCP_KEEPCNT, &probe_count, sizeof(probe_count));
  ::setsockopt(socket.get(), SOL_SOCKET, SO_KEEPALIVE, &is_enabled, sizeof(is_enabled));
}

bool is_client_host_dead(const FileDescriptor& socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  ::getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
  const std::chrono::milliseconds silence(
      std::min(info.tcpi_last_ack_recv, info.tcpi_last_data_recv));
  // Probes of a full receive window are up to two minutes apart, and one of them may be lost.
  return (info.tcpi_retransmits > 2 || info.tcpi_probes > 2) && silence > kDeadClientTimeout;
}

}  // namespace catena::nbd
