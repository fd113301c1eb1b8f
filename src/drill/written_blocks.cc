#include "drill/written_blocks.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace catena::drill {

void WrittenBlocks::record(Duration time, std::uint32_t weight, std::uint32_t& last_window) {
  const std::size_t index = time / window;
  const std::uint32_t previous = std::exchange(last_window, index + 1);
  if (previous <= index) {
    counts.resize(std::max(counts.size(), index + 1));
    counts[index].resize(index + 1);
    counts[index][previous] += weight;
  }
}

std::uint64_t WrittenBlocks::count_distinct(Duration begin) const {
  const std::ptrdiff_t first = std::max<std::ptrdiff_t>((begin + window - 1ns) / window, 0);
  std::uint64_t sum = 0;
  for (std::ptrdiff_t index = first; index < std::ssize(counts); ++index) {
    const std::vector<std::uint32_t>& row = counts[index];
    sum = std::accumulate(row.begin(), row.begin() + std::min(first + 1, std::ssize(row)), sum);
  }
  return sum;
}

}  // namespace catena::drill
