// Thin volumes that grow at half of a server's recovery budget.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "recovery/simulation/flow_simulation.h"

namespace catena::recovery {
namespace {

using ::testing::HasSubstr;

constexpr VolumeId kGrowingVolume = 1;

class SpaceReliefTest : public ::testing::Test {
 protected:
  void start_growth() {
    simulation_.emplace(options_);
    simulation_->run_for(15s);
    simulation_->set_growth_rate(kGrowingVolume,
                                 static_cast<double>(options_.settings.server_bandwidth) / 2);
  }

  // Runs until the growing volume has `bytes`, and expects that it never lacks space before.
  void expect_growth_to(std::uint64_t bytes, Duration timeout = 1h) {
    const auto is_out_of_space = [&] { return simulation_->is_out_of_space(kGrowingVolume); };
    EXPECT_TRUE(simulation_->run_until(
        [&] { return is_out_of_space() || simulation_->get_volume_bytes(kGrowingVolume) >= bytes; },
        timeout));
    EXPECT_FALSE(is_out_of_space()) << "at bytes=" << simulation_->get_volume_bytes(kGrowingVolume);
    EXPECT_LE(simulation_->get_measurements().highest_budget_fraction, 1.0);
    EXPECT_GE(simulation_->get_measurements().lowest_free_fraction, 0.05);
  }

  // Returns servers that are no members of the growing volume.
  std::vector<std::size_t> choose_other_servers(std::size_t count) {
    std::vector<std::size_t> servers = simulation_->choose_servers(options_.server_count);
    for (const std::size_t member : simulation_->list_members(kGrowingVolume)) {
      std::erase(servers, member);
    }
    servers.resize(count);
    return servers;
  }

  FlowOptions options_{.usage = 0.5,
                       .settings = {.server_bandwidth = 16 * kMiB, .scrub_interval = 0s}};
  std::optional<FlowSimulation> simulation_;
};

TEST_F(SpaceReliefTest, VolumeGrowsToTheCapacityAndThenOnlyItsOwnWritesFail) {
  start_growth();
  expect_growth_to(options_.capacity_bytes * 98 / 100);
  simulation_->run_for(1min);
  for (VolumeId id = 1; id <= options_.volume_count; ++id) {
    EXPECT_EQ(simulation_->is_out_of_space(id), id == kGrowingVolume) << "volume=" << id;
  }
  const RecoveryScheduler& scheduler = simulation_->get_scheduler();
  EXPECT_EQ(scheduler.get_status().spread.survivable_rack_count, 2);
  const std::vector<Advice> problems = scheduler.list_space_problems(10);
  ASSERT_EQ(problems.size(), 1 + kCopyCount);
  EXPECT_EQ(problems[0].volume_id, kGrowingVolume);
  EXPECT_THAT(problems[0].reason, HasSubstr("no server can hold"));
  EXPECT_THAT(problems[1].reason, HasSubstr("is full"));

  const std::uint64_t copy_count = scheduler.get_status().new_copies_started;
  simulation_->run_for(30min);
  EXPECT_EQ(simulation_->get_excess_bytes(), 0);
  EXPECT_EQ(scheduler.get_status().new_copies_started, copy_count);
}

TEST_F(SpaceReliefTest, MovesContinueDuringACorrelatedFault) {
  options_.usage = 0.4;
  start_growth();
  const std::vector<std::size_t> servers = choose_other_servers(9);
  simulation_->stop_servers(servers);
  expect_growth_to(options_.capacity_bytes * 9 / 10);
  EXPECT_TRUE(simulation_->get_scheduler().get_status().is_correlated_fault);
  simulation_->set_growth_rate(kGrowingVolume, 0);
  simulation_->start_servers(servers);
  EXPECT_TRUE(simulation_->run_until_healthy(10min));
}

TEST_F(SpaceReliefTest, MovesGoBeforeTheReplacementOfLostServersAndOutlastAnElection) {
  options_.settings.zone_bandwidth = 40 * kMiB;
  start_growth();
  expect_growth_to(options_.capacity_bytes / 2);
  simulation_->remove_servers(choose_other_servers(3));
  simulation_->change_leader();
  expect_growth_to(options_.capacity_bytes * 9 / 10);
}

TEST_F(SpaceReliefTest, MovesOfLargeReplicasStartEarlyEnough) {
  options_ = {.volume_count = 20,
              .capacity_bytes = 2 * kTiB,
              .usage = 0.5,
              .size_sigma = 0.01,
              .max_volume_bytes = 2 * kTiB,
              .tick = 200ms,
              .settings = {.scrub_interval = 0s}};
  start_growth();
  expect_growth_to(options_.capacity_bytes * 9 / 10, 10h);
}

TEST_F(SpaceReliefTest, GrowthThatFitsMovesNothing) {
  options_.max_volume_bytes = options_.capacity_bytes * 4 / 10;
  start_growth();
  simulation_->run_for(5min);
  EXPECT_GT(simulation_->get_volume_bytes(kGrowingVolume), options_.capacity_bytes * 39 / 100);
  EXPECT_EQ(simulation_->get_scheduler().get_status().new_copies_started, 0);
}

TEST(SpaceOutlookTest, VolumeThatOutgrowsTheBudgetFailsOnlyOnceItFillsItsServersAlone) {
  FlowSimulation simulation({.usage = 0.5, .settings = {.server_bandwidth = 16 * kMiB}});
  simulation.run_for(15s);
  simulation.set_growth_rate(1, 64 * kMiB);
  ASSERT_TRUE(simulation.run_until([&] { return simulation.has_failing_writes(1); }, 10min));
  EXPECT_GT(simulation.get_volume_bytes(1), kGiB * 95 / 100);
}

}  // namespace
}  // namespace catena::recovery
