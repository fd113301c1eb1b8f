// The scheduler reports that recovery is too slow before the heal deadline passes, and only then.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "recovery/simulation/flow_simulation.h"

namespace catena::recovery {
namespace {

bool wait_for_delay(FlowSimulation& simulation, Duration timeout) {
  return simulation.run_until(
      [&] { return simulation.get_scheduler().find_heal_delay().has_value(); }, timeout);
}

TEST(HealProgressTest, SlowChainChangesAreReportedBeforeTheDeadline) {
  FlowSimulation simulation({.change_latency = 1min});
  const auto servers = simulation.choose_servers(1);
  simulation.stop_servers(servers);
  simulation.run_for(90s);
  simulation.start_servers(servers);
  ASSERT_TRUE(wait_for_delay(simulation, 15s));
  const RecoveryStatus status = simulation.get_scheduler().get_status();
  EXPECT_FALSE(status.heal_deadline);
  EXPECT_GT(status.withdrawn_heal_deadline, simulation.get_time() + 15s);
  EXPECT_THAT(simulation.get_scheduler().find_heal_delay().value_or(Advice()).reason,
              testing::HasSubstr(format_node_id(simulation.get_server(servers.front()).id) + " "));
  ASSERT_TRUE(simulation.run_until_healthy(10min));
  EXPECT_FALSE(simulation.get_scheduler().find_heal_delay());
}

TEST(HealProgressTest, DeadlineIncludesWhatGuestsWriteDuringTheHoldDown) {
  FlowSimulation simulation({.usage = 0.2, .settings = {.server_bandwidth = kMiB}});
  simulation.stop_servers(std::vector{simulation.list_members(1).front()});
  simulation.run_for(10s);
  simulation.set_growth_rate(1, 0.5 * kMiB);
  simulation.run_for(RecoverySettings().replace_delay - 10s);
  simulation.set_growth_rate(1, 0);
  simulation.run_for(1s);
  const TimePoint deadline = simulation.get_scheduler().get_status().heal_deadline.value();
  EXPECT_TRUE(simulation.run_until_healthy(deadline - simulation.get_time()));
}

// Expects that the deadline which stands after the statuses have arrived is kept and met.
void expect_heal_by_deadline(FlowSimulation& simulation) {
  simulation.run_for(3s);
  const auto get_status = [&] { return simulation.get_scheduler().get_status(); };
  const TimePoint deadline = get_status().heal_deadline.value();
  EXPECT_TRUE(simulation.run_until([&] { return !get_status().heal_deadline; },
                                   deadline - simulation.get_time()));
  EXPECT_EQ(get_status().healthy_volume_count, get_status().volume_count);
}

TEST(HealProgressTest, DeadlineIncludesTheVerificationOfFormerCopies) {
  FlowSimulation simulation(
      {.volume_count = 60, .usage = 0.3, .settings = {.server_bandwidth = kMiB}});
  const auto servers = simulation.choose_servers(1);
  simulation.stop_servers(servers);
  simulation.run_for(1h);
  simulation.start_servers(servers);
  expect_heal_by_deadline(simulation);
}

TEST(HealProgressTest, DeadlineAllowsForTheOnlyRackThatTakesTheNewCopies) {
  FlowSimulation simulation(
      {.server_count = 6, .rack_count = 3, .usage = 0.4, .settings = {.server_bandwidth = kMiB}});
  simulation.remove_servers(simulation.choose_servers(1));
  expect_heal_by_deadline(simulation);
}

TEST(HealProgressTest, DeadlineIncludesTheCopiesThatAServerInMaintenanceTakes) {
  FlowSimulation simulation(
      {.server_count = 3, .rack_count = 3, .usage = 0.6, .settings = {.server_bandwidth = kMiB}});
  simulation.add_servers(1);
  simulation.change_server(3, [](ServerView& view) { view.is_in_maintenance = true; });
  simulation.remove_servers(std::vector<std::size_t>{0});
  expect_heal_by_deadline(simulation);
}

TEST(HealProgressTest, HoldDownsAndRecoveryAtTheBudgetAreNotReported) {
  FlowSimulation simulation({.usage = 0.7, .settings = {.server_bandwidth = kMiB}});
  const auto servers = simulation.choose_servers(9);
  simulation.stop_servers(servers);
  EXPECT_FALSE(wait_for_delay(simulation, 90s));
  simulation.start_servers(servers);
  EXPECT_FALSE(wait_for_delay(simulation, 3min));
  simulation.remove_servers(simulation.choose_servers(2));
  EXPECT_FALSE(wait_for_delay(simulation, 5min));
  simulation.stop_servers(std::vector{simulation.list_members(1).front()});
  EXPECT_FALSE(wait_for_delay(simulation, 15min));
  EXPECT_EQ(simulation.get_scheduler().get_status().volume_counts_by_copies.back(),
            FlowOptions().volume_count);
}

TEST(HealProgressTest, VolumesThatRegainTwoCopiesAndAwaitMaintenanceHaveNoDeadline) {
  FlowSimulation simulation({.usage = 0.5});
  const auto members = simulation.list_members(1);
  simulation.change_server(members[0], [](ServerView& view) { view.is_in_maintenance = true; });
  simulation.stop_servers(std::vector{members[0], members[1]});
  EXPECT_FALSE(wait_for_delay(simulation, 30min));
  const RecoveryStatus status = simulation.get_scheduler().get_status();
  EXPECT_EQ(status.volume_counts_by_copies[1], 0);
  EXPECT_GT(status.volume_counts_by_copies[2], 0);
  EXPECT_FALSE(status.heal_deadline);
}

}  // namespace
}  // namespace catena::recovery
