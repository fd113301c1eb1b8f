// Map pages that fail their reads on servers with less than the reserve free.

#include "base/probe.h"
#include "sim/cluster/repair_fixture.h"

namespace catena::sim {
namespace {

class UnreadablePageTest : public RepairTest {
 protected:
  static constexpr std::uint64_t kBlockCount = 1940;

  // Leaves no page in a cache but the last two.
  explicit UnreadablePageTest(std::uint32_t server_count = 3) {
    start_cluster({.server_count = server_count,
                   .rack_count = server_count,
                   .capacity_blocks = 2000,
                   .store = {.map_cache_pages = 2}});
    fill_volume(kBlockCount);
    for (int count = 0; count < 200; ++count) {
      complete_write(get_sectors(kBlockCount - 1));
    }
    world_.run_for(30s);
  }

  void start_page_read_errors(NodeId server) {
    Node& node = cluster_->get_node(server);
    for (const std::uint64_t offset : node.image.list_written_offsets(
             {node.geometry.get_page_offset(), node.geometry.get_data_offset()})) {
      node.disk->get_faults().unreadable_offsets.add({offset, offset + kBlockSize});
    }
    load_range_map(*node.store, kVolume, {0, kBlockCount}, [](const Result<RangeMap>&) {});
  }

  void end_read_errors(NodeId server) {
    cluster_->get_node(server).disk->get_faults().unreadable_offsets = {};
    world_.run_for(1min);
  }

  void damage_blocks(NodeId server, std::uint64_t stride) {
    Node& node = cluster_->get_node(server);
    for (std::uint64_t block = 0; block < kBlockCount; block += stride) {
      node.image.flip_bit(node.geometry.get_data_offset() + (block * kBlockSize));
    }
  }

  std::uint64_t count_lost_blocks(NodeId server) {
    std::uint64_t block_count = 0;
    for (const Extent& extent : load_map(server, kBlockCount).list_lost_extents()) {
      block_count += extent.block_count;
    }
    return block_count;
  }
};

TEST_F(UnreadablePageTest, PageThatMapsTheOnlyIntactCopyOfABlockIsKept) {
  const std::vector<NodeId> chain = get_chain();
  damage_blocks(chain[1], 150);
  damage_blocks(chain[2], 150);
  start_page_read_errors(chain[0]);
  world_.run_for(1min);
  end_read_errors(chain[0]);
  workload_->read_volumes();
}

TEST_F(UnreadablePageTest, RepairFreesNoBlockThatItHasNotReplaced) {
  const std::vector<NodeId> chain = get_chain();
  const std::uint64_t drop_count = get_probe_counts()["store.page_dropped"];
  start_page_read_errors(chain[0]);
  // Without free space, the repair can replace at most two pages.
  std::ignore = world_.run_until(
      [&] { return get_probe_counts()["store.page_dropped"] > drop_count + 2; }, 1min);
  damage_blocks(chain[1], 1);
  damage_blocks(chain[2], 1);
  end_read_errors(chain[0]);
  workload_->read_volumes();
}

TEST_F(UnreadablePageTest, TwoReplicasWithReadErrorsSurviveTheLossOfTheThird) {
  const std::vector<NodeId> chain = get_chain();
  start_page_read_errors(chain[1]);
  start_page_read_errors(chain[2]);
  world_.run_for(1min);
  cluster_->stop_node(chain[0], StopMode::kCrash);
  cluster_->erase_disk(chain[0]);
  end_read_errors(chain[1]);
  end_read_errors(chain[2]);
  workload_->read_volumes();
}

TEST_F(UnreadablePageTest, RestartAfterReadErrorsKeepsTheThirdCopy) {
  const NodeId server = get_chain().back();
  const std::uint64_t drop_count = get_probe_counts()["store.page_dropped"];
  start_page_read_errors(server);
  std::ignore = world_.run_until(
      [&] { return get_probe_counts()["store.page_dropped"] > drop_count + 2; }, 5s);
  cluster_->stop_node(server, StopMode::kCrash);
  cluster_->start_node(server);
  world_.run_for(1min);
  ASSERT_EQ(get_cluster_status(*cluster_).volumes().healthy(), 1);
  EXPECT_EQ(count_lost_blocks(server), 0);
}

// No sweep frees the blocks of a replaced page while another page is unreadable.
TEST_F(UnreadablePageTest, KnownIssueManyPagesStayUnrepairedAtTheReserve) {
  const NodeId server = get_chain().front();
  start_page_read_errors(server);
  world_.run_for(10min);
  EXPECT_GT(count_lost_blocks(server), kBlockCount / 2);
  EXPECT_LE(cluster_->get_node(server).store->get_space_usage().used_blocks, kBlockCount);
  workload_->read_volumes();
}

// Two members have damaged map pages that nobody has read yet, and the third is down briefly.
class UnnoticedPageDamageTest : public RepairTest {
 protected:
  static constexpr std::uint64_t kBlockCount = 1000;

