// Writes whose only possible second member is a few blocks above the space reserve.

#include "sim/cluster/scenario_fixture.h"
#include "sim/cluster/space_oracle.h"

namespace catena::sim {
namespace {

class SpaceReserveTest : public ScenarioTest {
 protected:
  static constexpr Interval kEightBlocks{0, 8 * kSectorsPerBlock};

  // Leaves two volumes with one copy each, and the zone with no other server.
  void lose_two_servers(Duration idle_time = 1s) {
    start_cluster({.server_count = 3, .rack_count = 3});
    fill_volume(kVolumeBlocks);
    fill_volume(kVolumeBlocks);
    world_.run_for(idle_time);  // A new member would have to store the uncommitted records.
    const std::vector<NodeId> chain = get_chain();
    cluster_->stop_node(chain[1], StopMode::kCrash);
    cluster_->stop_node(chain[2], StopMode::kCrash);
  }
};

TEST_F(SpaceReserveTest, WriteThatCannotFitHoldsNoCredit) {
  lose_two_servers();
  cluster_->add_servers(1, 27);
  complete_write(kFirstBlock);
  get_guest(0).write({0, kMaxTransferBlockCount * kSectorsPerBlock});
  world_.run_for(5s);
  for (int round = 0; round < 3; ++round) {
    get_guest(1).write({0, 4 * kSectorsPerBlock});
    // The head of the first volume releases its credit only once a second.
    ASSERT_TRUE(world_.run_until([&] { return get_guest(1).is_idle(); }, 400ms));
    EXPECT_EQ(get_guest(1).get_last_status(), IoStatus::kOk);
    world_.run_for(2300ms);
  }
  EXPECT_FALSE(get_guest(0).is_idle());
}

// An open bug: the only copy cannot tell whether its uncommitted records were acknowledged.
TEST_F(SpaceReserveTest, ExpectedFailureReadWaitsUntilAServerFitsTheUncommittedWrite) {
  lose_two_servers(500ms);  // The head still has the credit to append the write.
  get_guest().write(kEightBlocks);
  world_.run_for(1s);
  cluster_->add_servers(1, 4);
  const std::uint64_t success_count = workload_->get_success_count();
  get_guest().read({kEightBlocks.end, kEightBlocks.end + kSectorsPerBlock});
  world_.run_for(1min);
  EXPECT_EQ(workload_->get_success_count(), success_count);
  cluster_->add_servers(1, 27);
  workload_->wait_until_idle("read and write with more capacity");
}

TEST_F(SpaceReserveTest, MemberDroppedWithoutASealReleasesItsCreditForAnotherVolume) {
  lose_two_servers();
  // Of its 16 blocks above the reserve, the temporary member stores 8 and holds one as credit.
  cluster_->add_servers(1, 17);
  complete_write(kEightBlocks);
  cluster_->get_network().isolate(get_chain().back());
  cluster_->add_servers(1, 4);
  complete_write(kFirstBlock);
  world_.run_for(10s);
  cluster_->get_network().heal();

  get_guest(1).write(kEightBlocks);
  workload_->wait_until_idle("write to the second volume", 60s);
  EXPECT_EQ(get_guest(1).get_last_status(), IoStatus::kOk);
}

// The block is for that member's own next write, so the space oracle must not count it as free.
TEST_F(SpaceReserveTest, IdlePartialMemberHoldsOneBlockAboveTheReserve) {
  constexpr std::uint64_t kCapacityBlocks = 200;
  start_cluster({.server_count = 3, .rack_count = 3, .server_bandwidth = 32 * kKiB});
  fill_volume(kVolumeBlocks);
  workload_->create_volume(2 * kCapacityBlocks, {kFirstGateway}, {});
  workload_->wait_until_idle("volume creation");
  get_guest(1).write({0, 2 * kCapacityBlocks * kSectorsPerBlock});
  workload_->wait_until_idle("prefill");
  world_.run_for(2s);
  const std::vector<NodeId> chain = get_chain();
  decommission_server(*cluster_, chain[1]);
  decommission_server(*cluster_, chain[2]);
  cluster_->add_servers(1, kCapacityBlocks);  // Only the first volume fits.
  const NodeId server = wait_for_copy(1);
  execute_admin_request(*cluster_, parse_admin_request("pause_recovery {}")).value();
  world_.run_for(5s);

  bool is_blocked = false;
  for (std::uint64_t block = 0; !is_blocked; ++block) {
    get_guest(1).write({block * kSectorsPerBlock, (block + 1) * kSectorsPerBlock});
    is_blocked = !world_.run_until([&] { return get_guest(1).is_idle(); }, 60s);
  }
  EXPECT_TRUE(is_blocked_by_space_reserve(*cluster_, *workload_));
  EXPECT_EQ(cluster_->get_node(server).store->get_space_usage().used_blocks,
            (kCapacityBlocks * 95 / 100) - 1);
  get_guest(0).write({(kVolumeBlocks - 1) * kSectorsPerBlock, kVolumeBlocks * kSectorsPerBlock});
  EXPECT_TRUE(world_.run_until([&] { return get_guest(0).is_idle(); }, 1s));
  cluster_->add_servers(1, kCapacityBlocks);
  workload_->wait_until_idle("write with more capacity");
}

// A replica whose backfill is paused joins a server that has space for it, and a volume that is
// already there then takes that space. The parameter tells whether the replica has been a member.
class OverwrittenCopyTest : public ScenarioTest, public ::testing::WithParamInterface<bool> {
 protected:
  static constexpr std::uint64_t kCapacityBlocks = 1000;
  static constexpr Interval kCopiedSectors{0, 200 * kSectorsPerBlock};

