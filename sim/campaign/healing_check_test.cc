#include "sim/campaign/healing_check.h"

#include "sim/cluster/scenario_fixture.h"

namespace catena::sim {
namespace {

using enum LastingFault;

class HealingCheckTest : public ScenarioTest, public ::testing::WithParamInterface<LastingFault> {};
INSTANTIATE_TEST_SUITE_P(, HealingCheckTest,
                         ::testing::Values(kCrashLoop, kMaintenance, kBlockedDrain, kHungDisk,
                                           kHungReads, kPartialPartition));

TEST_P(HealingCheckTest, VolumeRegainsItsCopiesWhileTheFaultLasts) {
  start_with_volume({.replace_delay = 3s});
  world_.run_for(1min);  // The stores then have nothing left to write.
  check_healing_during_fault(*cluster_, *workload_, GetParam());
  check_healing();
}

}  // namespace
}  // namespace catena::sim
