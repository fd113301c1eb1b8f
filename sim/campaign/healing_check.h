#pragma once

#include <cstdint>

#include "sim/cluster/workload.h"

namespace catena::sim {

enum class LastingFault : std::uint8_t {
  kCrashLoop,
  kMaintenance,  // Of two stopped members.
  kBlockedDrain,
  kHungDisk,
  kHungReads,
  kPartialPartition,  // A member reaches no other storage server.
};

// Checks that volumes regain the copies for which there is room while `fault` lasts, and then ends
// it. Requires at least four servers and a replace_delay of seconds.
void check_healing_during_fault(Cluster& cluster, Workload& workload, LastingFault fault);

}  // namespace catena::sim
