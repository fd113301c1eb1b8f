#pragma once

#include <cstdint>

#include "base/block.h"

namespace catena {

// A request that transfers more than 64 KiB yields to smaller ones of other volumes.
constexpr bool is_large_transfer(std::uint64_t byte_count) { return byte_count > 64 * kKiB; }

// How large requests affect the other volumes of a server. A chain reports its highest value.
enum class Contention : std::uint8_t {
  kNone = 0,       // No volume sends only small requests.
  kShared = 1,     // Some volume does, so queues must stay short.
  kCongested = 2,  // Some volume does, and the disk's latency is above its target.
};

}  // namespace catena
