#include "drill/written_blocks.h"

#include <gtest/gtest.h>

#include <array>
#include <random>
#include <set>

namespace catena::drill {
namespace {

TEST(WrittenBlocksTest, MatchesSetOfBlocksForEveryStartTime) {
  constexpr std::size_t kBlockCount = 50;
  constexpr int kSecondCount = 12;
  std::mt19937 random(testing::UnitTest::GetInstance()->random_seed());
  std::array<std::uint32_t, kBlockCount> last_windows{};
  WrittenBlocks written_blocks;
  std::vector<std::pair<Duration, std::size_t>> writes;
  for (Duration time = 2s; time < (kSecondCount - 2) * 1s; time += 70ms) {
    const std::size_t block = random() % kBlockCount;
    written_blocks.record(time, 3, last_windows[block]);
    writes.emplace_back(time, block);
  }
  for (int begin = -1; begin < kSecondCount; ++begin) {
    std::set<std::size_t> blocks;
    for (const auto& [time, block] : writes) {
      if (time >= begin * 1s) {
        blocks.insert(block);
      }
    }
    EXPECT_EQ(written_blocks.count_distinct(begin * 1s), 3 * blocks.size());
    EXPECT_EQ(written_blocks.count_distinct((begin * 1s) - 999ms), 3 * blocks.size());
  }
}

}  // namespace
}  // namespace catena::drill
