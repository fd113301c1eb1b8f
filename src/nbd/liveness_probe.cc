#include "nbd/liveness_probe.h"

#include <linux/tcp.h>
#include <netinet/in.h>

#include <algorithm>

#include "io/socket.h"

namespace catena::nbd {
namespace {

constexpr int kProbeIntervalSeconds = 1;  // The kernel's minimum.
constexpr Duration kProbeTimeout = 3500ms;
constexpr Duration kDeadClientTimeout = 120s;
constexpr Duration kKeepaliveInterval = 5s;

tcp_info read_tcp_info(const FileDescriptor& socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  ::getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

void set_keepalive_interval(const FileDescriptor& socket, int seconds) {
  ::setsockopt(socket.get(), IPPROTO_TCP, TCP_KEEPINTVL, &seconds, sizeof(seconds));
}

}  // namespace

LivenessProbe::LivenessProbe(const FileDescriptor& socket, TimePoint now)
    : socket_(socket),
      start_time_(now),
      initial_segment_count_(read_tcp_info(socket).tcpi_segs_in) {
  socklen_t size = sizeof(keepalive_interval_seconds_);
  ::getsockopt(socket.get(), IPPROTO_TCP, TCP_KEEPINTVL, &keepalive_interval_seconds_, &size);
  set_keepalive_interval(socket, kProbeIntervalSeconds);
  set_keepalive_delay(socket, std::chrono::seconds(kProbeIntervalSeconds));
}

LivenessProbe::~LivenessProbe() {
  set_keepalive_interval(socket_, keepalive_interval_seconds_);
  set_keepalive_delay(socket_, kIdleKeepaliveDelay);
}

LivenessProbe::State LivenessProbe::get_state(TimePoint now) const {
  constexpr std::uint8_t kTcpClosed = 7;  // TCP_CLOSE, whose header conflicts with <linux/tcp.h>.
  const tcp_info info = read_tcp_info(socket_);
  if (info.tcpi_state == kTcpClosed) {
    return State::kLost;
  }
  // The kernel sends no keepalive to a peer whose receive window is full.
  if (info.tcpi_segs_in != initial_segment_count_ ||
      (info.tcpi_notsent_bytes > 0 && info.tcpi_unacked == 0)) {
    return State::kAlive;
  }
  return now - start_time_ < kProbeTimeout ? State::kPending : State::kLost;
}

void enable_client_keepalive(const FileDescriptor& socket) {
  const int probe_count = (kDeadClientTimeout - kIdleKeepaliveDelay) / kKeepaliveInterval;
  const int is_enabled = 1;
  set_keepalive_delay(socket, kIdleKeepaliveDelay);
  set_keepalive_interval(socket, kKeepaliveInterval / 1s);
  ::setsockopt(socket.get(), IPPROTO_TCP, TCP_KEEPCNT, &probe_count, sizeof(probe_count));
  ::setsockopt(socket.get(), SOL_SOCKET, SO_KEEPALIVE, &is_enabled, sizeof(is_enabled));
}

bool is_client_host_dead(const FileDescriptor& socket) {
  const tcp_info info = read_tcp_info(socket);
  // Probes of a full receive window are up to two minutes apart, and one of them may be lost.
  return (info.tcpi_retransmits > 2 || info.tcpi_probes > 2) &&
         measure_peer_silence(socket) > kDeadClientTimeout;
}

Duration measure_peer_silence(const FileDescriptor& socket) {
  const tcp_info info = read_tcp_info(socket);
  return std::chrono::milliseconds(std::min(info.tcpi_last_ack_recv, info.tcpi_last_data_recv));
}

}  // namespace catena::nbd
