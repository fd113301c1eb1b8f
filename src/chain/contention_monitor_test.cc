#include "chain/contention_monitor.h"

#include <gtest/gtest.h>

namespace catena {
namespace {

constexpr TimePoint kStart = TimePoint() + 1h;

TEST(ContentionMonitorTest, OnlyVolumesWithoutLargeRequestsCauseContention) {
  ContentionMonitor monitor;
  TimePoint bulk_volume = TimePoint::min();
  TimePoint quiet_volume = TimePoint::min();
  monitor.record_request(256 * kKiB, bulk_volume, kStart);
  monitor.record_request(4 * kKiB, bulk_volume, kStart);
  EXPECT_EQ(monitor.get_contention(1s, kStart), Contention::kNone);

  monitor.record_request(4 * kKiB, quiet_volume, kStart);
  EXPECT_EQ(monitor.get_contention(0s, kStart), Contention::kShared);
  EXPECT_EQ(monitor.get_contention(0s, kStart + 2s), Contention::kNone);
}

TEST(ContentionMonitorTest, TargetLatencyFollowsTheDisk) {
  ContentionMonitor monitor;
  monitor.set_zone_shared(true);
  monitor.record_sync(4 * kKiB, 5ms, kStart);
  EXPECT_EQ(monitor.get_contention(15ms, kStart), Contention::kShared);
  EXPECT_EQ(monitor.get_contention(25ms, kStart), Contention::kCongested);

  monitor.record_sync(4 * kKiB, 10us, kStart);
  EXPECT_EQ(monitor.get_contention(500us, kStart), Contention::kShared);
  EXPECT_EQ(monitor.get_contention(15ms, kStart), Contention::kCongested);

  monitor.record_sync(128 * kKiB, 5ms, kStart);
  EXPECT_EQ(monitor.get_contention(15ms, kStart), Contention::kShared);
  EXPECT_EQ(monitor.get_contention(25ms, kStart), Contention::kCongested);
}

TEST(ContentionMonitorTest, ReadTargetFollowsOnlyLargeReads) {
  ContentionMonitor monitor;
  monitor.set_zone_shared(true);
  monitor.record_sync(256 * kKiB, 20ms, kStart);
  EXPECT_EQ(monitor.get_read_contention(5ms, 1, kStart), Contention::kCongested);

  monitor.record_read(256 * kKiB, 3ms, kStart);
  monitor.record_read(0, 1us, kStart);
  EXPECT_EQ(monitor.get_read_contention(5ms, 1, kStart), Contention::kShared);
  EXPECT_EQ(monitor.get_read_contention(10ms, 1, kStart), Contention::kCongested);
}

TEST(ContentionMonitorTest, FragmentedReadMayTakeLonger) {
  ContentionMonitor monitor;
  monitor.set_zone_shared(true);
  EXPECT_EQ(monitor.get_read_contention(900us, 1, kStart), Contention::kCongested);
  EXPECT_EQ(monitor.get_read_contention(900us, 64, kStart), Contention::kShared);
}

}  // namespace
}  // namespace catena
