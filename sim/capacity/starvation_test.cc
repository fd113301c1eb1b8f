// Failure detection while a fifth of the hosts lack processor time. Times are virtual.

#include <gtest/gtest.h>

#include "base/probe.h"
#include "sim/capacity/test_zone.h"

namespace catena::sim {
namespace {

class StarvationTest : public ::testing::Test {
 protected:
  StarvationTest() { get_probe_counts().clear(); }
  ~StarvationTest() override { EXPECT_EQ(get_probe_counts()["config.leadership_yielded"], 0); }

  ExperimentOptions options_{.zone = {.server_count = 36, .servers_per_gateway = 18},
                             .load = {.volumes_per_server = 10, .requests_per_server = 20},
                             .baseline_seconds = 15,
                             .fault_seconds = 20,
                             .heal_seconds = 1,
                             .starved_share = 0.2};
};

TEST_F(StarvationTest, NoServerLeavesAChain) {
  options_.fault_seconds = 75;
  const ExperimentResult result = run_scenario("no-fault", options_);
  EXPECT_GT(result.longest_request, 2s);
  EXPECT_EQ(result.healthy_dropped_count, 0);
  EXPECT_EQ(get_probe_counts()["config.server_evicted"], 0);
}

TEST_F(StarvationTest, HealOfAMassCutEnds) {
  options_.fault_seconds = 10;
  options_.heal_seconds = 40;
  const ExperimentResult result = run_scenario("mass-cut", options_);
  EXPECT_EQ(result.final_degraded_count, 0);
  // healthy_dropped_count would include the temporary members.
  EXPECT_EQ(get_probe_counts()["config.server_timed_out"], 12);  // Four hosts.
  EXPECT_EQ(get_probe_counts()["config.slow_server_found"], 0);
  EXPECT_EQ(get_probe_counts()["config.server_evicted"], 0);
}

class StarvedFaultTest : public StarvationTest,
                         public ::testing::WithParamInterface<std::string_view> {};

TEST_P(StarvedFaultTest, OnlyTheFaultyServerLeaves) {
  const ExperimentResult result = run_scenario(GetParam(), options_);
  EXPECT_EQ(result.redundancy.dropped_servers.size(), 1);
  EXPECT_EQ(result.healthy_dropped_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Scenarios, StarvedFaultTest,
                         ::testing::Values("hang", "hung-disk", "throttled-disk"));

}  // namespace
}  // namespace catena::sim
