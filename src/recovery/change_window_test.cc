#include "recovery/change_window.h"

#include <gtest/gtest.h>

#include <array>

namespace catena::recovery {
namespace {

constexpr std::uint32_t kServerCount = 100;

class ChangeWindowTest : public testing::Test {
 protected:
  ChangeWindowTest() {
    for (std::uint32_t number = 0; number < kServerCount; ++number) {
      zone_.update_server({.id = make_node_id(Role::kStorage, number)});
    }
  }

  // Returns the changes that start per second.
  double measure_start_rate(bool is_move = false) {
    constexpr Duration kDuration = 10s;
    int count = 0;
    for (const TimePoint end = zone_.now + kDuration; zone_.now < end; zone_.now += 20ms) {
      for (window_.update_rate(); window_.has_capacity(0); ++count) {
        window_.record_start(is_move);
      }
    }
    return count / to_seconds(kDuration);
  }

  // Returns the delay of server 0's rejoin of a chain with `head` and `copy_count` full members.
  Duration get_rejoin_delay(ServerIndex head, std::uint8_t copy_count) {
    Volume volume;
    volume.copy_count = copy_count;
    volume.replicas.resize(2);
    volume.replicas[0].server = head;
    volume.replicas[1].server = 0;
    volume.replicas[1].role = ReplicaRole::kRetained;
    return window_.get_rejoin_time(volume, {&volume.replicas[1]}) - zone_.now;
  }

  Zone zone_{{}, TimePoint()};
  ChangeWindow window_{zone_};
};

TEST_F(ChangeWindowTest, RateFollowsTheSettingAndTheServerCount) {
  for (const int rate_per_server : {1, 4, 20}) {
    zone_.settings.chain_changes_per_minute = 60UL * rate_per_server;
    EXPECT_NEAR(measure_start_rate() / (rate_per_server * kServerCount), 1, 0.02);
  }
}

TEST_F(ChangeWindowTest, MovesGetAQuarterOfTheRate) {
  EXPECT_NEAR(measure_start_rate(true), 100, 2);
}

TEST_F(ChangeWindowTest, RunningChangesAreLimited) {
  EXPECT_TRUE(window_.has_capacity(399));
  EXPECT_FALSE(window_.has_capacity(400));
  zone_.settings.max_chain_changes = 8;
  EXPECT_FALSE(window_.may_run(8));
  EXPECT_EQ(ChangeWindow::get_required_rate(zone_), 8);
}

TEST_F(ChangeWindowTest, ServerReturnsEvenlyOverFiveSecondsExceptToVolumesWithOneCopy) {
  Server& server = zone_.get_server(0);
  for (VolumeId id = 1; id <= 1000; ++id) {
    server.volumes.insert(server.volumes.end(), id);
  }
  window_.update_server({.id = server.view.id, .is_reachable = true, .is_held_down = true});
  zone_.now += 1min;
  window_.update_server({.id = server.view.id, .is_reachable = true});

  std::array<int, 5> counts_by_second{};
  for (ServerIndex head = 1; head < kServerCount; ++head) {
    ++counts_by_second.at(get_rejoin_delay(head, 2) / 1s);
    EXPECT_EQ(get_rejoin_delay(head, 1), 0s);
  }
  for (const int count : counts_by_second) {
    EXPECT_NEAR(count, 20, 2);
  }
}

}  // namespace
}  // namespace catena::recovery
