// Each test asserts that a known issue of README.md still occurs.

#include <gtest/gtest.h>

#include "recovery/simulation/flow_simulation.h"

namespace catena::recovery {
namespace {

TEST(KnownIssuesTest, HealDeadlineIsPublishedBeforeSlowChainChangesShow) {
  FlowSimulation simulation({.change_latency = 1min});
  const auto servers = simulation.choose_servers(9);
  simulation.stop_servers(servers);
  simulation.run_for(90s);
  simulation.start_servers(servers);
  simulation.run_for(6s);
  const TimePoint deadline = simulation.get_scheduler().get_status().heal_deadline.value();
  EXPECT_FALSE(simulation.run_until_healthy(deadline - simulation.get_time()));
  EXPECT_TRUE(simulation.run_until_healthy(10min));
}

}  // namespace
}  // namespace catena::recovery
