// What a backfill or a scrub may replace, and what a replica may serve during a backfill.

#include "sim/cluster/repair_fixture.h"

namespace catena::sim {
namespace {

// Version 0.2.0 could leave a merged tombstone over a written block.
class SpreadTombstoneTest : public RepairTest {
 protected:
  void spread_tombstone(NodeId server) {
    world_.run_for(1s);
    install_extent(server, {0, 4, load_map(server).get_version(9), ExtentKind::kMergedTombstone});
    ASSERT_FALSE(has_first_block(server));
  }

  bool has_first_block(NodeId server) {
    return load_map(server).get_allocated_blocks().contains(0);
  }
};

TEST_F(SpreadTombstoneTest, ScrubRestoresTheBlocksAndErasesNoOtherCopy) {
  const std::vector<NodeId> chain = start_with_volume();
  complete_write(get_sectors(9));
  spread_tombstone(chain[0]);
  spread_tombstone(chain[1]);

  scrub_until(*cluster_, [&]() -> Status {
    EXPECT_TRUE(has_first_block(chain[2]));
    if (!has_first_block(chain[0]) || !has_first_block(chain[1])) {
      return make_error(ErrorCode::kCorruption, "block=0 is missing");
    }
    return {};
  });
  check_healing();
}

TEST_F(SpreadTombstoneTest, BackfillKeepsTheBlocksThatPrecedeTheTombstoneAndFollowNoGap) {
  const std::vector<NodeId> chain = start_with_volume();
  set_recovery_paused(true);
  cluster_->stop_node(chain[2], StopMode::kCrash);
  complete_write(get_sectors(20));
  rejoin_server(chain[2]);
  complete_write(get_sectors(0));
  complete_write(get_sectors(9));
  spread_tombstone(chain[0]);
  spread_tombstone(chain[1]);

  set_recovery_paused(false);
  wait_until_healthy(*cluster_);
  EXPECT_TRUE(has_first_block(chain[2]));
}

TEST_F(SpreadTombstoneTest, RepairOfADamagedBlockPrefersTheDataOfAnotherMember) {
  const std::vector<NodeId> chain = start_with_volume();
  complete_write(get_sectors(9));
  spread_tombstone(chain[2]);
  Node& head = cluster_->get_node(chain[0]);
  for (const std::uint64_t offset :
       head.image.list_written_offsets({head.geometry.get_data_offset(), head.image.get_size()})) {
    head.image.flip_bit(offset);
  }

  complete_write({0, 1});
  get_guest().read(kFirstBlock);
  workload_->wait_until_idle("read");
}

TEST_F(RepairTest, SubBlockWriteAtAPartialHeadKeepsTheRestOfTheBlock) {
  const std::vector<NodeId> chain = start_with_volume();
  const NodeId head = chain[1];
  set_recovery_paused(true);
  cluster_->stop_node(chain[2], StopMode::kCrash);
  complete_write({8 * kSectorsPerBlock, 16 * kSectorsPerBlock});
  world_.run_for(2s);  // The head's store then reads the old block from its disk.
  cluster_->stop_node(head, StopMode::kCrash);
  complete_write(kFirstBlock);
  const NodeId temporary_member = get_chain().back();
  rejoin_server(head);
  rejoin_server(chain[2]);
  complete_write(get_sectors(20));

  // The cut delays the first credit, so the head queues the write instead of refusing it.
  cluster_->get_network().partition(head, chain[2]);
  cluster_->stop_node(chain[0], StopMode::kCrash);
  ASSERT_TRUE(world_.run_until([&] { return is_member(temporary_member); }, 60s));
  world_.run_for(1s);
  ASSERT_EQ(get_chain(), (std::vector{head, chain[2], temporary_member}));
  set_recovery_paused(false);
  cluster_->get_node(head).disk->get_faults() = {.min_latency = 500ms, .max_latency = 500ms};
  wait_for_message([&](const Message& message) {
    return message.type == MessageType::kBlockRequest && message.sender == head;
  });
  get_guest().write({0, 1});
  world_.run_for(20ms);
  stop_config_service();
  world_.run_for(1500ms);

  cluster_->get_network().heal();
  cluster_->get_node(head).disk->get_faults() = {};
  workload_->wait_until_idle("sub-block write");
  start_config_service();
  start_servers();
  check_healing();
}

}  // namespace
}  // namespace catena::sim
