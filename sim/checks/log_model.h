#pragma once

#include <array>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "chain/record.h"
#include "wire/snapshot.pb.h"

namespace catena::sim {

// The first eight bytes of each sector of a block, which identify what a guest has written there.
using BlockContent = std::array<std::uint64_t, kBlockSize / kSectorSize>;

// What a record does, without a reference to its data.
struct RecordEffect {
  Interval range;
  std::vector<BlockContent> blocks;  // Empty for a trim.
  std::optional<proto::SnapshotChange> change;
};

BlockContent summarize_block(ByteSpan block);
RecordEffect summarize_effect(const Record& record);

// The content that the committed log of one volume defines, for the live volume and for every
// snapshot that has ever existed. It copies whole views, and so shares no logic with the layers.
class LogModel {
 public:
  struct Block {
    LogIndex version = 0;
    BlockContent content{};
  };
  using View = std::map<std::uint64_t, Block>;  // The blocks that hold data.

  struct Snapshot {
    std::string name;
    LogIndex index = 0;
    View blocks;
    std::uint64_t previous_id = 0;  // It may be deleted.
    IntervalSet changed_blocks;     // Since that snapshot.
    bool is_hidden = false;
    bool is_deleted = false;
  };

  // Takes the records in the order of the log, and ignores repeated ones.
  void apply_record(LogIndex index, const RecordEffect& effect);

  [[nodiscard]] LogIndex get_last_index() const { return last_index_; }
  [[nodiscard]] std::uint64_t get_revert_count() const { return revert_count_; }
  [[nodiscard]] const View& get_live_blocks() const { return live_blocks_; }
  // By id.
  [[nodiscard]] const std::map<std::uint64_t, Snapshot>& get_snapshots() const {
    return snapshots_;
  }
  [[nodiscard]] bool has_snapshots() const;
  // Returns the blocks that were written or trimmed between two snapshots.
  [[nodiscard]] IntervalSet find_changes(std::uint64_t since_id, std::uint64_t id) const;
  // Returns the number of blocks that a full replica must store.
  [[nodiscard]] std::uint64_t count_used_blocks() const;

  bool is_exact = true;             // Until a rollback to an unknown state.
  std::function<void()> on_revert;  // Runs once the live volume is reverted.

 private:
  void apply_change(LogIndex index, const proto::SnapshotChange& change);

  LogIndex last_index_ = 0;
  std::uint64_t revert_count_ = 0;
  View live_blocks_;
  std::uint64_t last_snapshot_id_ = 0;
  IntervalSet changed_blocks_;  // Since that snapshot.
  std::map<std::uint64_t, Snapshot> snapshots_;
};

}  // namespace catena::sim
