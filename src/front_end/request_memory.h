#pragma once

#include <deque>
#include <optional>

#include "front_end/memory_budget.h"
#include "front_end/statistics.h"
#include "gateway/attachment.h"
#include "io/stream.h"

// How a server of any block protocol uses the MemoryBudget.
namespace catena {

// The memory of a request without its payload, and of a reply with an error message.
inline constexpr std::size_t kRequestOverheadBytes = kKiB;

// A payload keeps its receive buffer allocated, with the `preceding_bytes` that arrived between it
// and the previous payload.
inline std::size_t get_pinned_input_bytes(std::uint64_t preceding_bytes) {
  return std::min<std::uint64_t>(preceding_bytes, Stream::kReceiveSize);
}

// Returns whether slow or stalled volumes hold the queued pool, and `account` holds nothing. A
// large request then runs in parts, one at a time, that fit the other pools.
bool is_memory_blocked(const MemoryBudget::Account& account, const Attachment& attachment);

struct PartMemory {
  MemoryBudget::Reservation reservation;
  std::size_t length = 0;
};
// Reserves the largest part of a transfer of `length` bytes that needs no wait. It succeeds if
// `account` holds nothing.
std::optional<PartMemory> reserve_part(MemoryBudget::Account& account, std::size_t length);

// Keeps the memory of each request until the socket has accepted its reply.
class ReplyMemory {
 public:
  explicit ReplyMemory(const Stream& stream) : stream_(stream) {}

  // The reply is the output that was queued since Stream::get_queued_bytes was `queued_bytes`.
  void hold_memory(MemoryBudget::Reservation memory, std::size_t queued_bytes);
  void release_sent_replies();

  [[nodiscard]] bool is_empty() const { return replies_.empty(); }
  // Returns how much of the stream's output has no memory.
  [[nodiscard]] std::size_t get_unreserved_bytes() const {
    return stream_.get_queued_bytes() - get_unsent_bytes();
  }
  [[nodiscard]] std::uint64_t get_sent_bytes() const { return total_bytes_ - get_unsent_bytes(); }

 private:
  struct Reply {
    std::size_t byte_count;
    MemoryBudget::Reservation memory;
  };

  [[nodiscard]] std::size_t get_unsent_bytes() const {
    return std::min(stream_.get_queued_bytes(), held_bytes_);
  }

  const Stream& stream_;
  std::deque<Reply> replies_;
  std::size_t held_bytes_ = 0;
  std::uint64_t total_bytes_ = 0;
};

// Finds a client that keeps memory from other connections, by not sending a payload or not reading
// its replies.
class StalledClientDetector {
 public:
  static constexpr Duration kCheckInterval = 1s;
  static constexpr int kMaxCheckCount = 10;

  // Called every kCheckInterval. Returns whether the client must be disconnected.
  bool check_stalled(std::uint64_t transferred_bytes, bool is_blocking_others);

 private:
  std::uint64_t progress_mark_ = 0;  // The bytes transferred when check_count_ was reset.
  int check_count_ = 0;
};

// Logs and counts the disconnection of such a client.
void report_stalled_client(VolumeId volume, FrontEndStatistics& statistics);

}  // namespace catena
