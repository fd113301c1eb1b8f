// What the scheduler decides about the blocks that replicas cannot read.
#pragma once

#include "recovery/planner.h"

namespace catena::recovery {

// Returns the reachable replicas that may help with a block that the member `destination` cannot
// read.
ReplicaList find_repair_sources(const Zone& zone, const Volume& volume, const Replica& destination);
// Returns whether `member` has a repair source whose disk has not failed to read the blocks.
bool is_being_repaired(const Zone& zone, const Volume& volume, const Replica& member);

// Returns a holder that `member` has yet to ask for its damaged blocks, or null. Until there is
// none it may need every retained replica, because each answer can make another one useful.
const Replica* find_unasked_holder(const Zone& zone, const Volume& volume, const Replica& member);

// Returns whether damage that the members have reported forbids deleting the retained `replica`.
bool is_needed_for_repair(const Zone& zone, const Volume& volume, const Replica& replica);

// Returns whether `server` may have a block that every other full member has reported as damaged.
bool may_hold_only_intact_block(const Zone& zone, const Volume& volume, ServerIndex server);

// Says in `grant`, a backfill from `source`, which damaged blocks it may copy as lost.
void allow_lost_blocks(const Zone& zone, const Volume& volume, const Replica& source,
                       proto::Grant& grant);

VolumeDamage describe_damage(const Zone& zone, const Volume& volume);

}  // namespace catena::recovery
