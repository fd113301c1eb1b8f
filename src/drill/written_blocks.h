#pragma once

#include <cstdint>
#include <vector>

#include "base/clock.h"

namespace catena::drill {

// Counts the blocks that were written since a time which is known only afterwards.
struct WrittenBlocks {
  // Call it once for each block, with the time of its last write.
  void record(Duration time);
  // Counts from the first window that starts at or after `begin`.
  [[nodiscard]] std::uint64_t count_since(Duration begin) const;

  Duration window = 50ms;
  std::vector<std::uint32_t> counts;  // By window.
};

}  // namespace catena::drill
