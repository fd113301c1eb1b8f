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
  // Returns the number of blocks that each volume has written.
  std::uint64_t fill_zone(std::uint64_t percent) {
    start_cluster({.server_count = kServerCount,
                   .rack_count = kServerCount,
                   .capacity_blocks = kCapacityBlocks});
    for (std::size_t index = 0; index < kVolumeCount; ++index) {
      workload_->create_volume(kVolumeBlocks, {kFirstGateway}, {}, {IoStatus::kNoSpace});
      workload_->wait_until_idle("volume creation");
    }
    const std::uint64_t block_count =
        percent * kServerCount * kCapacityBlocks / 100 / kCopyCount / kVolumeCount;
    for (std::uint64_t block = 0; block < block_count; ++block) {
      write_volumes(block, block + 1);
      workload_->wait_until_idle("prefill");
    }
    world_.run_for(30s);
    return block_count;
  }

  void write_volumes(std::uint64_t begin_block, std::uint64_t end_block) {
    for (std::size_t index = 0; index < kVolumeCount; ++index) {
      get_guest(index).write({begin_block * kSectorsPerBlock, end_block * kSectorsPerBlock});
    }
  }
};

TEST_P(FullStoreTest, EveryVolumeHasTwoCopiesAfterAllServersHaveReturned) {
  const std::uint64_t block_count = fill_zone(GetParam());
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

// The other volumes miss nothing, so none of their replicas is deleted for being behind.
TEST_F(FullStoreTest, VolumeWithThreeCopiesGivesOneUpForAVolumeWithOne) {
  const std::uint64_t block_count = fill_zone(97);
  cluster_->add_servers(1, kVolumeBlocks / 4);  // Has space only for a temporary member.
  const std::vector<NodeId> chain = get_chain();
  cluster_->stop_node(chain[1], StopMode::kCrash);
  cluster_->stop_node(chain[2], StopMode::kCrash);
  complete_write({block_count * kSectorsPerBlock, (block_count + 1) * kSectorsPerBlock});
  start_servers();
  world_.run_for(20s);
  const admin::ClusterStatus::Volumes volumes = get_cluster_status(*cluster_).volumes();
  EXPECT_EQ(volumes.by_copy_count(2), 2);
  EXPECT_EQ(volumes.by_copy_count(3), kVolumeCount - 2);
  workload_->read_volumes();
}

TEST_F(FullStoreTest, VolumeGivesACopyUpForASecondMemberThatHasLostItsSpace) {
  start_cluster({.server_count = 3, .rack_count = 3, .capacity_blocks = kCapacityBlocks});
  fill_volume(10);
  const std::vector<NodeId> chain = get_chain();
  cluster_->add_servers(1, kCapacityBlocks);
  execute_admin_request(*cluster_, parse_admin_request("pause_recovery {}")).value();
  get_guest().zero({0, 5 * kSectorsPerBlock});
  world_.run_for(10s);
  cluster_->stop_node(chain[1], StopMode::kCrash);
  cluster_->stop_node(chain[2], StopMode::kCrash);
  complete_write({0, 5 * kSectorsPerBlock});
  cluster_->start_node(chain[1]);
  world_.run_for(20s);
  ASSERT_EQ(get_chain(), std::vector(chain.begin(), chain.begin() + 2));
  fill_volume(944);  // Takes the space that the rejoined replica needs.
  execute_admin_request(*cluster_, parse_admin_request("resume_recovery {}")).value();
  world_.run_for(60s);
  EXPECT_EQ(get_cluster_status(*cluster_).volumes().by_copy_count(2), 2);
  workload_->read_volumes();
}

TEST_F(FullStoreTest, RejoinedMemberFreesTrimmedBlocksWithoutAGrant) {
  constexpr std::uint64_t kChunkSectors = 10 * kSectorsPerBlock;
  constexpr std::uint64_t kChunkCount = 85;
  start_cluster({.server_count = 3, .rack_count = 3, .capacity_blocks = kCapacityBlocks});
  workload_->create_volume(3 * kCapacityBlocks, {kFirstGateway}, {});
  workload_->wait_until_idle("volume creation");
  const NodeId server = get_chain().back();
  for (std::uint64_t chunk = 0; chunk < 3 * kChunkCount; ++chunk) {
    if (chunk == kChunkCount) {
      cluster_->stop_node(server, StopMode::kCrash);
    } else if (chunk == 2 * kChunkCount) {
      execute_admin_request(*cluster_, parse_admin_request("pause_recovery {}")).value();
      cluster_->start_node(server);
      world_.run_for(30s);
      ASSERT_EQ(get_chain().back(), server);
      stop_config_service();
    }
    if (chunk >= kChunkCount) {
      get_guest().zero(
          {(chunk - kChunkCount) * kChunkSectors, (chunk - kChunkCount + 1) * kChunkSectors});
    }
    complete_write({chunk * kChunkSectors, (chunk + 1) * kChunkSectors});
    ASSERT_LE(cluster_->get_node(get_chain().back()).store->get_space_usage().used_blocks,
              kCapacityBlocks * 95 / 100);
  }
  start_config_service();
  execute_admin_request(*cluster_, parse_admin_request("resume_recovery {}")).value();
  check_healing();
}

// The parameter tells whether servers forward a record only after their sync.
class StalledVolumesTest : public ScenarioTest, public ::testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, StalledVolumesTest, ::testing::Bool());

