#pragma once

#include "chain/granted_task.h"
#include "chain/range_map.h"

namespace catena {

// Reads and verifies every block of a replica, compares its versions with the source's, and
// replaces what is damaged or outdated. The source paces the work as if it sent the blocks. Blocks
// that the source cannot supply remain among the replica's damaged blocks, and the scrub continues.
//
// It visits the layers from the oldest on, and of a merged one only the versions that it has not
// verified yet. A later grant resumes an interrupted scrub. Under a
// REPAIR grant it visits only those damaged blocks.
class Scrub final : public GrantedTask {
 public:
  using GrantedTask::GrantedTask;

 private:
  void run() override;
  void handle_restart() override { handle_end(); }
  void handle_end() override;
  void handle_reserve_reached() override;
  void select_remaining_blocks();
  void select_layer(ScrubCursor cursor);
  void compare_next_range();
  void verify_blocks(std::move_only_function<void(const RangeMap&)> callback);
  void add_outdated_blocks(const RangeMap& source_map, const RangeMap& local_map);
  void repair_next_range();
  void repair_range(Interval range, LogIndex first_covered_version);
  void verify_repairs();
  [[nodiscard]] bool is_source_behind(LogIndex source_commit_index) const;

  Layer layer_;
  Interval versions_ = kVersionRange;  // See ScrubCursor. Only the lower bound selects blocks.
  IntervalSet remaining_blocks_;       // Of `layer_`.
  std::uint64_t damage_sequence_ = 0;  // The replica's, unless others changed it.
  IntervalSet comparable_versions_;    // What this replica covered before the source was asked.
  bool is_source_exhausted_ = true;    // Asking it again would not help.
  bool has_source_read_error_ = false;

  Interval range_;
  std::vector<Extent> lost_extents_;  // In `range_`, before the repairs.
  IntervalSet blocks_to_repair_;
  Interval fetched_range_;  // Of the running install.
  std::uint64_t fetched_block_count_ = 0;
  bool has_unverified_repair_ = false;
};

}  // namespace catena
