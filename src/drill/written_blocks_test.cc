#include "drill/written_blocks.h"

#include <gtest/gtest.h>

namespace catena::drill {
namespace {

TEST(WrittenBlocksTest, CountsOnlyWindowsThatStartAtOrAfterTheGivenTime) {
  WrittenBlocks blocks{.window = 1s};
  for (const Duration time : {500ms, 2000ms, 2999ms, 4000ms}) {
    blocks.record(time);
  }
  EXPECT_EQ(blocks.count_since(-5s), 4);
  EXPECT_EQ(blocks.count_since(1ms), 3);
  EXPECT_EQ(blocks.count_since(2s), 3);
  EXPECT_EQ(blocks.count_since(2001ms), 1);
  EXPECT_EQ(blocks.count_since(9s), 0);
}

}  // namespace
}  // namespace catena::drill
