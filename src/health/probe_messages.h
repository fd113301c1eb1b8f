#pragma once

#include <cstdint>

#include "base/block.h"
#include "base/ids.h"

namespace catena {

// A kPing and its first kPong have a body of this size, so they take the path of a small request.
// A second, empty kPong follows a write and a sync.
inline constexpr std::size_t kProbeSize = kBlockSize;

// Asks a member to probe the other members. It forwards a gateway's request to its neighbors.
struct ProbeRequest {
  VolumeId volume = 0;
};

}  // namespace catena