  // Returns the server of the copy.
  NodeId pause_copy(bool was_member) {
    start_cluster({.server_count = 3,
                   .rack_count = 3,
                   .capacity_blocks = kCapacityBlocks,
                   .server_bandwidth = 32 * kKiB});
    for (int index = 0; index < 2; ++index) {
      workload_->create_volume(kCapacityBlocks, {kFirstGateway}, {});
      workload_->wait_until_idle("volume creation");
    }
    complete_write(kFirstBlock);
    NodeId server = get_chain().back();
    cluster_->stop_node(server, StopMode::kCrash);
    complete_write(kCopiedSectors);
    world_.run_for(10s);
    if (was_member) {
      cluster_->start_node(server);
    } else {
      decommission_server(*cluster_, server);
      cluster_->add_servers(1, kCapacityBlocks);
    }
    server = wait_for_copy(1);
    execute_admin_request(*cluster_, parse_admin_request("pause_recovery {}")).value();
    world_.run_for(5s);
    return server;
  }
};
INSTANTIATE_TEST_SUITE_P(, OverwrittenCopyTest, ::testing::Bool());

// An open bug: only a config leader can drop the member, and it must not use the reserve.
TEST_P(OverwrittenCopyTest, ExpectedFailureOverwriteWaitsAtTheReserveInAConfigOutage) {
  pause_copy(GetParam());
  stop_config_service();
  get_guest(1).write({0, 790 * kSectorsPerBlock});
  workload_->wait_until_idle("write beside a paused copy");
  world_.run_for(2s);
  get_guest(0).write(kCopiedSectors);
  world_.run_for(1min);
  EXPECT_FALSE(get_guest(0).is_idle());
  start_config_service();
  workload_->wait_until_idle("writes after the outage");
}

TEST_P(OverwrittenCopyTest, GuestsOverwritesOfMissingBlocksKeepTheReserve) {
  const NodeId server = pause_copy(GetParam());

  for (const auto& [index, sectors] :
       {std::pair(1, Interval{0, 790 * kSectorsPerBlock}), std::pair(0, kCopiedSectors)}) {
    get_guest(index).write(sectors);
    workload_->wait_until_idle("write beside a paused copy");
    world_.run_for(2s);
  }
  const std::uint64_t used_blocks = cluster_->get_node(server).store->get_space_usage().used_blocks;
  EXPECT_GE(used_blocks, 790);
  EXPECT_LE(used_blocks, kCapacityBlocks * 95 / 100);
  workload_->read_volumes();
}

class FullZoneTest : public ScenarioTest {};

// Temporary members take all space above the reserve, and their volumes then wait.
TEST_F(FullZoneTest, StalledVolumesKeepTheirChainsInAMassCut) {
  constexpr std::uint64_t kVolumeCount = 160;
  constexpr std::uint64_t kBlockCount = 112;
  constexpr std::uint64_t kWriteSectors = 16 * kSectorsPerBlock;
  start_cluster({.server_count = 40, .rack_count = 10, .capacity_blocks = 1500});
  for (std::uint64_t index = 0; index < kVolumeCount; ++index) {
    fill_volume(kBlockCount);
  }
  world_.run_for(30s);
  const auto get_change_count = [&] {
    return get_cluster_status(*cluster_).config().completed_chain_changes();
  };
  const std::uint64_t initial_count = get_change_count();
  const std::vector<NodeId> servers = cluster_->list_nodes(Role::kStorage);
  for (const NodeId server : std::span(servers).first(18)) {
    cluster_->get_network().isolate(server);
  }
  for (std::uint64_t sector = 0; sector < kBlockCount * kSectorsPerBlock; sector += kWriteSectors) {
    for (Guest& guest : workload_->get_guests()) {
      guest.write({sector, sector + kWriteSectors});
    }
    world_.run_for(1s);
  }
  world_.run_for(13s);
  const std::uint64_t settled_count = get_change_count();
  world_.run_for(70s);
  EXPECT_FALSE(workload_->is_idle());
  EXPECT_LE(settled_count - initial_count, 2 * kVolumeCount);
  EXPECT_EQ(get_change_count(), settled_count);
  cluster_->get_network().heal();
  check_healing();
}

}  // namespace
}  // namespace catena::sim
