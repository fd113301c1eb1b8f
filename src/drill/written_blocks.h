#pragma once

#include <cstdint>
#include <vector>

#include "base/clock.h"

namespace catena::drill {

// Counts the distinct blocks that were written since a time which is known only afterwards. A write
// is the first to its block since then if the block's previous write precedes that time.
struct WrittenBlocks {
  // `last_window` is the state of the written block, which is 0 before its first write.
  void record(Duration time, std::uint32_t weight, std::uint32_t& last_window);
  // Counts from the first window that starts at or after `begin`.
  [[nodiscard]] std::uint64_t count_distinct(Duration begin) const;

  Duration window = 1s;
  // Indexed by the window of a write, then by 1 + the window of the block's previous write.
  std::vector<std::vector<std::uint32_t>> counts;
};

}  // namespace catena::drill
