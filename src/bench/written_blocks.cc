#include "bench/written_blocks.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace catena::bench {

void WrittenBlocks::record(Duration time, std::uint32_t weight, std::uint32_t& last_window) {
  const std::size_t index = time / window;
  const std::uint32_t previous = std::exchange(last_window, index + 1);
  if (previous <= index) {
    counts.resize(std::max(counts.size(), index + 1));
    counts[index].resize(index + 1);
    counts[index][previous] += weight;
  }
}

void WrittenBlocks::merge(const WrittenBlocks& other) {
  window = other.window;
  counts.resize(std::max(counts.size(), other.counts.size()));
  for (std::size_t index = 0; index < other.counts.size(); ++index) {
    const std::vector<std::uint32_t>& row = other.counts[index];
    counts[index].resize(std::max(counts[index].size(), row.size()));
    std::transform(row.begin(), row.end(), counts[index].begin(), counts[index].begin(),
                   std::plus());
  }
}

std::uint64_t WrittenBlocks::count_distinct(Duration begin, Duration end) const {
  const auto find_window = [&](Duration time) {
    return std::clamp<std::ptrdiff_t>(time / window, 0, std::ssize(counts));
  };
  const std::ptrdiff_t first = find_window(begin);
  std::uint64_t sum = 0;
  for (std::ptrdiff_t index = first; index < find_window(end + window - 1ns); ++index) {
    const std::vector<std::uint32_t>& row = counts[index];
    sum = std::accumulate(row.begin(), row.begin() + std::min(first + 1, std::ssize(row)), sum);
  }
  return sum;
}

}  // namespace catena::bench
