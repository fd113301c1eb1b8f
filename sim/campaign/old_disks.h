#pragma once

#include "sim/cluster/workload.h"

namespace catena::sim {

// Creates a volume on a healthy cluster without volumes, and brings any number of its members back
// from power losses on old or blank disks. The operator never accepts a loss, so the volume's
// checker expects every acknowledged write. If no stamp may cover the last writes, one member keeps
// its current disk. Ends with a healthy cluster.
void check_old_disks(Cluster& cluster, Workload& workload);

}  // namespace catena::sim
