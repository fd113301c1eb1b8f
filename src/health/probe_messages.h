#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "base/block.h"
#include "base/ids.h"

namespace catena {

// A kPing and its first kPong have a body of this size, so they take the path of a small request.
// A second kPong follows a write and a sync. It is empty, or is kProbeThrottle.
inline constexpr std::size_t kProbeSize = kBlockSize;

// The server has enough other observers, so this one must probe at most once in kEvidenceLifetime.
// Earlier versions take any body that is shorter than a Duration for an empty one.
inline constexpr std::array kProbeThrottle{std::byte{1}};

// Asks a member to probe the other members. It forwards a gateway's request to its neighbors.
struct ProbeRequest {
  VolumeId volume = 0;
};

}  // namespace catena
