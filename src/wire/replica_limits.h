#pragma once

#include <cstddef>

namespace catena {

// Of a replica's stored and reported damage. Beyond it, the closest intervals are joined.
inline constexpr std::size_t kMaxDamagedIntervalCount = 32;

inline constexpr std::size_t kMaxMemberCount = 8;

// Bounds that keep a replica's metadata within the store's 32 KiB. Only tests lower them.
struct ReplicaLimits {
  // A replica with this many gaps joins no chain until a backfill has closed one.
  std::size_t max_gap_count = 64;
  // A merge with this many members admits a further holder only in place of one.
  std::size_t max_merge_member_count = kMaxMemberCount;

  bool operator==(const ReplicaLimits&) const = default;
};

}  // namespace catena
