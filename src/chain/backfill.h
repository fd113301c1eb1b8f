#pragma once

#include <deque>

#include "chain/granted_task.h"

namespace catena {

// Closes the gaps of a replica, as far as the source covers them.
//
// One pass scans the whole volume for one set of versions of one layer, which may shrink but
// never grows, and closes exactly those gaps. The cursor is stored after each batch, so a later
// grant resumes it.
//
// At the space reserve it applies the tombstones that the replica lacks and then ends, so that
// blocks that were trimmed meanwhile do not hold the space that the next grant needs.
//
// It also ends at a block that the source has lost, unless the grant accepts that. The leader then
// tries another source, or has this one repaired.
class Backfill final : public GrantedTask {
 public:
  using GrantedTask::GrantedTask;

 private:
  void run() override;
  void handle_restart() override;
  void handle_reserve_reached() override;
  void apply_tombstones(LayerCursor cursor);
  [[nodiscard]] IntervalSet get_unfinished_gaps() const;
  void fetch_next_batch();
  void handle_batch(FetchedBlocks fetched);
  void install_next_batch();
  [[nodiscard]] bool accept_lost_blocks(const BlockBatch& batch);
  void handle_installed(std::uint64_t copied_bytes);

  BackfillCursor fetch_cursor_;
  Layer layer_;                    // Of the pass.
  bool is_last_pass_ = false;      // Of its layer.
  IntervalSet finished_versions_;  // Of the layers in which the source can close no further gap.
  bool is_at_gap_limit_ = false;   // In one of those layers.
  bool is_fetching_ = false;
  bool is_installing_ = false;
  std::deque<FetchedBlocks> fetched_batches_;
  std::size_t unsynced_batch_count_ = 0;  // Fetched and not yet durable.
};

}  // namespace catena
