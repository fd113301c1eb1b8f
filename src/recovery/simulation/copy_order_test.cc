// Which recovery goes first when several kinds share a budget.

#include <gtest/gtest.h>

#include <algorithm>

#include "recovery/simulation/flow_simulation.h"

namespace catena::recovery {
namespace {

// A move takes over 8 minutes, and each of the returning server's catch-ups a few milliseconds.
TEST(CopyOrderTest, CatchUpsDoNotWaitForAMoveThatFreesSpace) {
  FlowSimulation simulation({.server_count = 12,
                             .volume_count = 600,
                             .capacity_bytes = 32 * kTiB,
                             .usage = 0.5,
                             .size_sigma = 0.01,
                             .settings = {.is_rebalance_enabled = false}});
  // Server 4 is under pressure, and only server 0 has space for its replicas.
  for (std::size_t index = 1; index < 12; ++index) {
    simulation.change_server(index, [&](ServerView& server) {
      server.capacity_bytes = server.used_bytes * 100 / (index == 4 ? 97 : 93);
    });
  }
  simulation.run_for(5s);
  const auto get_status = [&] { return simulation.get_scheduler().get_status(); };
  ASSERT_GT(get_status().new_copies_started, 0);
  const std::vector<std::size_t> servers{0};
  simulation.stop_servers(servers);
  simulation.run_for(90s);
  simulation.start_servers(servers);
  // The volume that moves has left the full server during the outage.
  EXPECT_TRUE(simulation.run_until(
      [&] { return get_status().volume_counts_by_copies.back() >= get_status().volume_count - 1; },
      30s));
}

TEST(CopyOrderTest, VolumesWithOneCopyRejoinBeforeNewThirdCopiesStart) {
  FlowSimulation simulation({.volume_count = 6000,
                             .usage = 0.3,
                             .settings = {.max_chain_changes = 4, .is_rebalance_enabled = false}});
  const std::vector<std::size_t> members = simulation.list_members(1);
  const std::vector returning_servers{members[0], members[1]};
  simulation.stop_servers(returning_servers);
  simulation.run_for(5s);
  std::vector<std::size_t> lost_servers = simulation.choose_servers(FlowOptions().server_count);
  std::erase_if(lost_servers,
                [&](std::size_t index) { return std::ranges::count(members, index); });
  lost_servers.resize(1);
  simulation.remove_servers(lost_servers);
  simulation.start_servers(returning_servers);
  const auto get_status = [&] { return simulation.get_scheduler().get_status(); };
  ASSERT_TRUE(
      simulation.run_until([&] { return get_status().volume_counts_by_copies[1] == 0; }, 1h));
  EXPECT_LT(get_status().new_copies_started, 50);
}

}  // namespace
}  // namespace catena::recovery
