#include "recovery/grant_estimator.h"

#include <gtest/gtest.h>

#include "base/block.h"

namespace catena::recovery {
namespace {

TEST(GrantEstimatorTest, SlowerReportsLowerTheRateWithTheirSquareRoot) {
  const auto learn_rate = [](Duration overhead) {
    GrantEstimator estimator;
    for (int count = 0; count < 200; ++count) {
      estimator.record_duration(0, kMiB, overhead);
    }
    return static_cast<double>(estimator.get_efficient_rate(100 * kKiB));
  };
  EXPECT_NEAR(learn_rate(4ms) / learn_rate(64ms), 4, 0.01);
}

TEST(GrantEstimatorTest, ScalesABoundByTheShareThatRecentBackfillsCopied) {
  GrantEstimator estimator;
  EXPECT_EQ(estimator.estimate_bytes(kMiB), kMiB);
  estimator.record_size(kGiB / 4, kGiB);
  EXPECT_EQ(estimator.estimate_bytes(kMiB), kMiB / 4);
}

}  // namespace
}  // namespace catena::recovery
