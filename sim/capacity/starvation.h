#pragma once

#include "sim/capacity/capacity_zone.h"

namespace catena::sim {

// The least values of heavy-tailed distributions. They must differ.
struct PathDelays {
  Duration usual = 1ms;
  Duration starved = 10ms;
};

// Makes the zone resemble virtual machines on oversubscribed hosts, for the rest of the run. Every
// network path has heavy-tailed delays. At any time `share` of the storage hosts are starved, each
// for 20 to 40 s at a time: they lose half of their processor time, and their delays are ten times
// as long. Requires 0 <= share <= 1.
void start_starvation(CapacityZone& zone, double share, PathDelays delays = {});

}  // namespace catena::sim
