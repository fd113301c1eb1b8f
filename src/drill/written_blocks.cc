#include "drill/written_blocks.h"

#include <algorithm>
#include <numeric>

namespace catena::drill {

void WrittenBlocks::record(Duration time) {
  const std::size_t index = time / window;
  counts.resize(std::max(counts.size(), index + 1));
  ++counts[index];
}

std::uint64_t WrittenBlocks::count_since(Duration begin) const {
  const std::ptrdiff_t first =
      std::clamp<std::ptrdiff_t>((begin + window - 1ns) / window, 0, std::ssize(counts));
  return std::accumulate(counts.begin() + first, counts.end(), std::uint64_t{0});
}

}  // namespace catena::drill
