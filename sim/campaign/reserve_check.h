#pragma once

#include "sim/cluster/workload.h"

namespace catena::sim {

// Returns `options` with servers and budgets for check_space_reserve.
ClusterOptions draw_reserve_options(Random& random, ClusterOptions options);

// Checks promise 4 in a zone that is 76 to 86% full and loses servers for a while. Its guests only
// overwrite, so every further block is recovery's: no server may fall below the reserve, no write
// may fail, and no volume may keep changing its chain. Requires a new cluster.
void check_space_reserve(Cluster& cluster, Workload& workload);

}  // namespace catena::sim
