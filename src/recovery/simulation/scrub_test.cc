// A replica that cannot be scrubbed in its turn is scrubbed later in the same interval.

#include <gtest/gtest.h>

#include "recovery/simulation/flow_simulation.h"

namespace catena::recovery {
namespace {

constexpr Duration kScrubInterval = 20min;

class DeferredScrubTest : public ::testing::Test {
 protected:
  void restart_members(std::size_t member_count) {
    std::vector<std::size_t> servers = simulation_.list_members(1);
    servers.resize(member_count);
    simulation_.stop_servers(servers);
    simulation_.run_for(20s);
    simulation_.start_servers(servers);
  }

  void expect_one_scrub_of_each_member() {
    simulation_.run_for(kScrubInterval / 2);
    EXPECT_EQ(simulation_.get_measurements().scrub_count, kCopyCount);
  }

  FlowSimulation simulation_{{.server_count = 3,
                              .rack_count = 3,
                              .volume_count = 1,
                              .usage = 0.5,
                              .settings = {.scrub_interval = kScrubInterval}}};
};

TEST_F(DeferredScrubTest, MemberRestartsDuringItsScrub) {
  ASSERT_TRUE(simulation_.run_until(
      [&] { return simulation_.get_scheduler().get_status().running_grant_count > 0; },
      2 * kScrubInterval));
  restart_members(1);
  expect_one_scrub_of_each_member();
}

TEST_F(DeferredScrubTest, MemberIsDownWhenItsScrubIsDue) {
  simulation_.run_for(kScrubInterval - 10s);
  restart_members(1);
  expect_one_scrub_of_each_member();
}

TEST_F(DeferredScrubTest, BothPeersAreDownWhenTheScrubIsDue) {
  simulation_.run_for(kScrubInterval - 10s);
  restart_members(2);
  expect_one_scrub_of_each_member();
}

TEST_F(DeferredScrubTest, ScrubIsReportedOnceItHasBeenDueForAnHour) {
  simulation_.run_for(kScrubInterval + 5s);
  simulation_.set_settings({.scrub_interval = kScrubInterval, .is_paused = true});
  simulation_.run_for(50min);
  EXPECT_FALSE(simulation_.get_scheduler().find_overdue_scrub());
  simulation_.run_for(20min);
  EXPECT_TRUE(simulation_.get_scheduler().find_overdue_scrub());

  simulation_.set_settings({.scrub_interval = kScrubInterval});
  simulation_.run_for(kScrubInterval);
  EXPECT_FALSE(simulation_.get_scheduler().find_overdue_scrub());
}

}  // namespace
}  // namespace catena::recovery
