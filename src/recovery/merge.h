// Which replicas of a volume without a full member are needed for the writes that they hold.
#pragma once

#include "recovery/planner.h"

namespace catena::recovery {

// Returns the indexes that none of `replicas` is known to cover. A replica outside the last epoch
// lacks all indexes after its log.
IntervalSet find_uncovered_indexes(const Volume& volume, const ReplicaList& replicas);

// Removes the one of `members` that covers least among those that add nothing to the others.
// Returns false if there is none.
bool remove_redundant_member(const Volume& volume, ReplicaList& members);

// Adds `holder` if `members` has fewer than `max_member_count` entries, or else if it covers an
// index that they lack and one of them is redundant. The backfills of a merge make members
// redundant.
void add_merge_member(const Volume& volume, ReplicaList& members, const Replica& holder,
                      std::size_t max_member_count);

// Returns whether the replica on `server` may hold a write that no other intact disk is known to.
bool is_sole_holder(const Zone& zone, const Volume& volume, ServerIndex server);

}  // namespace catena::recovery
