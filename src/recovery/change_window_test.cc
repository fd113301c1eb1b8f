#include "recovery/change_window.h"

#include <gtest/gtest.h>

#include <functional>

namespace catena::recovery {
namespace {

constexpr int kServerCount = 100;
constexpr double kRequiredRate = 125;
constexpr double kMaxRate = 1200;
constexpr Duration kRoundInterval = 20ms;
constexpr int kSamplesPerRound = 8;

class ChangeWindowTest : public testing::Test {
 protected:
  // Returns the latency of guests at a rate of changes, or 0 if no guest writes.
  using LatencyModel = std::function<Duration(double rate)>;

  ChangeWindowTest() {
    for (std::uint32_t number = 1; number <= kServerCount; ++number) {
      zone_.update_server({.id = make_node_id(Role::kStorage, number)});
    }
  }

  // Returns the changes that start per second.
  double run_rounds(Duration duration, bool has_backlog, const LatencyModel& get_latency) {
    int total_count = 0;
    for (const TimePoint end = zone_.now + duration; zone_.now < end; zone_.now += kRoundInterval) {
      int count = 0;
      for (window_.begin_round(has_backlog); has_backlog && window_.has_capacity(0); ++count) {
        window_.record_start();
      }
      const Duration latency = get_latency(count / to_seconds(kRoundInterval));
      for (int index = 0; index < kSamplesPerRound && latency > 0ns; ++index) {
        window_.add_latency_sample(latency);
      }
      total_count += count;
    }
    return total_count / to_seconds(duration);
  }

  static LatencyModel make_constant(Duration latency) {
    return [latency](double /*rate*/) { return latency; };
  }

  Zone zone_{{}, TimePoint()};
  ChangeWindow window_{zone_};
};

TEST_F(ChangeWindowTest, StartsAtTheHighestRateWithoutGuests) {
  run_rounds(5s, false, make_constant(0ms));
  EXPECT_NEAR(run_rounds(10s, true, make_constant(0ms)), kMaxRate, 15);
}

TEST_F(ChangeWindowTest, StartsAtTheRequiredRateAndAcceleratesWhileLatencyIsNormal) {
  run_rounds(5s, false, make_constant(2ms));
  EXPECT_LT(run_rounds(500ms, true, make_constant(2ms)), 2 * kRequiredRate);
  run_rounds(3s, true, make_constant(2ms));
  EXPECT_NEAR(run_rounds(10s, true, make_constant(2ms)), kMaxRate, 1);
}

TEST_F(ChangeWindowTest, KeepsTheRequiredRateHoweverLongLatencyIsElevated) {
  run_rounds(5s, false, make_constant(2ms));
  EXPECT_NEAR(run_rounds(300s, true, make_constant(3ms)), kRequiredRate, 1);
  EXPECT_EQ(ChangeWindow::get_required_rate(zone_), kRequiredRate);

  zone_.settings.chain_changes_per_minute = 6000;
  EXPECT_NEAR(run_rounds(10s, true, make_constant(3ms)), 10'000, 20);
}

TEST_F(ChangeWindowTest, StaysBelowTheRateThatRaisesLatency) {
  const auto get_latency = [](double rate) { return rate > 600 ? 10ms : 2ms; };
  run_rounds(5s, false, get_latency);
  const double rate = run_rounds(60s, true, get_latency);
  EXPECT_GT(rate, 350);
  EXPECT_LT(rate, 600);
}

TEST_F(ChangeWindowTest, KeepsTheRequiredRateWithoutABaseline) {
  run_rounds(2s, true, make_constant(2ms));
  run_rounds(2s, true, make_constant(2ms));
  EXPECT_NEAR(run_rounds(10s, true, make_constant(2ms)), kRequiredRate, 1);
}

TEST_F(ChangeWindowTest, ShortDisturbanceDoesNotRaiseTheBaseline) {
  run_rounds(20s, false, make_constant(2ms));
  run_rounds(5s, false, make_constant(50ms));
  EXPECT_NEAR(run_rounds(20s, true, make_constant(3ms)), kRequiredRate, 2);
}

TEST(SmallZoneChangeWindowTest, FewSamplesSufficeToKeepTheRequiredRate) {
  Zone zone({}, TimePoint());
  for (std::uint32_t number = 1; number <= 8; ++number) {
    zone.update_server({.id = make_node_id(Role::kStorage, number)});
  }
  ChangeWindow window(zone);
  int start_count = 0;
  for (; zone.now < TimePoint(20s); zone.now += 100ms) {
    const bool has_backlog = zone.now >= TimePoint(10s);
    window.add_latency_sample(has_backlog ? 6ms : 1ms);
    for (window.begin_round(has_backlog); has_backlog && window.has_capacity(0); ++start_count) {
      window.record_start();
    }
  }
  EXPECT_NEAR(start_count, 500, 10);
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
