#pragma once

#include "chain/context.h"
#include "chain/replica_log.h"

// What the repair of one block for a guest and the repair of ranges under a grant have in common.

namespace catena {

// Adds `blocks` to the damaged blocks of the layer with `version`, and reports them if any is new.
void record_damage(ChainContext& context, ReplicaLog& log, LogIndex version,
                   const IntervalSet& blocks);

// Asks for another repair of the damaged blocks, which begins by reading them again.
void request_damage_check(ChainContext& context, ReplicaLog& log);

// Returns the query for whatever another replica holds in `range` of `layer`.
BlockQuery make_repair_query(const ReplicaLog& log, Layer layer, Interval range);

// Turns the reply to a repair query that began at `first_block` into a batch for a replica with
// `commit_index`. The batch has a tombstone of version 0 where the source has nothing.
// It ends before the first write that the replica has yet to commit,
// and fetched.next_block is then the end of that write.
BlockBatch make_repair_batch(std::uint64_t first_block, FetchedBlocks& fetched,
                             LogIndex commit_index);

}  // namespace catena
