#include "store/read_watchdog.h"

#include <gtest/gtest.h>

namespace catena {
namespace {

TEST(ReadWatchdogTest, LongQueueThatMakesProgressIsNoHang) {
  constexpr int kReadCount = 100;
  ReadWatchdog watchdog;
  std::uint64_t generation = 0;
  for (int index = 0; index < kReadCount; ++index) {
    generation = watchdog.start_read();
  }
  int call_count = 0;
  for (int index = 0; index < kReadCount; ++index) {
    watchdog.wait_for_hung_reads(TimePoint(index * 1s), [&] { ++call_count; });
    ASSERT_EQ(call_count, index + 1);
    watchdog.finish_read(generation);
  }
}

TEST(ReadWatchdogTest, OneReadHangsAlthoughLaterOnesComplete) {
  ReadWatchdog watchdog;
  int call_count = 0;
  const std::uint64_t generation = watchdog.start_read();
  watchdog.wait_for_hung_reads(TimePoint(), [&] { ++call_count; });
  watchdog.finish_read(watchdog.start_read());
  watchdog.wait_for_hung_reads(TimePoint(ReadWatchdog::kHangTimeout), [&] { ++call_count; });
  EXPECT_EQ(call_count, 1);
  watchdog.finish_read(generation);
  EXPECT_EQ(call_count, 2);
}

}  // namespace
}  // namespace catena
