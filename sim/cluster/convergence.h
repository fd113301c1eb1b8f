#pragma once

#include "sim/cluster/cluster.h"

namespace catena::sim {

// Not the constant of the recovery scheduler, which the checks must not trust.
inline constexpr std::uint32_t kCopyCount = 3;

admin::ClusterStatus get_cluster_status(Cluster& cluster);

// Stops `server` for good and removes it from the cluster.
void decommission_server(Cluster& cluster, NodeId server);

// Runs the world until the config service reports that every volume is healthy and that no replica
// or reservation is left over.
void wait_until_healthy(Cluster& cluster);

// Turns on the scrub until `check` succeeds, and waits until that has ended.
void scrub_until(Cluster& cluster, const std::function<Status()>& check);
// Turns on the scrub until the disk of `server` has no damage, and waits until that has ended.
void scrub_until_repaired(Cluster& cluster, NodeId server);

// Runs the world until the disks hold three identical copies of every volume and no other replica.
// They must never hold a leaked or damaged block, and each copy must use exactly the space of the
// volume and its snapshots.
void check_healed_stores(Cluster& cluster);

}  // namespace catena::sim
