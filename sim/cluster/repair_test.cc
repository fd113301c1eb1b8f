// Damaged blocks are repaired from whichever replica has them, and reported lost only after that.

#include "sim/cluster/repair_fixture.h"
#include "sim/cluster/snapshot_user.h"

namespace catena::sim {
namespace {

// The head has lost a range of its map. The others have more gaps than a small reply can list.
class FragmentedCoverageTest : public RepairTest {
 protected:
  FragmentedCoverageTest() {
    constexpr std::size_t kGapCount = 12;
    const std::vector<NodeId> chain =
        start_with_volume({.server_count = 3, .rack_count = 3, .server_bandwidth = 48 * kKiB});
    set_recovery_paused(true);
    create_alternating_gaps(chain, kGapCount);
    const LogIndex version = load_map(chain[0]).get_version(kVolumeBlocks - (2 * kGapCount));
    install_extent(chain[0], {0, 2, version, ExtentKind::kLost});
  }
};

TEST_F(FragmentedCoverageTest, ReadRepairsTheBlocks) { workload_->read_volumes(); }

TEST_F(FragmentedCoverageTest, GrantsRepairTheBlocksBeforeABackfillErasesThem) {
  set_recovery_paused(false);
  check_healing();
}

TEST_F(RepairTest, DrainsDuringReadErrorsKeepTheUnreadableReplicas) {
  const std::vector<NodeId> chain = start_with_volume({.server_count = 6, .rack_count = 6});
  world_.run_for(3s);
  for (const NodeId server : chain) {
    Node& node = cluster_->get_node(server);
    node.disk->get_faults().unreadable_offsets = {
        {node.geometry.get_data_offset(), node.image.get_size()}};
    start_drain(server);
  }
  world_.run_for(kLivenessTimeout);
  EXPECT_FALSE(is_member(chain[0]) || is_member(chain[1]) || is_member(chain[2]));
  EXPECT_EQ(get_cluster_status(*cluster_).volumes().with_lost_blocks(), 0);
  const std::string reason =
      execute_admin_request(*cluster_, parse_admin_request("explain_volume { name: 'v1' }"))
          ->explanation()
          .reason();
  EXPECT_TRUE(reason.contains("whose disk fails reads")) << reason;

  for (const NodeId server : chain) {
    cluster_->get_node(server).disk->get_faults().unreadable_offsets = {};
  }
  check_healing();
}

TEST_F(RepairTest, RemovalOfTheLastCopyNeedsForceIfItsStoreHasFailed) {
  const std::vector<NodeId> chain = start_with_volume();
  const auto try_removal = [&](NodeId server, bool is_forced) {
    const std::string text =
        fmt::format("remove_server {{ server: '{}' force: {} }}", server, is_forced);
    return execute_admin_request(*cluster_, parse_admin_request(text)).has_value();
  };
  stop_servers();
  cluster_->get_node(chain[0]).may_be_damaged = true;
  cluster_->get_node(chain[0]).disk_faults.read_error_probability = 1;
  cluster_->start_node(chain[0]);
  world_.run_for(10s);
  ASSERT_EQ(get_cluster_status(*cluster_).servers().disk_failed(), 1);
  ASSERT_TRUE(try_removal(chain[1], false));
  ASSERT_TRUE(try_removal(chain[2], true));
  EXPECT_FALSE(try_removal(chain[0], false));
  EXPECT_TRUE(try_removal(chain[0], true));
}

TEST_F(RepairTest, HeadWhoseReadsHangLeavesTheChain) {
  const NodeId head = start_with_volume().front();
  world_.run_for(2s);  // The store then reads the old block from its disk.
  cluster_->get_node(head).disk->get_faults().ignores_reads = true;
  get_guest().write({0, 1});
  // A read counts as hung after 2 s, and in an idle zone the lag must then last for 3 s.
  workload_->wait_until_idle("sub-block write", 8s);
  world_.run_for(30s);
  EXPECT_FALSE(is_member(head));
}

class DamageReportTest : public RepairTest {
 protected:
  void make_first_block_unreadable(const std::vector<NodeId>& servers) {
    world_.run_for(1s);
    for (const NodeId server : servers) {
      const LogIndex version = load_map(server).get_version(0) + 1;
      install_extent(server, {0, 1, version, ExtentKind::kLost});
    }
  }

  // Also starts a read that finds the damage.
  void damage_first_block(const std::vector<NodeId>& servers) {
    make_first_block_unreadable(servers);
    get_guest().read(kFirstBlock);
    world_.run_for(10s);
  }

