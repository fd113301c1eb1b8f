#pragma once

#include <absl/container/inlined_vector.h>
#include <sys/uio.h>

#include <cstddef>
#include <span>

#include "base/buffer.h"

namespace catena {

// A first-in, first-out sequence of bytes that keeps large Buffers by reference.
class ByteQueue {
 public:
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }

  void append(Buffer buffer);
  // Like append, but bytes that arrive a few at a time do not cost a segment each.
  void append_compactly(Buffer buffer);
  // Small copies share an allocation, and consecutive ones form one segment.
  void append_copy(ByteSpan bytes);

  // Removes and returns `length` bytes. Copies only if they span several segments.
  Buffer take(std::size_t length);
  // Removes as many bytes as `destination` holds and copies them there.
  void take_into(std::span<std::byte> destination);
  void discard(std::size_t length);
  // Describes the first segments in `vectors` and returns the filled part.
  [[nodiscard]] std::span<iovec> describe_segments(std::span<iovec> vectors) const;
  // Replaces the contents with a copy that shares no allocation with any other Buffer.
  void unshare();

 private:
  Buffer& get_first_segment() { return segments_[first_index_]; }
  void remove_first_segment();

  std::size_t size_ = 0;
  std::size_t first_index_ = 0;              // The segments before it have been removed.
  absl::InlinedVector<Buffer, 2> segments_;  // A lone message has a header and a payload.
  Buffer chunk_;                             // The destination of small copies.
  std::size_t chunk_used_ = 0;
};

}  // namespace catena
