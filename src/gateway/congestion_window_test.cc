#include "gateway/congestion_window.h"

#include <gtest/gtest.h>

#include <deque>

namespace catena {
namespace {

constexpr std::uint64_t kWriteSize = CongestionWindow::kMinLimit;

// Keeps the window full against a chain that takes `service_time` per write, one at a time, plus
// `delay`. Returns how many writes are in flight at the end.
std::size_t run_writes(Duration service_time, Duration delay) {
  CongestionWindow window;
  std::deque<std::pair<TimePoint, TimePoint>> writes;  // Start and end time.
  TimePoint now;
  TimePoint idle_time;
  for (int index = 0; index < 1000; ++index) {
    if (!writes.empty()) {
      now = writes.front().second;
      window.remove_transfer(kWriteSize);
      window.handle_feedback(Contention::kShared, kWriteSize, now - writes.front().first, now);
      writes.pop_front();
    }
    // The first write is alone, so that the limit is enforced from its reply on.
    while (index == 0 ? writes.empty() : window.has_capacity()) {
      window.add_transfer(kWriteSize);
      idle_time = std::max(idle_time, now) + service_time;
      writes.emplace_back(now, idle_time + delay);
    }
  }
  return writes.size();
}

TEST(CongestionWindowTest, KeepsTheQueueOfASaturatedChainShort) {
  EXPECT_LE(run_writes(1ms, 0ms), 3);
}

TEST(CongestionWindowTest, FillsALongPathUpToTheMaximum) {
  EXPECT_NEAR(run_writes(1ms, 3ms), 8, 2);
  EXPECT_EQ(run_writes(100us, 10ms), CongestionWindow::kMaxLimit / kWriteSize);
}

TEST(CongestionWindowTest, PauseIsBoundedAndEndsWithTheCongestion) {
  CongestionWindow window;
  const auto report = [&](Contention contention, int count) {
    for (int index = 0; index < count; ++index) {
      window.handle_feedback(contention, kWriteSize, 1ms, TimePoint());
    }
  };
  report(Contention::kCongested, 100);
  EXPECT_EQ(window.get_pause(), 8ms);
  report(Contention::kShared, 128);
  EXPECT_EQ(window.get_pause(), 0ms);
  report(Contention::kCongested, 100);
  report(Contention::kNone, 1);
  EXPECT_EQ(window.get_pause(), 0ms);
}

}  // namespace
}  // namespace catena
