#include "gateway/volume_credit.h"

#include <gtest/gtest.h>

#include <deque>

#include "sim/runtime/world.h"

namespace catena {
namespace {

// Volumes with unlimited demand share one FIFO device, which is followed by a fixed delay.
class VolumeCreditTest : public testing::Test {
 protected:
  struct Volume {
    VolumeCredit credit;
    std::uint64_t request_size;
    std::uint64_t max_depth;
    std::uint64_t depth = 0;
    std::uint64_t bytes_in_flight = 0;
    double finished_cost = 0;
  };

  Volume& start_volume(std::uint64_t request_size, std::uint64_t max_depth = 256) {
    Volume& volume = volumes_.emplace_back(Volume{{zone_, 3, get_time()}, request_size, max_depth});
    send_messages(volume);
    return volume;
  }

  void send_messages(Volume& volume) {
    while (volume.depth < volume.max_depth &&
           volume.credit.has_capacity(volume.request_size, get_time())) {
      const std::uint64_t size = std::min(volume.request_size, volume.credit.get_fragment_size());
      const auto cost = static_cast<double>(get_message_cost(size));
      const TimePoint now = get_time();
      volume.credit.add_message(size, now);
      ++volume.depth;
      volume.bytes_in_flight += size;
      idle_time_ = std::max(idle_time_, now) + from_seconds(cost / bandwidth_);
      world_.get_loop().start_timer(idle_time_ + delay_ - now, [=, this, &volume] {
        volume.credit.record_answer(size, now, get_time());
        volume.credit.remove_message(size, get_time());
        --volume.depth;
        volume.bytes_in_flight -= size;
        volume.finished_cost += cost;
        send_messages(volume);
      });
    }
    volume.credit.set_waiting(volume.depth < volume.max_depth, get_time());
  }

  // Sets the members below, from 4 s that follow 3 s of convergence.
  void measure_load() {
    world_.run_for(3s);
    for (Volume& volume : volumes_) {
      volume.finished_cost = 0;
    }
    longest_queue_ = 0ns;
    for (int step = 0; step < 4000; ++step) {
      world_.run_for(1ms);
      longest_queue_ = std::max(longest_queue_, idle_time_ - get_time());
    }
    utilization_ = 0;
    for (const Volume& volume : volumes_) {
      utilization_ += volume.finished_cost / (4 * bandwidth_);
    }
    const auto [lowest, highest] =
        std::ranges::minmax_element(volumes_, {}, &Volume::finished_cost);
    share_ratio_ = highest->finished_cost / lowest->finished_cost;
  }

  void report_no_light_volume() {
    proto::GatewayUpdate update;
    update.mutable_sharing();
    zone_.handle_leader_update(update, get_time());
  }

  TimePoint get_time() { return world_.get_loop().get_time(); }

  sim::World world_{1};
  int request_count_ = 0;
  ZoneSharing zone_{[this] { ++request_count_; }};
  std::deque<Volume> volumes_;
  double bandwidth_ = 500 * kMiB;
  Duration delay_ = 1ms;
  TimePoint idle_time_;

