#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>

#include "io/frame.h"
#include "io/stream.h"

namespace catena {

// Frames of one flow stay in order. Those of kDefaultFlow are never held.
using FlowId = std::uint64_t;
inline constexpr FlowId kDefaultFlow = 0;

// Holds the large frames of a connection until its stream is nearly empty, so that the small frames
// of other flows overtake them. The flows with held frames are served round robin.
class FrameScheduler {
 public:
  // Also the unsent bytes from which a stream or a socket accepts no further large frame.
  static constexpr std::size_t kLargeFrameSize = 32 * kKiB;

  void send_frame(Stream& stream, FlowId flow, const FrameHeader& frame, ByteSpan header,
                  const Buffer& first, const Buffer& second);
  // Call it when the stream has sent output.
  void release_frames(Stream& stream);
  [[nodiscard]] std::size_t get_held_bytes() const { return held_bytes_; }

 private:
  struct HeldFrame {
    FrameHeader frame;
    Buffer header;
    Buffer first;
    Buffer second;
  };

  absl::flat_hash_map<FlowId, std::deque<HeldFrame>> flows_;
  std::deque<FlowId> service_order_;
  std::size_t held_bytes_ = 0;
};

}  // namespace catena
