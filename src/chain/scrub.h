#pragma once

#include "chain/granted_task.h"
#include "chain/range_map.h"

namespace catena {

// Reads and verifies every block of a replica, compares its versions with the source's, and
// replaces what is damaged or outdated. The source paces the work as if it sent the blocks.
class Scrub final : public GrantedTask {
 public:
  using GrantedTask::GrantedTask;

 private:
  void run() override { compare_from(0); }
  void compare_from(std::uint64_t first_block);
  void verify_local_blocks(Interval remaining);
  void find_outdated_blocks();
  void repair_next_block();

  Interval range_;
  IntervalSet comparable_versions_;  // What this replica covered before the source was asked.
  RangeMap source_map_;
  RangeMap local_map_;
  std::vector<std::uint64_t> blocks_to_repair_;
};

}  // namespace catena
