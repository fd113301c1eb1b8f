#pragma once

#include <algorithm>
#include <cstdint>

#include "base/block.h"

namespace catena {

// No recovery allocation leaves less than this share of a server's capacity free.
inline constexpr std::uint64_t kSpaceReservePercent = 5;

// One block, and the checksum and header of the reply that carries it.
inline constexpr std::uint64_t kMinGrantBurstBytes = kBlockSize + 512;

// Returns the capacity of a grant's token bucket, which no reply exceeds. In any interval of real
// time a grant sends at most its rate times the interval, plus this many bytes.
constexpr std::uint64_t get_grant_burst_bytes(std::uint64_t bytes_per_second) {
  return std::max<std::uint64_t>(kMinGrantBurstBytes, bytes_per_second / 100);
}

}  // namespace catena
