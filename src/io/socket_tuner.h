#pragma once

#include <cstdint>

#include "io/event_loop.h"
#include "io/file_descriptor.h"

namespace catena {

// Short, because TCP's retransmission backoff would otherwise outlast a healed partition.
inline constexpr Duration kDeadPeerTimeout = 3s;

// Adapts a TCP socket while it carries large frames. Its unsent bytes, which no small frame can
// overtake, follow its throughput. Its timeout is longer while it loses packets but makes progress,
// because a congested link can lose four transmissions in a row.
class SocketTuner {
 public:
  explicit SocketTuner(EventLoop& loop) : loop_(loop) {}

  // Takes the frames of both directions.
  void record_frame(const FileDescriptor& socket, std::size_t frame_size);

 private:
  void update_socket(const FileDescriptor& socket, TimePoint now);

  EventLoop& loop_;
  bool is_active_ = false;  // Otherwise a small frame costs no system call.
  bool is_lossy_ = false;
  TimePoint large_frame_time_;
  TimePoint update_time_;
  TimePoint lossy_end_time_;
  std::uint64_t byte_count_ = 0;  // Since update_time_.
  std::uint32_t loss_count_ = 0;
};

}  // namespace catena
