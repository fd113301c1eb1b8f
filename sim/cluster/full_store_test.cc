// A brief fault in a zone whose stores are near or below the reserve.

#include "sim/cluster/scenario_fixture.h"

namespace catena::sim {
namespace {

constexpr std::uint64_t kServerCount = 8;
constexpr std::uint64_t kCapacityBlocks = 1000;
constexpr std::size_t kVolumeCount = 48;

// The parameter is the percentage of the zone that is used before the fault.
class FullStoreTest : public ScenarioTest, public ::testing::WithParamInterface<std::uint64_t> {
 protected:
  void write_volumes(std::uint64_t begin_block, std::uint64_t end_block) {
    for (std::size_t index = 0; index < kVolumeCount; ++index) {
      get_guest(index).write({begin_block * kSectorsPerBlock, end_block * kSectorsPerBlock});
    }
  }
};

TEST_P(FullStoreTest, EveryVolumeHasTwoCopiesAfterAllServersHaveReturned) {
  start_cluster({.server_count = kServerCount,
                 .rack_count = kServerCount,
                 .capacity_blocks = kCapacityBlocks});
  for (std::size_t index = 0; index < kVolumeCount; ++index) {
    workload_->create_volume(kVolumeBlocks, {kFirstGateway}, {}, {IoStatus::kNoSpace});
    workload_->wait_until_idle("volume creation");
  }
  const std::uint64_t block_count =
      GetParam() * kServerCount * kCapacityBlocks / 100 / kCopyCount / kVolumeCount;
  for (std::uint64_t block = 0; block < block_count; ++block) {
    write_volumes(block, block + 1);
    workload_->wait_until_idle("prefill");
  }
  world_.run_for(30s);

  const std::vector<NodeId> servers = cluster_->list_nodes(Role::kStorage);
  for (std::size_t round = 0; round < 3; ++round) {
    for (std::size_t index = 0; index < 3; ++index) {
      cluster_->stop_node(servers[((3 * round) + index) % kServerCount], StopMode::kCrash);
    }
    // One block is overwritten, and one is new.
    write_volumes(block_count + round - 1, block_count + round + 1);
    world_.run_for(5s);
    start_servers();
    world_.run_for(60s);
    const admin::ClusterStatus status = get_cluster_status(*cluster_);
    EXPECT_EQ(status.volumes().by_copy_count(0) + status.volumes().by_copy_count(1), 0)
        << "round=" << round;
    workload_->wait_until_idle("writes of the fault");
  }
  workload_->read_volumes();
}

INSTANTIATE_TEST_SUITE_P(AtPercent, FullStoreTest, ::testing::Values(88, 91, 93, 94, 96, 99));

}  // namespace
}  // namespace catena::sim
