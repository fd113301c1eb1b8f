#pragma once

#include <deque>
#include <optional>

#include "chain/granted_task.h"

namespace catena {

// Closes the gaps of a replica, as far as the source covers them.
//
// One pass scans the whole volume for one set of versions, which may shrink but never grows, and
// closes exactly those gaps. The cursor is stored after each batch, so a later grant resumes it.
//
// At the space reserve it applies the tombstones that the replica lacks and then ends, so that
// blocks that were trimmed meanwhile do not hold the space that the next grant needs.
//
// It also ends at the first block that the source has lost, so that the next grant tries another
// source. If that one cannot pass the block either, lost blocks are copied as such.
class Backfill final : public GrantedTask {
 public:
  // `refused_block` is the lost block at which an earlier backfill of the replica ended.
  Backfill(ChainContext& context, ReplicaLog& log, proto::Grant grant, Callback on_end,
           std::optional<std::uint64_t>& refused_block)
      : GrantedTask(context, log, std::move(grant), std::move(on_end)),
        refused_block_(refused_block) {}

 private:
  void run() override;
  void handle_reserve_reached() override;
  void apply_tombstones(std::uint64_t first_block);
  void fetch_next_batch();
  void handle_batch(FetchedBlocks fetched);
  void install_next_batch();
  [[nodiscard]] bool accept_lost_blocks(const BlockBatch& batch);
  void handle_installed(std::uint64_t copied_bytes);

  std::optional<std::uint64_t>& refused_block_;
  BackfillCursor fetch_cursor_;
  bool is_last_pass_ = false;
  bool is_fetching_ = false;
  bool is_installing_ = false;
  bool accepts_lost_blocks_ = false;
  std::deque<FetchedBlocks> fetched_batches_;
  std::size_t unsynced_batch_count_ = 0;  // Fetched and not yet durable.
};

}  // namespace catena
