#include "chain/range_map.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "chain/damage.h"

namespace catena {
namespace {

using testing::ElementsAre;
using enum ExtentKind;

TEST(RangeMapTest, VersionBoundsAreLoweredToTheRequestedVersions) {
  BlockBatch batch{{{0, 1, 90, kMergedTombstone},
                    {1, 1, 15, kLost},
                    {2, 1, 4, kMergedTombstone},
                    {3, 1, 21, kMergedTombstone},
                    {4, 1, 6, kTombstone}}};
  lower_version_bounds(batch, {{5, 10}, {20, 30}});
  EXPECT_THAT(batch.extents,
              ElementsAre(Extent{0, 1, 29, kMergedTombstone}, Extent{1, 1, 9, kLost},
                          Extent{3, 1, 21, kMergedTombstone}, Extent{4, 1, 6, kTombstone}));
}

TEST(RangeMapTest, RepairBatchHasNoVersionAboveTheCommitIndex) {
  FetchedBlocks fetched{.next_block = 8, .batch = {{{0, 8, 90, kMergedTombstone}}}};
  EXPECT_THAT(make_repair_batch(0, fetched, 40).extents,
              ElementsAre(Extent{0, 8, 40, kMergedTombstone}));
}

}  // namespace
}  // namespace catena