  std::uint64_t count_lost_volumes() {
    return get_cluster_status(*cluster_).volumes().with_lost_blocks();
  }
};

TEST_F(DamageReportTest, RemovalOfTheOnlyIntactCopyOfABlockNeedsForce) {
  const std::vector<NodeId> chain = start_with_volume();
  cluster_->stop_node(chain[0], StopMode::kCrash);
  complete_write(get_sectors(9));
  damage_first_block({chain[1], chain[2]});
  const std::string text = fmt::format("remove_server {{ server: '{}' }}", chain[0]);
  EXPECT_FALSE(execute_admin_request(*cluster_, parse_admin_request(text)));
}

TEST_F(DamageReportTest, JoinedRangesAreNotReportedAsWhollyUnreadable) {
  const std::vector<NodeId> chain = start_with_volume();
  world_.run_for(1s);
  for (const NodeId server : chain) {
    install_extent(server, {0, 2, load_map(server).get_version(1) + 1, ExtentKind::kLost});
  }
  get_guest().get_volume().checker.set_lost_blocks({{0, 2}});
  get_guest().read(get_sectors(0));
  get_guest().read(get_sectors(1));
  world_.run_for(10s);

  ASSERT_EQ(count_lost_volumes(), 1);
  const std::string status = get_cluster_status(*cluster_).DebugString();
  EXPECT_TRUE(status.contains("can include intact blocks")) << status;
}

TEST_F(DamageReportTest, BlockIsNotLostWhileAHolderHasYetToBeAsked) {
  const std::vector<NodeId> chain = start_with_volume();
  set_recovery_paused(true);
  cluster_->stop_node(chain[1], StopMode::kCrash);
  cluster_->stop_node(chain[2], StopMode::kCrash);
  complete_write(get_sectors(9));
  damage_first_block({chain[0]});
  EXPECT_FALSE(get_guest().is_idle());
  EXPECT_EQ(count_lost_volumes(), 0);

  cluster_->stop_node(kFirstGateway, StopMode::kCrash);
  rejoin_server(chain[1]);
  rejoin_server(chain[2]);
  EXPECT_EQ(get_cluster_status(*cluster_).volumes().with_damaged_copies(), 1);
  EXPECT_EQ(count_lost_volumes(), 0);
}

TEST_F(DamageReportTest, BlockIsNotLostWhileItsReadWaitsForAFailedDisk) {
  const NodeId former_member = start_with_volume().back();
  cluster_->get_node(former_member).disk->get_faults().write_error_probability = 1;
  cluster_->get_node(former_member).disk_faults.write_error_probability = 1;
  complete_write(get_sectors(9));
  world_.run_for(30s);
  damage_first_block(get_chain());
  EXPECT_FALSE(get_guest().is_idle());
  EXPECT_EQ(count_lost_volumes(), 0);
}

TEST_F(DamageReportTest, BlockIsNotLostWhileItsReadWaitsForAFailedDiskWithADeleteOrder) {
  const NodeId former_member = start_with_volume({.replace_delay = 2s}).back();
  cluster_->stop_node(former_member, StopMode::kCrash);
  complete_write(get_sectors(9));
  world_.run_for(30s);
  cluster_->get_node(former_member).disk_faults.write_error_probability = 1;
  cluster_->get_node(former_member).may_be_damaged = true;
  cluster_->start_node(former_member);
  world_.run_for(30s);
  ASSERT_EQ(cluster_->get_metadata().find_volume(kVolume)->volume().delete_orders_size(), 1);
  damage_first_block(get_chain());
  EXPECT_FALSE(get_guest().is_idle());
  EXPECT_EQ(count_lost_volumes(), 0);
}

// The retained replica has been asked for the block, but only in the open layer.
TEST_F(DamageReportTest, SnapshotBlockIsFetchedFromAHolderThatLacksItsLaterVersion) {
  const std::vector<NodeId> chain =
      start_with_volume({.server_count = 3, .rack_count = 3, .server_bandwidth = 48 * kKiB});
  world_.run_for(1s);
  const LogIndex first_version = load_map(chain[0]).get_version(0);
  SnapshotUser snapshots(*cluster_, *workload_);
  snapshots.create_snapshots();
  const LogIndex snapshot_index = cluster_->get_monitor().get_model(kVolume).get_last_index();
  complete_write(kFirstBlock);
  complete_write(get_sectors(9));
  world_.run_for(1s);
  const auto damage_layer = [&](NodeId server, LogIndex version, Interval layer_versions) {
    bool is_installed = false;
    cluster_->get_node(server).store->install(
        kVolume,
        {.extents = {{0, 1, version, ExtentKind::kLost}},
         .layer_versions = {layer_versions},
         .layout_index = snapshot_index},
        0, [&](const Status& status) { is_installed = status.has_value(); });
    ASSERT_TRUE(world_.run_until([&] { return is_installed; }, 10s));
  };
  for (const NodeId server : chain) {
    damage_layer(server, snapshot_index + 2, {snapshot_index + 1, kVersionRange.end});
  }
  world_.run_for(1s);
  // The crash loop holds the tail down, so that its replica stays retained.
  for (int round = 0; round < 5; ++round) {
    cluster_->stop_node(chain[2], StopMode::kCrash);
    complete_write(get_sectors(9));
    world_.run_for(2s);
    cluster_->start_node(chain[2]);
    world_.run_for(2s);
  }
  // The gateway then has no second full member to ask.
  cluster_->stop_node(chain[1], StopMode::kCrash);
  cluster_->erase_disk(chain[1]);
  cluster_->start_node(chain[1]);
  get_guest().get_volume().checker.set_lost_blocks({{0, 1}});
  get_guest().read(kFirstBlock);
  workload_->wait_until_idle("read of the lost block");
  ASSERT_EQ(get_guest().get_last_status(), IoStatus::kDamaged);

  damage_layer(chain[0], first_version + 1, {kVersionRange.begin, snapshot_index + 1});
  ASSERT_FALSE(is_member(chain[2]));
  snapshots.read_snapshots();
}

// Asking one holder for all lost blocks takes longer than the scrub interval.
TEST_F(DamageReportTest, FrequentScrubsDoNotKeepADrainFromEnding) {
  const std::vector<NodeId> chain =
      start_with_volume({.network = {.minimum_latency = 20ms, .maximum_latency = 20ms}});
  complete_write(get_sectors(kVolumeBlocks - 1));
  world_.run_for(1s);
  for (const NodeId server : chain) {
    const RangeMap map = load_map(server);
    for (std::uint64_t block = 0; block < 48; block += 2) {
      install_extent(server, {block, 1, map.get_version(block) + 1, ExtentKind::kLost});
    }
  }
  execute_admin_request(
      *cluster_, parse_admin_request("set_setting { key: 'recovery.scrub_interval' value: '1s' }"))
      .value();
  world_.run_for(10s);
  start_drain(chain[2]);

  const auto is_drained = [&] {
    return !is_member(chain[2]) &&
           cluster_->get_metadata().find_volume(kVolume)->volume().retained().empty();
  };
  EXPECT_TRUE(world_.run_until(is_drained, 5min));
  EXPECT_EQ(count_lost_volumes(), 1);
}

// The BudgetMonitor checks each second.
TEST_F(DamageReportTest, RepairsForAGuestStayWithinTheBudgetInAConfigOutage) {
  const std::vector<NodeId> chain = start_with_volume({.server_bandwidth = kSlowBandwidth});
  complete_write(get_sectors(kVolumeBlocks - 1));
  world_.run_for(1s);
  stop_config_service();
  const LogIndex version = load_map(chain[0]).get_version(kVolumeBlocks - 1);
  for (std::uint64_t block = 0; block < kVolumeBlocks - 1; ++block) {
    install_extent(chain[block % chain.size()], {block, 1, version, ExtentKind::kLost});
  }
  workload_->read_volumes();
  std::uint64_t repaired_count = 0;
  for (const NodeId server : chain) {
    repaired_count += cluster_->get_node(server).server->get_metrics().repaired_block_count;
  }
  EXPECT_GT(repaired_count * kBlockSize, kSlowBandwidth);
}

TEST_F(DamageReportTest, BlocksThatFreedNoSpaceAreReadButNotRepairedInsideTheReserve) {
  const std::vector<NodeId> chain =
      start_with_volume({.server_count = 3, .rack_count = 3, .capacity_blocks = kVolumeBlocks});
  world_.run_for(1s);
  for (const NodeId server : {chain.front(), chain.back()}) {
    install_extent(server, {2, 3, load_map(server).get_version(2) + 1, ExtentKind::kLost});
  }
  workload_->read_volumes();
  world_.run_for(30s);
  EXPECT_EQ(cluster_->get_node(chain.back()).store->get_space_usage().used_blocks,
            kVolumeBlocks - 3);
  complete_write({2 * kSectorsPerBlock, (2 * kSectorsPerBlock) + 1});
  workload_->read_volumes();

  get_guest().zero({100 * kSectorsPerBlock, kVolumeBlocks * kSectorsPerBlock});
  scrub_until_repaired(*cluster_, chain.front());
  check_healing();
}

TEST_F(DamageReportTest, ScrubResumesAfterEachSuspension) {
  // The scrub of one replica takes 5 s.
  const NodeId head = start_with_volume({.server_bandwidth = kMiB}).front();
  complete_write(kFirstBlock);
  world_.run_for(1s);
  install_extent(head, {kVolumeBlocks - 1, 1, load_map(head).get_version(0), ExtentKind::kLost});
  ASSERT_FALSE(load_map(head).list_lost_extents().empty());
  execute_admin_request(
      *cluster_, parse_admin_request("set_setting { key: 'recovery.scrub_interval' value: '1s' }"))
      .value();
  for (int round = 0; round < 20; ++round) {
    world_.run_for(1s);
    set_recovery_paused(true);
    set_recovery_paused(false);
  }
  EXPECT_TRUE(load_map(head).list_lost_extents().empty());
}

class DeleteOrderTest : public DamageReportTest {
 protected:
  // Leaves a delete order for the only replica that has the first block.
  DeleteOrderTest() {
    former_member_ = start_with_volume({.replace_delay = 2s}).back();
    world_.run_for(1s);  // Until its commit of the prefill is durable.
    cluster_->stop_node(former_member_, StopMode::kCrash);
    complete_write(get_sectors(9));
    const auto has_order = [&] {
      return cluster_->get_metadata().find_volume(kVolume)->volume().delete_orders_size() == 1;
    };
    EXPECT_TRUE(world_.run_until(has_order, 60s));
  }