  double utilization_ = 0;
  double share_ratio_ = 0;
  Duration longest_queue_{};
};

TEST_F(VolumeCreditTest, VolumesWithDifferentSizesGetEqualSharesAndAShortQueue) {
  for (const std::uint64_t size : {64 * kKiB, 128 * kKiB, kMiB, kMiB}) {
    start_volume(size);
    world_.run_for(130ms);
  }
  measure_load();
  EXPECT_GT(utilization_, 0.95);
  EXPECT_LT(share_ratio_, 1.5);
  EXPECT_LT(longest_queue_, 4ms);  // 28 ms without credits.
  EXPECT_GT(volumes_.front().credit.take_wait_time(get_time()), 5s);
}

TEST_F(VolumeCreditTest, DeepQueueOfSmallRequestsIsLimitedToItsAllowance) {
  bandwidth_ = 100 * kMiB;
  const Volume& volume = start_volume(4 * kKiB);
  EXPECT_EQ(volume.depth, 256);
  world_.run_for(1s);
  std::uint64_t min_depth = volume.depth;
  for (int step = 0; step < 5000; ++step) {
    world_.run_for(1ms);
    min_depth = std::min(min_depth, volume.depth);
  }
  EXPECT_EQ(min_depth, 128);
}

TEST_F(VolumeCreditTest, LoneWriterFillsAFastChain) {
  bandwidth_ = 1000 * kMiB;
  delay_ = 100us;
  start_volume(kMiB);
  measure_load();
  EXPECT_GT(utilization_, 0.95);
}

TEST_F(VolumeCreditTest, QueueStaysShortOnASlowLink) {
  bandwidth_ = 20 * kMiB;
  for (int index = 0; index < 4; ++index) {
    start_volume(kMiB);
  }
  world_.run_for(3s);
  measure_load();
  EXPECT_GT(utilization_, 0.9);
  EXPECT_LT(longest_queue_, 20ms);  // 800 ms without credits.
}

TEST_F(VolumeCreditTest, DelayThatHeavyVolumesDoNotCauseCostsNoBandwidth) {
  start_volume(kMiB);
  world_.run_for(2s);
  delay_ = 8ms;
  measure_load();
  EXPECT_GT(utilization_, 0.8);

  delay_ = 1ms;
  measure_load();
  EXPECT_LT(longest_queue_, 4ms);
}

TEST_F(VolumeCreditTest, BurstIsNotLimitedAfterTheCreditHasShrunk) {
  bandwidth_ = 50 * kMiB;
  Volume& volume = start_volume(kMiB);
  world_.run_for(3s);
  EXPECT_LE(volume.bytes_in_flight, 256 * kKiB);
  volume.max_depth = 0;
  world_.run_for(200ms);
  volume.max_depth = 256;
  send_messages(volume);
  EXPECT_GE(volume.bytes_in_flight, 4 * kMiB);
}

TEST_F(VolumeCreditTest, SmallRequestsOnASlowChainAreNeverLimited) {
  delay_ = 20ms;
  const Volume& volume = start_volume(4 * kKiB, 128);
  for (int step = 0; step < 400; ++step) {
    delay_ = step < 200 ? 20ms : 300ms;
    world_.run_for(10ms);
    ASSERT_EQ(volume.depth, 128);
  }
}

TEST_F(VolumeCreditTest, CreditsAreEnforcedOnlyWhileALightVolumeHasRequests) {
  report_no_light_volume();
  const Volume& heavy = start_volume(kMiB);
  world_.run_for(2s);
  EXPECT_EQ(heavy.depth, 16);
  EXPECT_FALSE(zone_.take_light_request());

  start_volume(4 * kKiB, 1);
  world_.run_for(200ms);
  EXPECT_LT(heavy.depth, 8);
  EXPECT_EQ(request_count_, 1);
  EXPECT_TRUE(zone_.take_light_request());
}

TEST(ZoneSharingTest, PeriodsFollowTheLeadersClockDespiteDelayedUpdates) {
  ZoneSharing zone([] {});
  const TimePoint start = TimePoint() + 1234ms;
  const auto deliver_update = [&](Duration leader_clock, Duration delay) {
    proto::GatewayUpdate update;
    update.set_leader(1);
    update.mutable_sharing()->set_clock_ns(leader_clock.count());
    zone.handle_leader_update(update, start + leader_clock + delay);
  };
  deliver_update(1s, 100us);
  deliver_update(2s, 80ms);
  const std::int64_t expected_number = 3s / ZoneSharing::kPeriod;
  EXPECT_EQ(zone.get_period_number(start + 2999ms), expected_number - 1);
  EXPECT_EQ(zone.get_period_number(start + 3001ms), expected_number);
}

}  // namespace
}  // namespace catena
