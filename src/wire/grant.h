#pragma once

#include <algorithm>
#include <cstdint>

#include "base/block.h"

namespace catena {

// No recovery allocation leaves less than this share of a server's capacity free.
inline constexpr std::uint64_t kSpaceReservePercent = 5;

// One block, and the checksum and header of the reply that carries it.
inline constexpr std::uint64_t kMinGrantBurstBytes = kBlockSize + 512;

// Block replies without a grant have their own share of each budget, because they must not depend
// on the config service. Such a reply has one block and all of its source's coverage, or
// tombstones.
inline constexpr std::uint64_t kMaxUngrantedReplyBytes = 6 * kKiB;
inline constexpr std::uint64_t kMinUngrantedBandwidth = 8 * kKiB;  // Of one server, each way.

// The bits of a grant's id from this one on hold the term of its leader.
inline constexpr unsigned kGrantTermShift = 40;

// Returns the capacity of a grant's token bucket, which no reply exceeds. In any interval of real
// time a grant sends at most its rate times the interval, plus this many bytes.
// `preferred_bytes` raises it above 10 ms of the rate, so that a slow copy needs fewer messages.
constexpr std::uint64_t get_grant_burst_bytes(std::uint64_t bytes_per_second,
                                              std::uint64_t preferred_bytes) {
  return std::max({kMinGrantBurstBytes, bytes_per_second / 100,
                   std::min(preferred_bytes, bytes_per_second / 12)});
}

}  // namespace catena
