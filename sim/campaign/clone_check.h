#pragma once

#include "sim/cluster/cluster.h"

namespace catena::sim {

// For a healthy cluster with space and without lost blocks. Requires that every flattening ends and
// returns its bandwidth, and that a hidden volume keeps only the snapshots that clones read.
void check_settled_clones(Cluster& cluster);

}  // namespace catena::sim
