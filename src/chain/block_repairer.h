#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "base/lifetime.h"
#include "chain/context.h"
#include "chain/replica_log.h"

namespace catena {

// Replaces a damaged block that a guest request waits for with the copy of another member or a
// retained replica.
class BlockRepairer {
 public:
  // The value is the block if the store has no space for it, and otherwise empty. The error is
  // kCorruption if no good copy exists, and kUnavailable if one may exist on a server that cannot
  // be asked now.
  using Completion = std::move_only_function<void(const Result<BlockData>&)>;

  BlockRepairer(ChainContext& context, ReplicaLog& log) : context_(context), log_(log) {}

  // Like Store::read, but repairs damaged blocks first.
  void read_repairing(Interval range, Store::Completion<ReadResult> completion);

 private:
  struct Repair {
    std::vector<NodeId> remaining_peers;
    bool may_have_unreachable_copy = false;
    std::optional<LogIndex> lost_version;
    std::vector<Completion> completions;
  };

  // Completes a read of `range` in which `content` stands for `block`.
  void read_around_block(Interval range, std::uint64_t block, const BlockData& content,
                         Store::Completion<ReadResult> completion);
  void repair(std::uint64_t block, Completion completion);
  void fetch_from_next_peer(std::uint64_t block);
  void install(std::uint64_t block, FetchedBlocks fetched);
  void verify(std::uint64_t block);
  void complete(std::uint64_t block, const Result<BlockData>& result);

  ChainContext& context_;
  ReplicaLog& log_;
  std::map<std::uint64_t, Repair> repairs_;
  Lifetime lifetime_;
};

}  // namespace catena
