// What the scheduler decides about the blocks that replicas cannot read.
#pragma once

#include "recovery/planner.h"

namespace catena::recovery {

// Returns the replicas that may have a block that `destination`, a full member, cannot read.
ReplicaList find_repair_sources(const Zone& zone, const Volume& volume, const Replica& destination);

// Returns whether `member` has yet to ask `holder` for its damaged blocks.
bool may_need_replica(const Zone& zone, const Replica& member, const Replica& holder);

VolumeDamage describe_damage(const Zone& zone, const Volume& volume);

}  // namespace catena::recovery
