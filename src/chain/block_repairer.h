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
  void read_repairing(LogIndex view_index, Interval range,
                      Store::Completion<ReadResult> completion);

 private:
  struct Target {
    std::uint64_t block = 0;
    LogIndex version = 0;  // Of its layer.

    auto operator<=>(const Target&) const = default;
    [[nodiscard]] Interval get_range() const { return {block, block + 1}; }
  };

  struct Repair {
    Layer layer;
    std::vector<NodeId> remaining_peers;
    bool may_have_unreachable_copy = false;
    std::optional<LogIndex> lost_version;
    std::vector<Completion> completions;
  };

  // Completes a read of `range` in which `content` stands for `block`.
  void read_around_block(LogIndex view_index, Interval range, std::uint64_t block,
                         const BlockData& content, Store::Completion<ReadResult> completion);
  void repair(Target target, Completion completion);
  void fetch_from_next_peer(Target target);
  void install(Target target, FetchedBlocks fetched);
  void verify(Target target);
  void complete(Target target, const Result<BlockData>& result);

  // If the layout has changed, completes the repair so that its readers begin again.
  [[nodiscard]] bool abandon_if_outdated(Target target);

  ChainContext& context_;
  ReplicaLog& log_;
  std::map<Target, Repair> repairs_;
  Lifetime lifetime_;
};

}  // namespace catena
