// When a former copy may be deleted.

#include "sim/cluster/repair_fixture.h"

namespace catena::sim {
namespace {

TEST_F(RepairTest, AbandonedChangeSendsNoDeleteOrderThatDamageHasOutdated) {
  const NodeId former_member =
      start_with_volume({.lease_duration = 5s, .replace_delay = 2s}).back();
  world_.run_for(1s);  // It stores its commit index.
  cluster_->stop_node(former_member, StopMode::kCrash);
  complete_write(get_sectors(9));
  const auto has_order = [&] {
    return cluster_->get_metadata().find_volume(kVolume)->volume().delete_orders_size() == 1;
  };
  ASSERT_TRUE(world_.run_until(has_order, 60s));
  for (int count = 0; count < 200; ++count) {
    complete_write(get_sectors(9));  // Causes a checkpoint, which writes the map pages.
  }
  world_.run_for(5s);
  const std::vector<NodeId> chain = get_chain();

  // The change waits for the leases of the restarted members, while they report damage.
  cluster_->stop_node(chain[2], StopMode::kCrash);
  cluster_->start_node(chain[2]);
  for (const NodeId server : {chain[0], chain[1]}) {
    cluster_->stop_node(server, StopMode::kCrash);
    Node& node = cluster_->get_node(server);
    for (const std::uint64_t offset : node.image.list_written_offsets(
             {node.geometry.get_page_offset(), node.geometry.get_data_offset()})) {
      node.image.flip_bit(offset + 100);
    }
    cluster_->start_node(server);
  }
  get_guest().read(kFirstBlock);
  world_.run_for(1s);
  ASSERT_FALSE(load_map(chain[0]).list_lost_extents().empty());
  ASSERT_FALSE(load_map(chain[1]).list_lost_extents().empty());
  cluster_->start_node(former_member);
  world_.run_for(2s);
  cluster_->stop_node(chain[2], StopMode::kCrash);
  world_.run_for(20ms);
  EXPECT_GE(cluster_->get_node(former_member).store->get_used_blocks(kVolume), kVolumeBlocks);
  cluster_->start_node(chain[2]);
  workload_->read_volumes();
}

TEST_F(RepairTest, FormerCopyOutlastsUndetectedDamageOnEveryMember) {
  const std::vector<NodeId> chain =
      start_with_volume({.server_count = 4, .rack_count = 4, .replace_delay = 2s});
  world_.run_for(1s);
  cluster_->stop_node(chain[2], StopMode::kCrash);
  complete_write(get_sectors(9));
  // The copy ends without a leader, and the same block then decays on every member.
  const NodeId replacement = wait_for_copy(1);
  stop_config_service();
  world_.run_for(5s);
  for (const NodeId server : {chain[0], chain[1], replacement}) {
    Node& node = cluster_->get_node(server);
    for (const std::uint64_t offset : node.image.list_written_offsets(
             {node.geometry.get_data_offset(), node.geometry.get_data_offset() + kBlockSize})) {
      node.image.flip_bit(offset + 100);
    }
  }
  cluster_->start_node(chain[2]);
  start_config_service();
  check_healing();
}

}  // namespace
}  // namespace catena::sim
