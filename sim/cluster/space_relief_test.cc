// A thin volume that fills its servers at half of their recovery budget.

#include "sim/cluster/scenario_fixture.h"

namespace catena::sim {
namespace {

constexpr std::uint64_t kCapacityBlocks = 2048;
constexpr std::uint64_t kWriteBlocks = 8;

class SpaceReliefTest : public ScenarioTest {
 protected:
  // The first volume is empty, and the others fill 44% of the zone.
  void start_zone(std::uint64_t bandwidth) {
    write_interval_ =
        from_seconds(2.0 * kWriteBlocks * kBlockSize / static_cast<double>(bandwidth));
    start_cluster({.server_count = 9,
                   .rack_count = 3,
                   .capacity_blocks = kCapacityBlocks,
                   .server_bandwidth = bandwidth});
    workload_->create_volume(kCapacityBlocks, {kFirstGateway}, {});
    workload_->wait_until_idle("volume creation");
    for (int count = 0; count < 42; ++count) {
      fill_volume(64);
    }
    world_.run_for(15s);
  }

  void grow_volume(std::uint64_t end_block) {
    for (; block_ + kWriteBlocks <= end_block; block_ += kWriteBlocks) {
      const Duration next_time = world_.get_time() + write_interval_;
      complete_write({block_ * kSectorsPerBlock, (block_ + kWriteBlocks) * kSectorsPerBlock});
      ASSERT_EQ(get_guest().get_last_status(), IoStatus::kOk) << "block=" << block_;
      world_.run_for(std::max<Duration>(next_time - world_.get_time(), 0s));
    }
  }

  Duration write_interval_{};
  std::uint64_t block_ = 0;
};

TEST_F(SpaceReliefTest, VolumeGrowsToNearlyTheCapacity) {
  start_zone(2 * kMiB);  // Without moves, its servers would be full after 4.5 s.
  grow_volume(kCapacityBlocks * 94 / 100);
  EXPECT_GT(check_healing().new_copies_started(), 0);
}

TEST_F(SpaceReliefTest, ReplicasMoveWhileOtherServersAreDownAndTheLeaderChanges) {
  start_zone(512 * kKiB);
  std::vector<NodeId> servers = cluster_->list_nodes(Role::kStorage);
  std::erase_if(servers,
                [&](NodeId server) { return std::ranges::count(get_chain(), server) > 0; });
  cluster_->stop_node(servers[0], StopMode::kPowerLoss);
  cluster_->stop_node(servers[1], StopMode::kPowerLoss);
  grow_volume(kCapacityBlocks * 4 / 10);
  stop_config_service();
  start_config_service();
  grow_volume(kCapacityBlocks * 3 / 4);
  EXPECT_TRUE(get_cluster_status(*cluster_).recovery().correlated_fault());
  cluster_->start_node(servers[0]);
  cluster_->start_node(servers[1]);
  check_healing();
}

}  // namespace
}  // namespace catena::sim
