#pragma once

#include "io/event_loop.h"
#include "io/file_descriptor.h"

namespace catena::nbd {

// Finds out with keepalive packets whether the peer of a TCP connection still has its end of it.
class LivenessProbe {
 public:
  enum class State : std::uint8_t { kPending, kAlive, kLost };

  // `socket` has keepalives enabled, and must outlive this object.
  LivenessProbe(const FileDescriptor& socket, TimePoint now);
  LivenessProbe(const LivenessProbe&) = delete;
  LivenessProbe& operator=(const LivenessProbe&) = delete;
  ~LivenessProbe();

  [[nodiscard]] State get_state(TimePoint now) const;

 private:
  const FileDescriptor& socket_;
  TimePoint start_time_;
  std::uint32_t initial_segment_count_;
  int keepalive_interval_seconds_ = 0;  // To restore.
};

// Makes an idle connection fail two minutes after its client's host has died.
void enable_client_keepalive(const FileDescriptor& socket);
// Covers a connection with unsent or unacknowledged output, on which the kernel sends no
// keepalives. TCP_USER_TIMEOUT would also end the connection of a live client that does not read.
bool is_client_host_dead(const FileDescriptor& socket);

// Returns the time since the last packet of the peer of a TCP connection.
Duration measure_peer_silence(const FileDescriptor& socket);

}  // namespace catena::nbd
