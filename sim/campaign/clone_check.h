#pragma once

#include <string>
#include <vector>

#include "sim/cluster/workload.h"

namespace catena::sim {

// Clones the first volume of the idle `workload` several times, each with guests of its own.
// Returns the names that it has requested.
std::vector<std::string> start_guests_on_clones(Cluster& cluster, Workload& workload);
// Requests the flattening after `delay`, whatever has become of the clone by then.
void start_flattening(Cluster& cluster, const std::string& name, Duration delay);

// For a healthy cluster with space and without lost blocks. Requires that every flattening ends and
// returns its bandwidth, and that a hidden volume keeps only what its clones read.
void check_settled_clones(Cluster& cluster);

}  // namespace catena::sim
