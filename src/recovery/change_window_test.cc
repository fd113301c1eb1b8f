#include "recovery/change_window.h"

#include <gtest/gtest.h>

namespace catena::recovery {
namespace {

constexpr int kServerCount = 100;
constexpr double kRequiredRate = 125;
constexpr double kMaxRate = 1200;
constexpr double kBacklogSeconds = 6;
constexpr Duration kRoundInterval = 20ms;

class ChangeWindowTest : public testing::Test {
 protected:
  ChangeWindowTest() {
    for (std::uint32_t number = 1; number <= kServerCount; ++number) {
      zone_.update_server({.id = make_node_id(Role::kStorage, number)});
    }
    run_round(0);
  }

  // Returns the number of changes that still wait.
  std::size_t run_round(std::size_t waiting_count) {
    zone_.now += kRoundInterval;
    if (has_guest_writes_) {
      window_.record_guest_write();
    }
    for (window_.begin_round(waiting_count, is_limited_);
         waiting_count > 0 && window_.has_capacity(0); --waiting_count) {
      window_.record_start();
    }
    is_limited_ = !window_.has_capacity(0);
    return waiting_count;
  }

  // Returns the seconds until `change_count` changes have started, which follow an idle second.
  double measure_start_seconds(std::size_t change_count) {
    for (const TimePoint end = zone_.now + 1s; zone_.now < end;) {
      run_round(0);
    }
    const TimePoint start_time = zone_.now;
    while (change_count > 0) {
      change_count = run_round(change_count);
    }
    return to_seconds(zone_.now - start_time);
  }

  Zone zone_{{}, TimePoint()};
  ChangeWindow window_{zone_};
  bool has_guest_writes_ = true;
  bool is_limited_ = false;
};

TEST_F(ChangeWindowTest, StartsAtTheHighestRateWithoutGuests) {
  has_guest_writes_ = false;
  EXPECT_NEAR(measure_start_seconds(2400), 2400 / kMaxRate, 0.15);
}

TEST_F(ChangeWindowTest, StartsASmallBacklogAtTheRequiredRate) {
  EXPECT_EQ(ChangeWindow::get_required_rate(zone_), kRequiredRate);
  EXPECT_NEAR(measure_start_seconds(500), 500 / kRequiredRate, 0.15);
}

TEST_F(ChangeWindowTest, SpreadsALargeBacklogOverAFixedDuration) {
  for (const std::size_t change_count : {1500, 4300, 7000}) {
    EXPECT_NEAR(measure_start_seconds(change_count), kBacklogSeconds, 0.15);
  }
}

TEST_F(ChangeWindowTest, LowerSettingSlowsALargeBacklogInProportion) {
  zone_.settings.chain_changes_per_minute /= 5;
  EXPECT_NEAR(measure_start_seconds(4300), 5 * kBacklogSeconds, 0.25);
}

TEST_F(ChangeWindowTest, DoesNotExceedTheHighestRateForAnyBacklog) {
  EXPECT_NEAR(measure_start_seconds(24'000), 24'000 / kMaxRate, 0.15);
}

TEST_F(ChangeWindowTest, ReturnsToTheRequiredRateAfterALargeBacklog) {
  measure_start_seconds(8000);
  EXPECT_NEAR(measure_start_seconds(500), 500 / kRequiredRate, 0.15);
}

TEST_F(ChangeWindowTest, SettingRaisesTheRateAboveTheHighestOne) {
  zone_.settings.chain_changes_per_minute = 6000;
  EXPECT_NEAR(measure_start_seconds(100'000), 10, 0.15);
}

TEST_F(ChangeWindowTest, LimitsRunningChangesByServerCountAndSetting) {
  EXPECT_TRUE(window_.has_capacity(399));
  EXPECT_FALSE(window_.has_capacity(400));
  zone_.settings.max_chain_changes = 8;
  EXPECT_FALSE(window_.has_capacity(8));
  EXPECT_EQ(ChangeWindow::get_required_rate(zone_), 8);
}

}  // namespace
}  // namespace catena::recovery