  void check_repair() {
    workload_->wait_until_idle("read of a damaged block");
    world_.run_for(30s);
    check_healing();
  }

  // The leader cannot withdraw the order before the members have answered.
  void check_that_a_read_waits() {
    world_.run_for(5s);
    stop_config_service();
    damage_first_block(get_chain());
    EXPECT_FALSE(get_guest().is_idle());
    start_config_service();
    cluster_->start_node(former_member_);
    workload_->wait_until_idle("read of a damaged block");
  }

  void drop_member(NodeId server) {
    cluster_->stop_node(server, StopMode::kCrash);
    complete_write(get_sectors(9));
  }

  NodeId former_member_ = NodeId::kNone;
};

TEST_F(DeleteOrderTest, IsWithdrawnWhenTheMembersFindDamage) {
  damage_first_block(get_chain());
  cluster_->start_node(former_member_);
  check_repair();
}

TEST_F(DeleteOrderTest, IsWithdrawnIfItsServerReturnsAfterTheChainHasLostACopy) {
  const std::vector<NodeId> chain = get_chain();
  make_first_block_unreadable(chain);
  drop_member(chain[2]);
  cluster_->start_node(former_member_);
  world_.run_for(1s);
  EXPECT_GE(cluster_->get_node(former_member_).store->get_used_blocks(kVolume), kVolumeBlocks);
  workload_->read_volumes();
}

TEST_F(DeleteOrderTest, ReadWaitsForItsReplicaAfterAChangeByTheLeader) {
  for (const NodeId server : get_chain()) {
    cluster_->stop_node(server, StopMode::kCrash);
    cluster_->start_node(server);
  }
  complete_write(get_sectors(9));
  check_that_a_read_waits();
}

TEST_F(DeleteOrderTest, ReadWaitsForItsReplicaAfterAChangeByTheHead) {
  const NodeId tail = get_chain().back();
  drop_member(tail);
  rejoin_server(tail);
  check_that_a_read_waits();
}

TEST_F(DeleteOrderTest, WaitsForAnotherVerificationIfItsServerWasDown) {
  make_first_block_unreadable(get_chain());
  cluster_->start_node(former_member_);
  world_.run_for(10s);
  get_guest().read(kFirstBlock);
  check_repair();
  EXPECT_EQ(get_guest().get_last_status(), IoStatus::kOk);
}

TEST_F(DeleteOrderTest, WaitsUntilANewLeaderHasHeardTheMembers) {
  const std::vector<NodeId> chain = get_chain();
  stop_config_service();
  damage_first_block(chain);
  stop_servers();
  start_config_service();
  cluster_->start_node(former_member_);
  world_.run_for(30s);
  start_servers();
  check_repair();
}

TEST_F(DeleteOrderTest, IsWithdrawnIfItsServerReturnsBesideOneReachableCopy) {
  const std::vector<NodeId> chain = get_chain();
  cluster_->stop_node(chain[1], StopMode::kPowerLoss);
  cluster_->stop_node(chain[2], StopMode::kPowerLoss);
  set_recovery_paused(true);
  world_.run_for(5s);
  cluster_->start_node(former_member_);
  world_.run_for(5s);
  EXPECT_GE(cluster_->get_node(former_member_).store->get_used_blocks(kVolume), kVolumeBlocks);
}

}  // namespace
}  // namespace catena::sim
