#include "base/latency_histogram.h"

#include <gtest/gtest.h>

namespace catena {
namespace {

TEST(LatencyHistogramTest, EachBucketStartsAtItsLowerBound) {
  for (std::size_t bucket = 1; bucket < LatencyHistogram::kBucketCount; ++bucket) {
    const Duration bound = LatencyHistogram::get_lower_bound(bucket);
    EXPECT_EQ(LatencyHistogram::get_bucket(bound), bucket);
    EXPECT_EQ(LatencyHistogram::get_bucket(bound - 1ns), bucket - 1);
  }
  EXPECT_EQ(LatencyHistogram::get_bucket(0ns), 0);
  EXPECT_EQ(LatencyHistogram::get_bucket(24h), LatencyHistogram::kBucketCount - 1);
}

TEST(LatencyHistogramTest, QuantilesOfAUniformDistributionAreInterpolated) {
  LatencyHistogram histogram;
  EXPECT_EQ(histogram.get_quantile(0.99), 0ns);
  for (int index = 1; index <= 10'000; ++index) {
    histogram.add_latency(index * 1us);
  }
  EXPECT_NEAR(to_seconds(histogram.get_quantile(0.5)), 0.005, 0.0001);
  EXPECT_NEAR(to_seconds(histogram.get_quantile(0.99)), 0.0099, 0.0003);
}

}  // namespace
}  // namespace catena
