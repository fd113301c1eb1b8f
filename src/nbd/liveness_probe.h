#pragma once

#include "io/event_loop.h"
#include "io/file_descriptor.h"

namespace catena::nbd {

// Finds out with keepalive packets whether the peer of a TCP connection still has its end of it.
class LivenessProbe {
 public:
  enum class State : std::uint8_t { kPending, kAlive, kLost };

  // `socket` has a dead peer timeout, and must outlive this object.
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

// Returns the time since the last packet of the peer of a TCP connection.
Duration measure_peer_silence(const FileDescriptor& socket);

}  // namespace catena::nbd
