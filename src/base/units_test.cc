#include "base/units.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/block.h"

namespace catena {
namespace {

TEST(UnitsTest, EverySpellingOfASizeIsEqual) {
  for (const char* text : {"1G", "1g", "1GB", "1GiB", "1gib", "1Gi", " 1 GB\r", "1024M", "1.0G",
                           "1073741824", "1073741824 bytes", "0.0009765625T"}) {
    EXPECT_EQ(parse_size(text).value_or(0), kGiB) << text;
  }
}

TEST(UnitsTest, InvalidSizeErrorNamesTheValue) {
  for (const char* text : {"", "G", "-1G", "1X", "1GG", "1,5G", "1.5", "1.2.3G", "1e9", "8E",
                           "99999999999999999999", "1 000", "1Gbit"}) {
    const Result<std::uint64_t> size = parse_size(text);
    ASSERT_FALSE(size) << text;
    EXPECT_THAT(size.error().message, testing::HasSubstr(fmt::format("'{}'", text)));
  }
}

TEST(UnitsTest, RateAcceptsPerSecondSuffix) {
  EXPECT_EQ(parse_rate("100 MiB/s").value_or(0), 100 * kMiB);
  EXPECT_EQ(parse_rate("100M").value_or(0), 100 * kMiB);
  EXPECT_FALSE(parse_rate("100Mbps"));
}

TEST(UnitsTest, EverySpellingOfADurationIsEqual) {
  for (const char* text : {"90s", "1m30s", "1.5m", "1 min 30 sec", "90000ms", "90 Seconds"}) {
    EXPECT_EQ(parse_duration(text).value_or(0s), 90s) << text;
  }
  EXPECT_EQ(parse_duration("0").value_or(1s), 0s);
}

TEST(UnitsTest, InvalidDurationIsRefused) {
  for (const char* text : {"", "10", "s", "-1s", "1m30", "1x", "999999d", "100000d100000d"}) {
    EXPECT_FALSE(parse_duration(text)) << text;
  }
}

TEST(UnitsTest, FormatsSizesAndDurations) {
  EXPECT_EQ(format_size(512), "512 B");
  EXPECT_EQ(format_size(1536 * kMiB), "1.5 GiB");
  EXPECT_EQ(format_size(1000 * kMiB), "1000 MiB");
  EXPECT_EQ(format_exact_size(1536 * kMiB), "1536M");
  EXPECT_EQ(format_exact_size(0), "0");
  EXPECT_EQ(format_duration(90s), "1m30s");
}

}  // namespace
}  // namespace catena
