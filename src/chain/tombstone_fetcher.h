#pragma once

#include "base/lifetime.h"
#include "chain/context.h"
#include "chain/replica_log.h"

namespace catena {

// Returns the query for the next tombstones in the gaps of `log`, or nullopt after the last layer.
std::optional<BlockQuery> make_tombstone_query(const ReplicaLog& log, LayerCursor cursor);
// Turns the reply to that query into a batch for `log`, and returns the cursor after it.
LayerCursor prepare_tombstone_batch(const ReplicaLog& log, FetchedBlocks& fetched);

// Frees the blocks of a partial member that were trimmed while it was away. The member stores every
// new write, so they would fill its server while its backfill waits for a grant.
class TombstoneFetcher {
 public:
  TombstoneFetcher(ChainContext& context, ReplicaLog& log, NodeId head)
      : context_(context), log_(log), head_(head) {}

  // Starts or continues one pass over the replica if its server is short of space. No timer repeats
  // a failed fetch: only a new record shows that `head` still has the history of this replica.
  void resume_pass();

 private:
  void install_tombstones(Result<FetchedBlocks> fetched);

  ChainContext& context_;
  ReplicaLog& log_;
  NodeId head_;
  LayerCursor cursor_;
  bool is_running_ = false;
  Lifetime lifetime_;
};

}  // namespace catena
