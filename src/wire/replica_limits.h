#pragma once

#include <cstddef>

namespace catena {

// Of a replica's stored and reported damage. Beyond it, the closest intervals are joined.
inline constexpr std::size_t kMaxDamagedIntervalCount = 32;

inline constexpr std::size_t kMaxMemberCount = 8;

// Returns the slots of a store that recovery may fill with the snapshots of its replicas. A
// snapshot needs a third of the checkpoint space that a slot has.
constexpr std::size_t add_slot_reserve(std::size_t slot_count) {
  return slot_count + (slot_count / 4);
}

// Only tests lower these. The first two keep a replica's metadata within the store's 32 KiB.
struct ReplicaLimits {
  // A replica with this many gaps joins no chain until a backfill has closed one.
  std::size_t max_gap_count = 64;
  // A merge with this many members admits a further holder only in place of one.
  std::size_t max_merge_member_count = kMaxMemberCount;
  // Of the waiting requests of all replicas of one server. See RequestMemory.
  std::size_t max_request_bytes = 256 << 20;

  bool operator==(const ReplicaLimits&) const = default;
};

}  // namespace catena
