#include "bench/written_blocks.h"

#include <gtest/gtest.h>

#include <array>
#include <random>
#include <set>

namespace catena::bench {
namespace {

TEST(WrittenBlocksTest, MatchesSetOfBlocksForEveryPeriod) {
  constexpr std::size_t kBlockCount = 50;
  constexpr int kSecondCount = 12;
  std::mt19937 random(testing::UnitTest::GetInstance()->random_seed());
  std::array<std::uint32_t, kBlockCount> last_windows{};
  std::array<WrittenBlocks, 2> halves;
  std::vector<std::pair<Duration, std::size_t>> writes;
  for (Duration time = 2s; time < (kSecondCount - 2) * 1s; time += 70ms) {
    const std::size_t block = random() % kBlockCount;
    halves[block % 2].record(time, 3, last_windows[block]);
    writes.emplace_back(time, block);
  }
  halves[0].merge(halves[1]);
  for (int begin = -1; begin < kSecondCount; ++begin) {
    for (int end = begin; end < kSecondCount; ++end) {
      std::set<std::size_t> blocks;
      for (const auto& [time, block] : writes) {
        if (time >= begin * 1s && time < end * 1s) {
          blocks.insert(block);
        }
      }
      EXPECT_EQ(halves[0].count_distinct(begin * 1s, end * 1s), 3 * blocks.size());
    }
  }
}

}  // namespace
}  // namespace catena::bench
