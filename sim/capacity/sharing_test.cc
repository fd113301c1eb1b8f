#include "sim/capacity/sharing.h"

#include <gtest/gtest.h>

namespace catena::sim {
namespace {

SharingResult run_on_slow_links(std::vector<ClosedLoopOptions> neighbours) {
  SharingOptions options{.neighbours = std::move(neighbours), .seconds = 3};
  options.zone.link.bytes_per_second = 125e6;
  return run_sharing(options);
}

TEST(SharingTest, BulkWriterKeepsAThirdOfASlowLinkAndAtMostDoublesTheP99) {
  const SharingResult result = run_on_slow_links({ClosedLoopOptions{}});
  EXPECT_GT(result.shared_bytes_per_second, 125e6 / 3);
  EXPECT_LT(result.p99_ratio, 2);
  EXPECT_EQ(result.change_count, 0);
}

TEST(SharingTest, SharesDoNotDependOnSizeDepthOrConnectionCount) {
  const SharingResult result =
      run_on_slow_links({{4 * kKiB, 256}, {64 * kKiB, 32}, {kMiB, 4}, {kMiB, 4, 4}});
  EXPECT_LT(result.share_ratio, 2);
  EXPECT_LT(result.p99_ratio, 2);
}

}  // namespace
}  // namespace catena::sim
