#pragma once

#include "sim/cluster/snapshot_user.h"

namespace catena::sim {

// Creates a volume on a healthy cluster, and runs the operator's commands on it while its chain
// stalls for longer than their attempts last, and while the leader hears only a part of the nodes
// that serve it. A refused command must never commit, a repeated one must commit once, an unforced
// deletion must spare a volume in use, and a reused name must not lead to the deleted volume. Ends
// without faults. `snapshots` may be null.
void check_commands(Cluster& cluster, Workload& workload, SnapshotUser* snapshots);

}  // namespace catena::sim
