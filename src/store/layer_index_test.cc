#include "store/layer_index.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "base/block.h"

namespace catena {
namespace {

constexpr std::uint64_t kChunkBlocks = LayerIndex::kChunkBlocks;

// Applies random changes to an index, and to the exact bounds of its first blocks.
void compare_with_exact_bounds(std::uint64_t max_bytes, LogIndex map_count, bool is_exact) {
  std::mt19937_64 random(max_bytes + map_count);
  const auto memory = std::make_shared<IndexMemory>(IndexMemory{max_bytes});
  LayerIndex index(memory);
  std::vector<LogIndex> expected(5 * kChunkBlocks, 1);
  for (int step = 0; step < 2000; ++step) {
    const std::uint64_t begin = random() % expected.size();
    const std::uint64_t length = 1 + (random() % (random() % 8 == 0 ? 3 * kChunkBlocks : 100));
    const Interval range{begin, std::min(begin + length, expected.size())};
    const auto bounds = std::span(expected).subspan(begin, range.end - begin);
    const LogIndex version = 2 + (random() % map_count);
    if (const std::uint64_t choice = random() % 10; choice == 0) {
      index.reset_bounds(range);
      std::ranges::fill(bounds, 1);
    } else if (choice == 1 && !is_exact) {
      index.lower_bounds(range, version, version - 1);
      std::ranges::replace(bounds, version, LogIndex{version - 1});
      index.release_code(version);
    } else {
      index.raise_bounds(range, version);
      std::ranges::replace_if(bounds, [&](LogIndex bound) { return bound < version; }, version);
    }
    ASSERT_LE(memory->used_bytes, max_bytes);
    for (std::uint64_t block = random() % 61; block < expected.size(); block += 61) {
      ASSERT_GE(index.get_bound(block), expected[block]) << "step=" << step;
      ASSERT_TRUE(!is_exact || index.get_bound(block) == expected[block]) << "step=" << step;
    }
  }
  index.clear();
  EXPECT_EQ(memory->used_bytes, 0);
}

TEST(LayerIndexTest, IsExactWithEnoughMemory) { compare_with_exact_bounds(kMiB, 129, true); }

TEST(LayerIndexTest, IsAnUpperBoundWithoutMemoryOrCodes) {
  for (const std::uint64_t max_bytes : {0, 100, 5000, 10'000, 100'000}) {
    for (const LogIndex map_count : {5, 1000}) {
      compare_with_exact_bounds(max_bytes, map_count, false);
    }
  }
}

TEST(LayerIndexTest, StaysExactWhileSnapshotsRotate) {
  const auto memory = std::make_shared<IndexMemory>(IndexMemory{kMiB});
  LayerIndex index(memory);
  for (LogIndex version = 2; version < 2000; ++version) {
    index.raise_bounds({version, version + 1}, version);
    if (const LogIndex oldest = version - 128; version >= 130) {
      index.lower_bounds({oldest, oldest + 1}, oldest, 1);
      index.release_code(oldest);
    }
  }
  for (std::uint64_t block = 0; block < 2000; ++block) {
    ASSERT_EQ(index.get_bound(block), block < 2000 - 128 ? 1 : block);
  }
}

TEST(LayerIndexTest, TrimOfTheWholeVolumeFreesItsChunks) {
  const auto memory = std::make_shared<IndexMemory>(IndexMemory{kMiB});
  LayerIndex index(memory);
  for (std::uint64_t chunk = 0; chunk < 100; ++chunk) {
    index.raise_bounds({chunk * kChunkBlocks, (chunk * kChunkBlocks) + 1}, 2);
  }
  EXPECT_GE(memory->used_bytes, 100 * kChunkBlocks);
  index.raise_bounds({0, kMaxVolumeBlockCount}, 3);
  EXPECT_LT(memory->used_bytes, kChunkBlocks);
  EXPECT_EQ(index.get_bound(kMaxVolumeBlockCount - 1), 3);
}

}  // namespace
}  // namespace catena
