// Each test asserts that a known issue of README.md still occurs.

#include "sim/cluster/scenario_fixture.h"

namespace catena::sim {
namespace {

class KnownIssuesTest : public ScenarioTest {
 protected:
  double measure_reply_seconds(const std::string& request) {
    const Duration start_time = world_.get_time();
    std::ignore = execute_admin_request(*cluster_, parse_admin_request(request));
    return to_seconds(world_.get_time() - start_time);
  }
};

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

TEST_F(KnownIssuesTest, ChangeOfAVolumeWithoutAWorkingChainIsAnsweredAfterOverTwoSeconds) {
  const std::vector<NodeId> chain = start_with_volume({.server_count = 3, .rack_count = 3});
  cluster_->stop_node(chain[0], StopMode::kCrash);
  cluster_->stop_node(chain[1], StopMode::kCrash);
  world_.run_for(5s);
  EXPECT_GT(measure_reply_seconds("create_snapshot { name: 'v1' snapshot: 's' }"), 2);
  EXPECT_GT(measure_reply_seconds("update_volume { name: 'v1' size_bytes: 1048576 }"), 2);
}

TEST_F(KnownIssuesTest, SnapshotListingOfAnIdleVolumeWithAHungHeadTakesOverTwoSeconds) {
  const std::vector<NodeId> chain = start_with_volume();
  world_.run_for(10s);
  cluster_->get_node(chain[0]).process->get_loop().pause(1min);
  EXPECT_GT(measure_reply_seconds("list_snapshots { name: 'v1' }"), 2);
}

// The zone has measured no overload, so the silence cannot be told from a hang.
TEST_F(KnownIssuesTest, FirstPauseOfOverOneSecondRemovesAHealthyServerFromItsChain) {
  const std::vector<NodeId> chain = start_with_volume();
  world_.run_for(10s);
  cluster_->get_node(chain[1]).process->get_loop().pause(1500ms);
  get_guest().write(kFirstBlock);
  EXPECT_TRUE(world_.run_until([&] { return std::ranges::count(get_chain(), chain[1]) == 0; }, 5s));
  check_healing();
}

}  // namespace
}  // namespace catena::sim
