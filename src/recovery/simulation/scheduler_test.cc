#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "recovery/simulation/flow_simulation.h"

namespace catena::recovery {
namespace {

using ::testing::HasSubstr;

// Copying 30% of this zone takes 13 minutes.
FlowOptions make_options() {
  return {.server_count = 30,
          .volume_count = 600,
          .capacity_bytes = kGiB,
          .settings = {.zone_bandwidth = 10 * kMiB,
                       .rack_bandwidth = 8 * kMiB,
                       .server_bandwidth = 4 * kMiB,
                       .scrub_interval = 0s}};
}

RecoveryStatus get_status(FlowSimulation& simulation) {
  return simulation.get_scheduler().get_status();
}

std::size_t count_members(const FlowSimulation& simulation, const FlowOptions& options,
                          std::size_t server) {
  std::size_t count = 0;
  for (VolumeId id = 1; id <= options.volume_count; ++id) {
    count += std::ranges::count(simulation.list_members(id), server);
  }
  return count;
}

// Runs until every volume is healthy, and checks the promises that hold in every scenario.
void expect_heal_by_deadline(FlowSimulation& simulation) {
  simulation.run_for(3s);
  if (const auto deadline = get_status(simulation).heal_deadline) {
    EXPECT_TRUE(simulation.run_until_healthy(*deadline - simulation.get_time()));
  }
  EXPECT_EQ(get_status(simulation).healthy_volume_count, get_status(simulation).volume_count);
  EXPECT_EQ(simulation.get_excess_bytes(), 0);
  EXPECT_LE(simulation.get_measurements().highest_budget_fraction, 1.0);
  EXPECT_GE(simulation.get_measurements().lowest_free_fraction, 0.05);
}

TEST(PlacementTest, BalancesReplicasAndRolesWithBoundedNeighborsInDistinctRacks) {
  const FlowOptions options{.server_count = 900, .rack_count = 45, .volume_count = 60'000};
  const FlowSimulation simulation(options);
  std::vector<std::set<std::size_t>> neighbors(options.server_count);
  std::vector<int> head_counts(options.server_count);
  for (VolumeId id = 1; id <= options.volume_count; ++id) {
    const std::vector<std::size_t> members = simulation.list_members(id);
    std::set<std::string> racks;
    for (const std::size_t member : members) {
      racks.insert(simulation.get_server(member).rack);
      neighbors[member].insert(members.begin(), members.end());
    }
    ASSERT_EQ(racks.size(), 3) << "volume " << id;
    ++head_counts[members.front()];
  }
  for (std::size_t index = 0; index < options.server_count; ++index) {
    ASSERT_LE(neighbors[index].size() - 1, options.settings.max_neighbors + 4);
    ASSERT_NEAR(head_counts[index], 67, 6);
    ASSERT_NEAR(static_cast<double>(simulation.get_server(index).used_bytes) / kGiB, 0.85, 0.04);
  }
}

TEST(PlacementTest, UsesEveryRackWhenThereAreFewerRacksThanCopies) {
  const FlowOptions options{.server_count = 40, .rack_count = 2, .volume_count = 400, .usage = 0.5};
  const FlowSimulation simulation(options);
  for (VolumeId id = 1; id <= options.volume_count; ++id) {
    const std::vector<std::size_t> members = simulation.list_members(id);
    EXPECT_THAT(std::ranges::count_if(members, [](std::size_t index) { return index % 2 == 0; }),
                ::testing::AnyOf(1, 2));
  }
}

TEST(PlacementTest, RefusesAVolumeWithoutThreeServersAboveTheReserve) {
  FlowSimulation simulation({.server_count = 3, .rack_count = 1, .volume_count = 2});
  EXPECT_TRUE(simulation.get_scheduler().place_volume().has_value());
  simulation.change_server(0, [](ServerView& server) { server.used_bytes = kGiB * 96 / 100; });
  EXPECT_EQ(simulation.get_scheduler().place_volume().error().code, ErrorCode::kNoSpace);
  simulation.stop_servers({{0}});
  EXPECT_EQ(simulation.get_scheduler().place_volume().error().code, ErrorCode::kUnavailable);
}

TEST(SchedulerTest, PartitionCopiesOnlyMissedBytes) {
  FlowSimulation simulation(make_options());
  const auto servers = simulation.choose_servers(9);
  simulation.stop_servers(servers);
  simulation.run_for(90s);
  const RecoveryStatus status = get_status(simulation);
  EXPECT_TRUE(status.is_correlated_fault);
  EXPECT_GT(status.volume_counts_by_copies[1], 0);
  EXPECT_EQ(status.temporary_member_count, status.volume_counts_by_copies[1]);
  EXPECT_EQ(simulation.get_measurements().copied_bytes, 0);

  simulation.start_servers(servers);
  expect_heal_by_deadline(simulation);
  EXPECT_EQ(get_status(simulation).new_copies_started, 0);
  EXPECT_GT(get_status(simulation).copied_bytes, 0);
  EXPECT_EQ(get_status(simulation).copied_bytes, simulation.get_measurements().missed_bytes);
}

TEST(SchedulerTest, ManyTinyCatchUpsFinishWithinAMinute) {
  FlowSimulation simulation({.server_count = 900,
                             .rack_count = 45,
                             .volume_count = 60'000,
                             .capacity_bytes = 64 * kMiB,
                             .writes_per_second = 2500,
                             .settings = {.zone_bandwidth = 16 * kMiB}});
  const auto servers = simulation.choose_servers(270);
  simulation.stop_servers(servers);
  simulation.run_for(90s);
  simulation.start_servers(servers);
  EXPECT_TRUE(simulation.run_until_healthy(60s));
  EXPECT_LE(simulation.get_measurements().highest_budget_fraction, 1.0);
}

TEST(SchedulerTest, ReplacesAServerOnlyAfterItsHoldDown) {
  FlowSimulation simulation(make_options());
  simulation.stop_servers({{0}});
  simulation.run_for(10min - 1s);
  EXPECT_FALSE(get_status(simulation).is_correlated_fault);
  EXPECT_EQ(get_status(simulation).new_copies_started, 0);
  expect_heal_by_deadline(simulation);
}

TEST(SchedulerTest, CorrelatedFaultCopiesOnlySingleCopyVolumesWithinHalfOfTheHeadroom) {
  FlowSimulation simulation(make_options());
  const auto servers = simulation.choose_servers(9);
  simulation.stop_servers(servers);
  simulation.run_for(3min - 1s);
  const std::uint64_t single_copy_count = get_status(simulation).volume_counts_by_copies[1];
  EXPECT_EQ(get_status(simulation).new_copies_started, 0);
  simulation.run_for(20min);
  EXPECT_GT(get_status(simulation).new_copies_started, 0);
  EXPECT_EQ(get_status(simulation).volume_counts_by_copies[1],
            single_copy_count - get_status(simulation).new_copies_started);
  EXPECT_LE(simulation.get_measurements().copied_bytes, 21 * kGiB * 7 / 100 / 2 * 101 / 100);

  // The servers that return last are not replaced when the fault stops being correlated.
  const std::uint64_t new_copy_count = get_status(simulation).new_copies_started;
  RecoverySettings settings = make_options().settings;
  settings.is_rebalance_enabled = false;  // Its moves after the heal count as new copies.
  simulation.set_settings(settings);
  simulation.start_servers(std::span(servers).first(8));
  simulation.run_for(10s);
  simulation.start_servers(std::span(servers).last(1));
  expect_heal_by_deadline(simulation);
  EXPECT_EQ(get_status(simulation).new_copies_started, new_copy_count);
}

TEST(SchedulerTest, MaintenanceSuppressesReplacement) {
  FlowSimulation simulation(make_options());
  const std::size_t server = simulation.list_members(1).front();
  simulation.change_server(server, [](ServerView& view) { view.is_in_maintenance = true; });
  simulation.stop_servers({{server}});
  simulation.run_for(20min);
  EXPECT_EQ(get_status(simulation).new_copies_started, 0);
  EXPECT_THAT(simulation.get_scheduler().explain_volume(1, simulation.get_time()),
              HasSubstr("maintenance"));
}

TEST(SchedulerTest, PermanentLossUsesNinetyPercentOfTheZoneBudget) {
  const FlowOptions options = make_options();
  FlowSimulation simulation(options);
  simulation.remove_servers({{0}});
  const TimePoint start_time = simulation.get_time();
  expect_heal_by_deadline(simulation);
  EXPECT_GE(static_cast<double>(simulation.get_measurements().copied_bytes) /
                to_seconds(simulation.get_time() - start_time),
            0.9 * static_cast<double>(options.settings.zone_bandwidth));
  EXPECT_GE(simulation.get_measurements().lowest_free_fraction, 0.079);
}

TEST(SchedulerTest, ServersOfOneHostShareItsBudget) {
  FlowOptions options = make_options();
  options.rack_count = 3;
  options.servers_per_host = 10;
  options.settings.host_bandwidth = 5 * kMiB;
  FlowSimulation simulation(options);
  simulation.remove_servers({{0}});
  expect_heal_by_deadline(simulation);
  EXPECT_GT(simulation.get_measurements().highest_budget_fraction, 0.9);
}

TEST(SchedulerTest, GivesEveryVolumeASecondCopyBeforeMostGetAThird) {
  FlowOptions options = make_options();
  options.usage = 0.5;
  FlowSimulation simulation(options);
  simulation.remove_servers({{0, 1, 6, 7}});
  const RecoveryStatus before = get_status(simulation);
  ASSERT_GT(before.volume_counts_by_copies[1], 5);
  ASSERT_TRUE(simulation.run_until(
      [&] { return get_status(simulation).volume_counts_by_copies[1] == 0; }, 1h));
  EXPECT_LE(get_status(simulation).volume_counts_by_copies[3],
            before.volume_counts_by_copies[3] + 3);
}

TEST(SchedulerTest, BlocksOnSpaceUntilServersAreAdded) {
  FlowOptions options = make_options();
  options.settings.is_rebalance_enabled = false;
  FlowSimulation simulation(options);
  simulation.remove_servers(simulation.list_rack_servers(1));
  simulation.run_for(20min);
  const auto blocked = simulation.get_scheduler().list_blocked_volumes(1);
  ASSERT_EQ(blocked.size(), 1);
  EXPECT_EQ(blocked[0].needed_bytes, simulation.get_volume_bytes(blocked[0].volume_id));
  EXPECT_THAT(
      simulation.get_scheduler().explain_volume(blocked[0].volume_id, simulation.get_time()),
      HasSubstr("catena server add"));
  EXPECT_FALSE(get_status(simulation).heal_deadline.has_value());
  EXPECT_GE(simulation.get_measurements().lowest_free_fraction, 0.07);

  simulation.add_servers(5);
  expect_heal_by_deadline(simulation);
}

TEST(SchedulerTest, MovesSmallReplicasToFreeSpaceForALargeOne) {
  FlowOptions options = make_options();
  options.size_sigma = 1.5;
  options.usage = 0.8;
  options.max_volume_bytes = kGiB / 4;
  FlowSimulation simulation(options);
  ASSERT_EQ(simulation.get_volume_bytes(1), kGiB / 4);
  simulation.remove_servers({{simulation.list_members(1).front()}});
  EXPECT_TRUE(simulation.run_until_healthy(1h));
  EXPECT_EQ(simulation.get_excess_bytes(), 0);
}

class ReturningServerTest : public ::testing::TestWithParam<double> {};

TEST_P(ReturningServerTest, StopsItsReplacement) {
  FlowOptions options = make_options();
  options.settings.replace_delay = 5s;
  options.settings.is_rebalance_enabled = false;
  FlowSimulation simulation(options);
  const auto server_bytes = static_cast<double>(simulation.get_server(0).used_bytes);
  const auto get_copied_fraction = [&] {
    return static_cast<double>(simulation.get_measurements().copied_bytes) / server_bytes;
  };
  simulation.stop_servers({{0}});
  ASSERT_TRUE(simulation.run_until([&] { return get_copied_fraction() >= GetParam(); }, 1h));
  simulation.start_servers({{0}});
  expect_heal_by_deadline(simulation);
  EXPECT_LE(get_copied_fraction(), GetParam() + 0.05);
}

INSTANTIATE_TEST_SUITE_P(AtFraction, ReturningServerTest, ::testing::Values(0.01, 0.5, 0.99));

TEST(SchedulerTest, SurvivesCrashesAndDeletionsDuringCopies) {
  FlowOptions options = make_options();
  options.usage = 0.7;
  FlowSimulation simulation(options);
  simulation.remove_servers({{0}});
  for (std::size_t round = 1; round < 30; ++round) {
    simulation.run_for(1500ms);
    simulation.stop_servers({{round}});
    simulation.delete_volume(round * 20);
    simulation.run_for(500ms);
    simulation.start_servers({{round}});
  }
  expect_heal_by_deadline(simulation);
}

TEST(SchedulerTest, BudgetHoldsAcrossLeaderChanges) {
  FlowSimulation simulation(make_options());
  simulation.remove_servers({{0}});
  for (int round = 0; round < 3; ++round) {
    simulation.run_for(10s);
    ASSERT_GT(get_status(simulation).granted_bytes_per_second, 9 * kMiB);
    simulation.change_leader();
  }
  expect_heal_by_deadline(simulation);
}

TEST(SchedulerTest, PauseStopsCopiesAndALowerBudgetAppliesAtOnce) {
  FlowOptions options = make_options();
  FlowSimulation simulation(options);
  simulation.remove_servers({{0}});
  simulation.run_for(5s);
  options.settings.is_paused = true;
  simulation.set_settings(options.settings);
  simulation.run_for(100ms);
  const std::uint64_t copied_bytes = simulation.get_measurements().copied_bytes;
  simulation.run_for(1min);
  EXPECT_EQ(simulation.get_measurements().copied_bytes, copied_bytes);

  options.settings.is_paused = false;
  simulation.set_settings(options.settings);
  simulation.run_for(5s);
  options.settings.zone_bandwidth = 2 * kMiB;
  simulation.set_settings(options.settings);
  expect_heal_by_deadline(simulation);
}

TEST(SchedulerTest, DrainKeepsThreeCopiesThroughout) {
  FlowSimulation simulation(make_options());
  simulation.change_server(0, [](ServerView& server) { server.is_draining = true; });
  EXPECT_TRUE(simulation.run_until(
      [&] {
        EXPECT_EQ(get_status(simulation).volume_counts_by_copies[3], 600);
        return simulation.get_server(0).used_bytes == 0;
      },
      10min));
  expect_heal_by_deadline(simulation);
}

TEST(SchedulerTest, RebalancesOnlyAfterAServerIsAdded) {
  const FlowOptions options = make_options();
  FlowSimulation simulation(options);
  simulation.run_for(1min);
  EXPECT_EQ(get_status(simulation).new_copies_started, 0);
  simulation.add_servers(1);
  simulation.run_for(10min);
  EXPECT_NEAR(static_cast<double>(simulation.get_server(30).used_bytes) / kGiB, 0.82, 0.1);
  EXPECT_EQ(get_status(simulation).new_copies_started, count_members(simulation, options, 30));
  expect_heal_by_deadline(simulation);
}

TEST(SchedulerTest, BalancesHeadsAndTailsAfterAPartitionAndThenStops) {
  const FlowOptions options = make_options();
  FlowSimulation simulation(options);
  const auto list_chains = [&] {
    std::vector<std::vector<std::size_t>> chains;
    for (VolumeId id = 1; id <= options.volume_count; ++id) {
      chains.push_back(simulation.list_members(id));
    }
    return chains;
  };
  const auto servers = simulation.choose_servers(9);
  simulation.stop_servers(servers);
  simulation.run_for(90s);
  simulation.start_servers(servers);
  simulation.run_for(3min);
  const auto chains = list_chains();
  for (std::size_t server = 0; server < options.server_count; ++server) {
    for (const std::size_t position : {0, 2}) {
      EXPECT_NEAR(std::ranges::count_if(
                      chains, [&](const auto& chain) { return chain[position] == server; }),
                  20, 10)
          << "server=" << server << " position=" << position;
    }
  }
  simulation.run_for(10min);
  EXPECT_EQ(list_chains(), chains);
  EXPECT_EQ(get_status(simulation).new_copies_started, 0);
}

TEST(SchedulerTest, SeparatesReplicasThatShareARackOnceAnotherRackReturns) {
  FlowOptions options = make_options();
  options.rack_count = 3;
  options.usage = 0.4;
  FlowSimulation simulation(options);
  const auto count_shared_racks = [&] {
    std::size_t count = 0;
    for (VolumeId id = 1; id <= options.volume_count; ++id) {
      std::set<std::string> racks;
      for (const std::size_t member : simulation.list_members(id)) {
        count += racks.insert(simulation.get_server(member).rack).second ? 0 : 1;
      }
    }
    return count;
  };
  const auto servers = simulation.list_rack_servers(1);
  simulation.stop_servers(servers);
  ASSERT_TRUE(simulation.run_until_healthy(2h));
  ASSERT_EQ(count_shared_racks(), options.volume_count);
  simulation.start_servers(servers);
  simulation.run_for(30min);
  EXPECT_EQ(count_shared_racks(), 0);
  expect_heal_by_deadline(simulation);
}

TEST(SchedulerTest, ScrubContinuesAcrossElections) {
  FlowSimulation simulation(
      {.server_count = 6, .volume_count = 4, .usage = 0.01, .settings = {.scrub_interval = 40min}});
  for (int count = 0; count < 9; ++count) {
    simulation.run_for(5min);
    simulation.change_leader();
  }
  EXPECT_EQ(simulation.get_measurements().scrub_count, 4 * kCopyCount);
}

TEST(SchedulerTest, ScrubsEveryReplicaOncePerInterval) {
  FlowOptions options = make_options();
  options.usage = 0.01;
  options.settings.scrub_interval = 10min;
  FlowSimulation simulation(options);
  simulation.run_for(10min);
  EXPECT_NEAR(simulation.get_measurements().scrub_count, 1800, 30);
  EXPECT_LE(simulation.get_measurements().highest_budget_fraction, 0.5);
  EXPECT_EQ(get_status(simulation).copied_bytes, 0);
}

TEST(SchedulerTest, ReflexPolicyExceedsTheBudgetAndFillsTheZone) {
  FlowOptions options = make_options();
  options.settings.is_reflex_enabled = true;
  FlowSimulation simulation(options);
  simulation.stop_servers(simulation.choose_servers(9));
  simulation.run_for(10s);
  EXPECT_GT(simulation.get_measurements().highest_budget_fraction, 10);
  EXPECT_GT(get_status(simulation).blocked_volume_count, 0);
}

}  // namespace
}  // namespace catena::recovery
