// Each test asserts that a known issue of README.md still occurs.

#include "sim/cluster/scenario_fixture.h"

namespace catena::sim {
namespace {

using KnownIssuesTest = ScenarioTest;

// Each damaged block ends a grant, and the source repairs only the blocks that it has found.
TEST_F(KnownIssuesTest, UndetectedDamageOnBothSourcesWithdrawsTheHealDeadline) {
  constexpr std::uint64_t kBlockCount = 16'000;
  start_cluster({.server_count = 3, .rack_count = 3, .capacity_blocks = 2 * kBlockCount});
  fill_volume(kBlockCount);
  world_.run_for(10s);
  const std::vector<NodeId> chain = get_chain();
  for (std::uint64_t block = 0; block < kBlockCount; block += 20) {
    Node& node = cluster_->get_node(chain[block / 20 % 2]);
    node.image.flip_bit(node.geometry.get_data_offset() + (block * kBlockSize));
  }
  cluster_->stop_node(chain[2], StopMode::kCrash);
  cluster_->erase_disk(chain[2]);
  cluster_->start_node(chain[2]);
  world_.run_for(1min);
  const admin::ClusterStatus status = get_cluster_status(*cluster_);
  ASSERT_TRUE(status.recovery().has_withdrawn_heal_deadline());
  EXPECT_LT(status.recovery().withdrawn_heal_deadline(), status.time());
  wait_until_healthy(*cluster_);
}

}  // namespace
}  // namespace catena::sim
