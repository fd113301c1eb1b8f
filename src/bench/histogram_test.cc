#include "bench/histogram.h"

#include <gtest/gtest.h>

#include <array>

namespace catena::bench {
namespace {

TEST(HistogramTest, QuantilesOfMergedHistogramsAreWithinTwoPercent) {
  std::array<Histogram, 2> histograms;
  for (int index = 1; index <= 100000; ++index) {
    histograms[index % 2].record(index * 10us);
  }
  histograms[0].merge(histograms[1]);
  for (const double quantile : {0.0001, 0.01, 0.5, 0.99, 0.999}) {
    const double seconds = to_seconds(histograms[0].get_quantile(quantile));
    EXPECT_GE(seconds, quantile);
    EXPECT_LE(seconds, quantile * 1.02);
  }
  EXPECT_EQ(histograms[0].get_quantile(1), 1s);
  EXPECT_EQ(Histogram().get_quantile(0.5), 0s);
}

}  // namespace
}  // namespace catena::bench
