#pragma once

#include <cstdint>
#include <vector>

#include "base/clock.h"

namespace catena::bench {

// Counts the distinct blocks that were written in a period which is chosen only afterwards. A write
// is the first to its block in a period if the block's previous write precedes the period.
struct WrittenBlocks {
  // `last_window` is the state of the written block, which is 0 before its first write.
  void record(Duration time, std::uint32_t weight, std::uint32_t& last_window);
  // Adds the writes of other blocks.
  void merge(const WrittenBlocks& other);
  // Includes the whole of each window that overlaps [begin, end).
  [[nodiscard]] std::uint64_t count_distinct(Duration begin, Duration end) const;

  Duration window = 1s;
  // Indexed by the window of a write, then by 1 + the window of the block's previous write.
  std::vector<std::vector<std::uint32_t>> counts;
};

}  // namespace catena::bench