  // Returns the blocks that the third member, whose disk is intact, has lost after its return.
  std::uint64_t count_lost_blocks_after_outage(bool deletes_snapshot) {
    start_cluster({.server_count = 3,
                   .rack_count = 3,
                   .capacity_blocks = 4000,
                   .store = {.map_cache_pages = 2}});
    fill_volume(kBlockCount);
    execute_request("create_snapshot { name: 'v1' snapshot: 's' }");
    complete_write({0, kBlockCount * kSectorsPerBlock});  // The merge reads this layer's pages.
    for (int count = 0; count < 200; ++count) {
      complete_write(get_sectors(kBlockCount - 1));
    }
    world_.run_for(30s);
    const std::vector<NodeId> chain = get_chain();
    for (const NodeId server : {chain[0], chain[1]}) {
      Node& node = cluster_->get_node(server);
      for (const std::uint64_t offset : node.image.list_written_offsets(
               {node.geometry.get_page_offset(), node.geometry.get_data_offset()})) {
        node.image.flip_bit(offset + (kBlockSize / 2));
      }
    }
    cluster_->stop_node(chain[2], StopMode::kCrash);
    complete_write(get_sectors(kBlockCount - 1));
    if (deletes_snapshot) {
      execute_request("delete_snapshot { name: 'v1' snapshot: 's' }");
    }
    world_.run_for(1s);
    rejoin_server(chain[2]);
    execute_request("set_setting { key: 'recovery.scrub_interval' value: '1m' }");
    world_.run_for(10min);
    const admin::Response response = execute_request("show_volume { name: 'v1' }");
    std::uint64_t byte_count = 0;
    for (const auto& member : response.volume().chain()) {
      for (const admin::ByteRange& range : member.damaged_ranges()) {
        byte_count += member.server() == format_node_id(chain[2]) ? range.length() : 0;
      }
    }
    return byte_count / kBlockSize;
  }

  admin::Response execute_request(const std::string& text) {
    return execute_admin_request(*cluster_, parse_admin_request(text)).value();
  }
};

TEST_F(UnnoticedPageDamageTest, ReturningMemberSuppliesTheBlocks) {
  EXPECT_EQ(count_lost_blocks_after_outage(/*deletes_snapshot=*/false), 0);
  workload_->read_volumes();
}

// An open bug: after the deletion, the pages count as lost up to a version that it has missed.
TEST_F(UnnoticedPageDamageTest, KnownIssueSnapshotDeletionLosesTheIntactBlocksOfAReturningMember) {
  EXPECT_GT(count_lost_blocks_after_outage(/*deletes_snapshot=*/true), 0);
}

TEST_F(UnreadablePageTest, OverwritesContinueWithoutTheReplicaThatCannotFreeTheirBlocks) {
  const NodeId server = get_chain().front();
  start_page_read_errors(server);
  world_.run_for(10s);
  for (std::uint64_t block = 0; block + 16 <= kBlockCount; block += 16) {
    complete_write({block * kSectorsPerBlock, (block + 16) * kSectorsPerBlock});
    ASSERT_LE(cluster_->get_node(server).store->get_space_usage().used_blocks, kBlockCount + 512);
  }
  workload_->read_volumes();
}

TEST_F(UnreadablePageTest, KnownIssueOverwritesWaitIfThatReplicaCannotLeaveItsChain) {
  const std::vector<NodeId> chain = get_chain();
  cluster_->stop_node(chain[2], StopMode::kCrash);
  complete_write(get_sectors(kBlockCount - 1));
  start_page_read_errors(chain[0]);
  world_.run_for(10s);
  get_guest().write({0, kBlockCount * kSectorsPerBlock});
  world_.run_for(1min);
  EXPECT_FALSE(get_guest().is_idle());
}

// The repair needs 70% of the server, which has 25% above the reserve.
TEST_F(RepairTest, ReplicasMoveAwayUntilTheUnreadablePagesCanBeRepaired) {
  constexpr std::uint64_t kVolumeCount = 28;
  constexpr std::uint64_t kBlockCount = 100;
  start_cluster({.server_count = 6,
                 .rack_count = 6,
                 .capacity_blocks = 2000,
                 .store = {.map_cache_pages = 2}});
  for (std::uint64_t count = 0; count < kVolumeCount; ++count) {
    fill_volume(kBlockCount);
  }
  for (int count = 0; count < 200; ++count) {
    complete_write(kFirstBlock);
  }
  world_.run_for(30s);
  const NodeId server = get_chain().front();
  Node& node = cluster_->get_node(server);
  for (const std::uint64_t offset : node.image.list_written_offsets(
           {node.geometry.get_page_offset(), node.geometry.get_data_offset()})) {
    node.disk->get_faults().unreadable_offsets.add({offset, offset + kBlockSize});
  }
  for (VolumeId volume = 1; volume <= kVolumeCount; ++volume) {
    load_range_map(*node.store, volume, {0, kBlockCount}, [](const Result<RangeMap>&) {});
  }
  world_.run_for(10s);
  ASSERT_GT(get_cluster_status(*cluster_).volumes().with_damaged_copies(), 0);
  world_.run_for(5min);
  const admin::ClusterStatus status = get_cluster_status(*cluster_);
  EXPECT_EQ(status.volumes().with_damaged_copies(), 0);
  EXPECT_EQ(status.volumes().healthy(), kVolumeCount);
  workload_->read_volumes();
}

class UnreadablePageDrainTest : public UnreadablePageTest {
 protected:
  UnreadablePageDrainTest() : UnreadablePageTest(4) {}
};

TEST_F(UnreadablePageDrainTest, DrainReplacesAReplicaWhosePagesStayUnrepaired) {
  const NodeId server = get_chain().front();
  get_guest().zero({0, 120 * kSectorsPerBlock});  // A new copy must leave 8% free.
  world_.run_for(10s);
  start_page_read_errors(server);
  world_.run_for(1min);
  ASSERT_GT(count_lost_blocks(server), 0);
  start_drain(server);
  EXPECT_TRUE(world_.run_until([&] { return !is_member(server); }, 5min));
  workload_->read_volumes();
}

}  // namespace
}  // namespace catena::sim
