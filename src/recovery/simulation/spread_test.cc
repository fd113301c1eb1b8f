// The spread of copies over rows, racks and hosts.

#include <gtest/gtest.h>

#include <random>
#include <set>
#include <tuple>

#include "recovery/simulation/flow_simulation.h"

namespace catena::recovery {
namespace {

auto get_survivable_counts(FlowSimulation& simulation) {
  const SpreadStatus spread = simulation.get_scheduler().get_status().spread;
  return std::tuple(spread.survivable_row_count, spread.survivable_rack_count,
                    spread.survivable_host_count, spread.survivable_server_count);
}

std::size_t count_domains(const FlowSimulation& simulation, VolumeId id,
                          std::string ServerView::* domain) {
  std::set<std::string> names;
  for (const std::size_t member : simulation.list_members(id)) {
    names.insert(simulation.get_server(member).*domain);
  }
  return names.size();
}

std::vector<std::size_t> list_row_servers(const FlowSimulation& simulation,
                                          const FlowOptions& options,
                                          const std::set<std::string>& rows) {
  std::vector<std::size_t> servers;
  for (std::size_t index = 0; index < options.server_count; ++index) {
    if (rows.contains(simulation.get_server(index).row)) {
      servers.push_back(index);
    }
  }
  return servers;
}

TEST(SpreadTest, UsesTheHighestLevelsThatTheZoneHas) {
  FlowSimulation one_rack({.rack_count = 1, .servers_per_host = 10});
  EXPECT_EQ(get_survivable_counts(one_rack), std::tuple(0, 0, 2, 2));
  FlowSimulation two_racks({.rack_count = 2, .servers_per_host = 5, .usage = 0.5});
  EXPECT_EQ(get_survivable_counts(two_racks), std::tuple(0, 1, 2, 2));
  FlowSimulation two_rows({.row_count = 2, .servers_per_host = 5});
  EXPECT_EQ(get_survivable_counts(two_rows), std::tuple(1, 2, 2, 2));
  for (VolumeId id = 1; id <= FlowOptions().volume_count; ++id) {
    ASSERT_EQ(count_domains(one_rack, id, &ServerView::host), 3);
    ASSERT_EQ(count_domains(two_racks, id, &ServerView::host), 3);
    ASSERT_EQ(count_domains(two_rows, id, &ServerView::rack), 3);
    ASSERT_EQ(count_domains(two_rows, id, &ServerView::row), 2);
  }
}

TEST(SpreadTest, CutOfTwoRowsLeavesEveryVolumeACopyAndATemporaryMemberInAnotherRow) {
  const FlowOptions options{
      .server_count = 300, .rack_count = 30, .row_count = 6, .volume_count = 6000};
  FlowSimulation simulation(options);
  EXPECT_EQ(get_survivable_counts(simulation), std::tuple(2, 2, 2, 2));
  simulation.stop_servers(list_row_servers(simulation, options, {"1", "4"}));
  const RecoveryStatus status = simulation.get_scheduler().get_status();
  EXPECT_EQ(status.volume_counts_by_copies[0], 0);
  EXPECT_GT(status.temporary_member_count, 0);
  EXPECT_EQ(get_survivable_counts(simulation), std::tuple(0, 0, 0, 0));
  for (VolumeId id = 1; id <= options.volume_count; ++id) {
    ASSERT_EQ(count_domains(simulation, id, &ServerView::row), simulation.list_members(id).size());
  }
}

TEST(SpreadTest, RepairsVolumesOnOneHostWhileAnotherServerIsDown) {
  const FlowOptions options{.rack_count = 1, .usage = 0.5};
  FlowSimulation simulation(options);
  for (std::size_t index = 0; index < options.server_count; ++index) {
    simulation.change_server(index,
                             [&](ServerView& view) { view.host = std::to_string(index % 3); });
  }
  const auto get_spread_status = [&] { return simulation.get_scheduler().get_status().spread; };
  ASSERT_GT(get_spread_status().single_host_volume_count, 0);
  EXPECT_EQ(get_survivable_counts(simulation), std::tuple(0, 0, 0, 2));

  simulation.stop_servers({{0}});
  EXPECT_TRUE(simulation.run_until(
      [&] { return get_spread_status().underspread_volume_count == 0; }, 2min));
  simulation.start_servers({{0}});
  simulation.run_for(2min);
  EXPECT_EQ(get_survivable_counts(simulation), std::tuple(0, 0, 2, 2));
  EXPECT_EQ(simulation.get_excess_bytes(), 0);
}

TEST(SchedulerTest, ScrubContinuesWhileOtherVolumesAreDegraded) {
  FlowSimulation simulation({.usage = 0.01, .settings = {.scrub_interval = 1min}});
  simulation.stop_servers(simulation.list_rack_servers(1));
  simulation.run_for(1min);
  // Each volume has lost at most one of its three replicas.
  EXPECT_GT(simulation.get_measurements().scrub_count, 2 * FlowOptions().volume_count);
}

// Its neighbors leave their rack whenever the volume grows, and return whenever it pauses.
TEST(SpreadTest, CopiesSeparateSoonAfterAVolumeHasGrownInBursts) {
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    FlowSimulation simulation({.server_count = 9,
                               .rack_count = 3,
                               .volume_count = 49,
                               .capacity_bytes = 48 * kMiB,
                               .usage = 0.42,
                               .size_sigma = 0.01,
                               .writes_per_second = 0,
                               .settings = {.server_bandwidth = 4 * kMiB},
                               .seed = seed});
    std::mt19937 random(seed);
    simulation.run_for(10s + (random() % 1000) * 1ms);
    for (int count = 0; count < 200 && !simulation.has_failing_writes(1); ++count) {
      simulation.set_growth_rate(1, random() % 4 == 0 ? 0 : 2.0 * kMiB);
      simulation.run_for((random() % 2000) * 1ms);
    }
    simulation.set_growth_rate(1, 0);
    simulation.run_for(1min);
    EXPECT_EQ(simulation.get_scheduler().get_status().spread.survivable_rack_count, 2)
        << "seed=" << seed;
  }
}

}  // namespace
}  // namespace catena::recovery
