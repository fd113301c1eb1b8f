// Moving busy volumes off slow servers.

#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "recovery/simulation/flow_simulation.h"

namespace catena::recovery {
namespace {

constexpr VolumeId kBusyVolume = 1;

class LoadReliefTest : public testing::Test {
 protected:
  LoadReliefTest() {
    simulation_.get_scheduler().set_load_source([this](VolumeId id) {
      const double rate = id == kBusyVolume ? busy_rate_ : 5;
      return VolumeLoad{rate, rate * kBlockSize};
    });
    run_for(2min);
    slow_server_ = simulation_.list_members(kBusyVolume).front();
    initial_copy_count_ = simulation_.get_measurements().new_copy_count;
  }

  void run_for(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 250ms) {
      for (std::size_t index = 0; index < FlowOptions().server_count; ++index) {
        const auto entry = latencies_.find(index);
        simulation_.get_scheduler().add_latency_sample(
            simulation_.get_server(index).id, entry != latencies_.end() ? entry->second : 2ms);
      }
      simulation_.run_for(250ms);
    }
  }

  bool has_busy_volume(std::size_t server) {
    return std::ranges::count(simulation_.list_members(kBusyVolume), server) != 0;
  }
  std::uint64_t count_copies() {
    return simulation_.get_measurements().new_copy_count - initial_copy_count_;
  }

  FlowSimulation simulation_{{.usage = 0.8}};
  double busy_rate_ = 100;
  std::map<std::size_t, Duration> latencies_;  // Of the servers that are not normal.
  std::size_t slow_server_ = 0;
  std::uint64_t initial_copy_count_ = 0;
};

TEST_F(LoadReliefTest, MovesOnlyTheBusyVolumeToAFastServer) {
  const std::vector<std::size_t> members = simulation_.list_members(kBusyVolume);
  for (std::size_t index = 0; index < FlowOptions().server_count; index += 3) {
    if (std::ranges::count(members, index) == 0) {
      latencies_[index] = 50ms;
    }
  }
  latencies_[slow_server_] = 50ms;
  run_for(30s);
  for (const std::size_t member : simulation_.list_members(kBusyVolume)) {
    EXPECT_FALSE(latencies_.contains(member)) << member;
  }
  EXPECT_EQ(count_copies(), 1);
}

TEST_F(LoadReliefTest, IgnoresBriefSlowness) {
  for (int round = 0; round < 10; ++round) {
    latencies_[slow_server_] = 50ms;
    run_for(3s);
    latencies_.clear();
    run_for(3s);
  }
  EXPECT_EQ(count_copies(), 0);
}

TEST_F(LoadReliefTest, IgnoresSlownessOfTheWholeZone) {
  for (std::size_t index = 0; index < FlowOptions().server_count; ++index) {
    latencies_[index] = index == slow_server_ ? 150ms : 50ms;
  }
  run_for(30s);
  EXPECT_EQ(count_copies(), 0);
}

TEST_F(LoadReliefTest, KeepsAVolumeThatCausesMostOfTheLoad) {
  busy_rate_ = 10'000;
  latencies_[slow_server_] = 50ms;
  run_for(30s);
  EXPECT_EQ(count_copies(), 0);
}

TEST_F(LoadReliefTest, CopiesNothingDuringACorrelatedFault) {
  const std::vector<std::size_t> members = simulation_.list_members(kBusyVolume);
  std::vector<std::size_t> stopped_servers = simulation_.choose_servers(12);
  std::erase_if(stopped_servers,
                [&](std::size_t index) { return std::ranges::count(members, index) != 0; });
  simulation_.stop_servers(stopped_servers);
  latencies_[slow_server_] = 50ms;
  run_for(30s);
  EXPECT_TRUE(has_busy_volume(slow_server_));
}

TEST_F(LoadReliefTest, WaitsForAsLongAsTheCopyWouldTake) {
  simulation_.set_settings({.server_bandwidth = simulation_.get_volume_bytes(kBusyVolume) / 60});
  latencies_[slow_server_] = 50ms;
  run_for(55s);
  EXPECT_EQ(count_copies(), 0);
  run_for(15s);
  EXPECT_EQ(count_copies(), 1);
}

}  // namespace
}  // namespace catena::recovery
