#pragma once

#include <cstdint>
#include <memory>

#include "base/check.h"
#include "base/clock.h"

namespace catena {

// The memory that guests' requests hold on one server until they are in a log or answered (I8).
// A gateway keeps each request until its reply, so a refusal with kRetryLater loses nothing.
class RequestMemory {
 private:
  struct Releaser {
    std::uint64_t byte_count;

    void operator()(RequestMemory* memory) const {
      CATENA_CHECK(byte_count <= memory->used_bytes_, "byte_count={} used_bytes={}", byte_count,
                   memory->used_bytes_);
      memory->used_bytes_ -= byte_count;
    }
  };

 public:
  // Releases its bytes when it is destroyed.
  using Reservation = std::unique_ptr<RequestMemory, Releaser>;

  // With less, the largest request would not fit beside the half that stalled volumes may keep.
  static constexpr std::size_t kMinBoundBytes = 704 << 10;

  explicit RequestMemory(std::uint64_t max_bytes) : max_bytes_(max_bytes) {
    CATENA_CHECK(max_bytes >= kMinBoundBytes, "max_bytes={}", max_bytes);
  }
  RequestMemory(const RequestMemory&) = delete;
  RequestMemory& operator=(const RequestMemory&) = delete;
  ~RequestMemory() { CATENA_CHECK(used_bytes_ == 0, "used_bytes={}", used_bytes_); }

  // Returns null if the request does not fit. Large ones leave an eighth to the small ones.
  [[nodiscard]] Reservation try_reserve(std::uint64_t payload_bytes) {
    const std::uint64_t byte_count = payload_bytes + kOverheadBytes;
    if (used_bytes_ + byte_count >
        (payload_bytes <= kMaxSmallPayloadBytes ? max_bytes_ : max_bytes_ - (max_bytes_ / 8))) {
      return nullptr;
    }
    used_bytes_ += byte_count;
    return {this, Releaser{byte_count}};
  }

  // Returns whether a replica that has made no progress for `stall_duration` must give up its
  // waiting requests. Stalled volumes thus leave half of the memory to the others.
  [[nodiscard]] bool must_release(Duration stall_duration) const {
    return used_bytes_ > max_bytes_ / 2 && stall_duration >= kMinStallDuration;
  }
  [[nodiscard]] std::uint64_t get_used_bytes() const { return used_bytes_; }

 private:
  static constexpr std::uint64_t kOverheadBytes = 512;  // Of a request's header and queue entries.
  static constexpr std::uint64_t kMaxSmallPayloadBytes = 32 << 10;
  static constexpr Duration kMinStallDuration = 200ms;

  std::uint64_t max_bytes_;
  std::uint64_t used_bytes_ = 0;
};

}  // namespace catena
