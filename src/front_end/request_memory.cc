#include "front_end/request_memory.h"

#include <spdlog/spdlog.h>

namespace catena {
namespace {

constexpr std::size_t kMaxPartLength = kMiB;
constexpr std::size_t kMinPartLength = MemoryBudget::kPrivateBytes / 2;
// A client that transfers this much is slow, and not stalled.
constexpr std::uint64_t kMinProgressBytes = kMiB;

}  // namespace

bool is_memory_blocked(const MemoryBudget::Account& account, const Attachment& attachment) {
  const auto is_blocking = [&account](VolumeId other) { return account.is_blocked_by(other); };
  return account.get_reserved_bytes() == 0 && account.is_queued_pool_stalled() &&
         attachment.has_delayed_volume(is_blocking);
}

std::optional<PartMemory> reserve_part(MemoryBudget::Account& account, std::size_t length) {
  for (std::size_t limit = kMaxPartLength; limit >= kMinPartLength; limit /= 2) {
    const std::size_t part_length = std::min(limit, length);
    if (auto memory = account.reserve_without_waiting(kRequestOverheadBytes + part_length)) {
      return PartMemory{*std::move(memory), part_length};
    }
  }
  return std::nullopt;
}

void ReplyMemory::hold_memory(MemoryBudget::Reservation memory, std::size_t queued_bytes) {
  const std::size_t byte_count = stream_.get_queued_bytes() - queued_bytes;
  if (byte_count > 0) {  // A closed stream drops its output.
    replies_.push_back({byte_count, std::move(memory)});
    held_bytes_ += byte_count;
    total_bytes_ += byte_count;
  }
}

void ReplyMemory::release_sent_replies() {
  while (!replies_.empty() &&
         held_bytes_ - replies_.front().byte_count >= stream_.get_queued_bytes()) {
    held_bytes_ -= replies_.front().byte_count;
    replies_.pop_front();
  }
}

bool StalledClientDetector::check_stalled(std::uint64_t transferred_bytes,
                                          bool is_blocking_others) {
  if (is_blocking_others && transferred_bytes < progress_mark_ + kMinProgressBytes) {
    return ++check_count_ >= kMaxCheckCount;
  }
  progress_mark_ = transferred_bytes;
  check_count_ = 0;
  return false;
}

void report_stalled_client(VolumeId volume, FrontEndStatistics& statistics) {
  spdlog::warn(
      "closing a connection to volume id={}: others have waited {} s for its memory, and its "
      "client neither finishes its write nor reads its replies",
      volume, StalledClientDetector::kMaxCheckCount);
  ++statistics.stalled_connection_count;
}

}  // namespace catena
