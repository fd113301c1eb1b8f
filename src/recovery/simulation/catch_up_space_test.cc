// A volume with one copy whose former replicas have no space to catch up.

#include <gtest/gtest.h>

#include "recovery/simulation/flow_simulation.h"

namespace catena::recovery {
namespace {

// Three servers hold 20 volumes of 4.4% each. Volume 1 grows by 9% while two of them are down.
class CatchUpSpaceTest : public testing::Test {
 protected:
  CatchUpSpaceTest() {
    simulation_.add_servers(1);
    // It has space for a temporary member, but for no copy of that volume.
    simulation_.change_server(3, [](ServerView& server) { server.capacity_bytes = kGiB / 8; });
    simulation_.stop_servers(absent_servers_);
    simulation_.change_server(3, [](ServerView& server) { server.is_held_down = true; });
    simulation_.set_growth_rate(1, 0.01 * kGiB);
    simulation_.run_for(9s);
    simulation_.set_growth_rate(1, 0);
  }

  RecoveryStatus get_status() { return simulation_.get_scheduler().get_status(); }

  FlowSimulation simulation_{{.server_count = 3,
                              .volume_count = 20,
                              .usage = 0.88,
                              .size_sigma = 0.001,
                              .writes_per_second = 0,
                              .settings = {.is_rebalance_enabled = false}}};
  const std::vector<std::size_t> absent_servers_{1, 2};
};

TEST_F(CatchUpSpaceTest, DiscardedCopyDoesNotTakeItsSpaceBack) {
  simulation_.start_servers(absent_servers_);
  simulation_.run_for(1min);
  EXPECT_EQ(get_status().volume_counts_by_copies[1], 0);
  EXPECT_LE(get_status().new_copies_started, 2);
}

TEST_F(CatchUpSpaceTest, VolumeWithAMemberOnADrainingServerGivesUpACopy) {
  simulation_.change_server(2, [](ServerView& server) { server.is_draining = true; });
  simulation_.start_servers(absent_servers_);
  simulation_.run_for(1min);
  EXPECT_EQ(get_status().volume_counts_by_copies[1], 0);
}

}  // namespace
}  // namespace catena::recovery
