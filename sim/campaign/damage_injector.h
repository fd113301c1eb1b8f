#pragma once

#include <map>

#include "sim/cluster/workload.h"

namespace catena::sim {

// Flips a bit in `share` of the written blocks in `offsets`.
void damage_area(Random& random, Node& node, Interval offsets, double share);

// By volume and server: the blocks that are intact only on a replica that a move may delete, which
// is any replica of a volume that has more than three.
using SurplusBlocks = std::map<VolumeId, std::map<NodeId, IntervalSet>>;

// Stops the servers of an idle cluster, damages data blocks and map pages on any number of them,
// may erase one disk, and starts them again, except some that have a delete order. It then allows
// EIO for the returned blocks and those that no disk has intact, which it finds in snapshots of the
// disks.
SurplusBlocks damage_servers(Cluster& cluster, Workload& workload);

// Scrubs until only those blocks are damaged, and checks that the config service reports them. One
// of `surplus_blocks` may be lost only by a delete order that preceded the report of its damage.
void check_reported_damage(Cluster& cluster, Workload& workload,
                           const SurplusBlocks& surplus_blocks);

// Writes or trims the blocks for which EIO is allowed.
void overwrite_lost_blocks(Cluster& cluster, Workload& workload);

}  // namespace catena::sim
