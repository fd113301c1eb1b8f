#pragma once

#include <cstdint>
#include <optional>

#include "base/buffer.h"
#include "base/error.h"
#include "io/transport.h"

namespace catena {

// Precedes each message on an authenticated connection. Little-endian.
struct FrameHeader {
  std::uint32_t body_size = 0;
  MessageType type{};
  std::uint16_t reserved = 0;
};
static_assert(sizeof(FrameHeader) == 8);

// An empty frame that the receiver ignores. A peer that no longer has the connection resets it.
inline constexpr MessageType kProbeFrameType{0};

struct Frame {
  MessageType type;
  Buffer body;
};

// Splits a byte stream into frames.
class FrameReader {
 public:
  // `source.read(length)` behaves like Stream::read. Returns nullopt until a frame is complete.
  template <typename Source>
  Result<std::optional<Frame>> read_frame(Source& source) {
    if (!header_) {
      std::optional<Buffer> bytes = source.read(sizeof(FrameHeader));
      header_ = bytes ? bytes->take_value<FrameHeader>() : std::nullopt;
    }
    if (!header_) {
      return std::nullopt;
    }
    if (header_->body_size > kMaxMessageSize || header_->reserved != 0) {
      return make_error(ErrorCode::kInvalidArgument,
                        "invalid frame: body_size={} reserved={}, expected at most {} and 0",
                        header_->body_size, header_->reserved, kMaxMessageSize);
    }
    std::optional<Buffer> body = source.read(header_->body_size);
    if (!body) {
      return std::nullopt;
    }
    Frame frame{.type = header_->type, .body = std::move(*body)};
    header_.reset();
    return frame;
  }

 private:
  std::optional<FrameHeader> header_;
};

}  // namespace catena