// The stalled volumes' uncommitted blocks occupy the space that a full store withholds for
// overwrites.
TEST_P(StalledVolumesTest, StalledVolumesBlockNoOverwriteOfAHealthyChain) {
  constexpr std::size_t kFullVolumeCount = 36;
  constexpr Interval kSectors{0, kMaxTransferBlockCount * kSectorsPerBlock};
  start_cluster({.capacity_blocks = ((kFullVolumeCount * 3 / 4) + 1) * kMaxTransferBlockCount,
                 .forward_after_sync_share = GetParam() ? 1.0 : 0.0});
  for (std::size_t index = 0; index < kFullVolumeCount; ++index) {
    workload_->create_volume(kMaxTransferBlockCount, {kFirstGateway}, {});
    workload_->wait_until_idle("volume creation");
  }
  for (Guest& guest : workload_->get_guests()) {
    guest.write(kSectors);
    workload_->wait_until_idle("prefill");
  }
  world_.run_for(30s);
  const NodeId server = get_chain().back();
  stop_config_service();
  cluster_->get_node(server).disk->get_faults() = {.min_latency = 1h, .max_latency = 1h};
  Guest* healthy_guest = nullptr;
  for (std::size_t index = 0; index < kFullVolumeCount; ++index) {
    const auto& members = cluster_->get_metadata().find_volume(index + 1)->volume().members();
    if (std::ranges::count(members, std::to_underlying(server), &proto::Member::server) != 0) {
      get_guest(index).write(kSectors);
    } else {
      healthy_guest = &get_guest(index);
    }
  }
  world_.run_for(30s);
  ASSERT_NE(healthy_guest, nullptr);
  healthy_guest->write(kSectors);
  ASSERT_TRUE(world_.run_until([&] { return healthy_guest->is_idle(); }, 3s));
  EXPECT_EQ(healthy_guest->get_last_status(), IoStatus::kOk);
  for (int round = 0; round < 100; ++round) {
    healthy_guest->write(kSectors);
    ASSERT_TRUE(world_.run_until([&] { return healthy_guest->is_idle(); }, 500ms)) << round;
  }
  healthy_guest->read(kSectors);
  EXPECT_TRUE(world_.run_until([&] { return healthy_guest->is_idle(); }, 500ms));
}

// The parameter tells whether the volume that frees the space is deleted, or else trimmed.
class ReleasedSpaceTest : public ScenarioTest, public ::testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, ReleasedSpaceTest, ::testing::Bool());

TEST_P(ReleasedSpaceTest, ReturningReplicaWaitsForTheSpaceThatAnotherVolumeHasFreed) {
  start_cluster({.server_count = 3, .rack_count = 3, .capacity_blocks = kCapacityBlocks});
  workload_->create_volume(kCapacityBlocks, {kFirstGateway}, {});
  workload_->wait_until_idle("volume creation");
  complete_write({0, 830 * kSectorsPerBlock});
  fill_volume(100);
  const NodeId server = get_chain().back();
  cluster_->stop_node(server, StopMode::kCrash);
  if (GetParam()) {
    workload_->delete_volume(get_guest(1).get_volume());
  } else {
    get_guest(1).zero({0, 100 * kSectorsPerBlock});
  }
  complete_write({830 * kSectorsPerBlock, 930 * kSectorsPerBlock});
  execute_admin_request(*cluster_, parse_admin_request("pause_recovery {}")).value();
  world_.run_for(10s);
  cluster_->start_node(server);
  world_.run_for(30s);
  execute_admin_request(*cluster_, parse_admin_request("resume_recovery {}")).value();
  EXPECT_EQ(check_healing().new_copies_started(), 0);
}

INSTANTIATE_TEST_SUITE_P(AtPercent, FullStoreTest, ::testing::Values(88, 91, 93, 94, 96, 99));

}  // namespace
}  // namespace catena::sim
