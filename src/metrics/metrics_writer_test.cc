#include "metrics/metrics_writer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>

namespace catena {
namespace {

using testing::HasSubstr;

TEST(MetricsWriterTest, GroupsSamplesOfOneNameAndEscapesLabels) {
  MetricsWriter writer;
  writer.add_gauge("first", "Help.", 1, {{"rack", "a\"b\\c\nd"}});
  writer.add_counter("second_total", "Help.", 2);
  writer.set_common_labels({{"thread", "1"}});
  writer.add_gauge("first", "Help.", 3);
  EXPECT_THAT(writer.format(), HasSubstr(R"(# TYPE catena_first gauge
catena_first{rack="a\"b\\c\nd"} 1
catena_first{thread="1"} 3
)"));
}

TEST(MetricsWriterTest, HistogramBucketsAreCumulative) {
  MetricsWriter writer;
  writer.add_histogram("seconds", "Help.", std::array{0.5, 2.0},
                       std::array<std::uint64_t, 3>{1, 2, 4}, 20);
  EXPECT_THAT(writer.format(), HasSubstr(R"(catena_seconds_count 7
catena_seconds_sum 20
catena_seconds_bucket{le="0.5"} 1
catena_seconds_bucket{le="2"} 3
catena_seconds_bucket{le="+Inf"} 7
)"));
}

}  // namespace
}  // namespace catena
