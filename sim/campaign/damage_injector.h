#pragma once

#include "sim/cluster/workload.h"

namespace catena::sim {

using BlocksByVolume = std::map<VolumeId, LayerBlocks>;

// Returns the unreadable blocks of each full replica on each server's disk.
std::map<NodeId, BlocksByVolume> read_disks(Cluster& cluster);

// Flips a bit in `share` of the written blocks in `offsets`.
void damage_area(Random& random, Node& node, Interval offsets, double share);

// Stops the servers of an idle cluster, damages data blocks and map pages on any number of them,
// may erase one disk, and starts them again, except some that have a delete order. It then allows
// EIO for the blocks that no disk has intact, which it finds in snapshots of the disks, and for
// those that the DamageMonitor gives up later.
void damage_servers(Cluster& cluster, Workload& workload);

// Scrubs until only those blocks are damaged, and checks that the config service reports them.
// No further block may be lost afterwards.
void check_reported_damage(Cluster& cluster, Workload& workload);

// Writes or trims the blocks for which EIO is allowed.
void overwrite_lost_blocks(Cluster& cluster, Workload& workload);

}  // namespace catena::sim
