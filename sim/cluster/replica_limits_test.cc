// No acknowledged write is forgotten or left out at a bound of wire/replica_limits.h.

#include "sim/cluster/repair_fixture.h"

namespace catena::sim {
namespace {

class GapLimitTest : public RepairTest {
 protected:
  // Each of the last writes is on the head and one other member. The tail ends up retained.
  GapLimitTest() {
    chain_ = start_with_volume({.server_count = 3, .rack_count = 3});
    set_recovery_paused(true);
    create_alternating_gaps(chain_, ReplicaLimits().max_gap_count);
    cluster_->stop_node(chain_[2], StopMode::kCrash);
    complete_write(get_sectors(100));
    cluster_->start_node(chain_[2]);
    world_.run_for(kLivenessTimeout);
    EXPECT_FALSE(is_member(chain_[2]));
  }

  std::vector<NodeId> chain_;
};

TEST_F(GapLimitTest, ReplicaCatchesUpBeforeItRejoins) {
  set_recovery_paused(false);
  EXPECT_EQ(check_healing().new_copies_started(), 0);
}

// Asserts that a known issue still occurs: only a member gets a grant for its repair.
TEST_F(RepairTest, KnownIssueFormerCopyIsNotRepairedUntilItRejoins) {
  const std::vector<NodeId> chain = start_with_volume({.server_count = 3,
                                                       .rack_count = 3,
                                                       .server_bandwidth = kSlowBandwidth,
                                                       .limits = {.max_gap_count = 1}});
  const NodeId former = chain[2];
  const auto is_first_block_lost = [&] {
    std::optional<bool> is_lost;
    cluster_->get_node(former).store->read(kVolume, kLiveView, {0, 1},
                                           [&](const Result<ReadResult>& result) {
                                             is_lost = !result.value().damaged_blocks.empty();
                                           });
    EXPECT_TRUE(world_.run_until([&] { return is_lost.has_value(); }, 10s));
    return is_lost.value_or(false);
  };
  set_recovery_paused(true);
  cluster_->stop_node(former, StopMode::kCrash);
  complete_write(get_sectors(1));
  rejoin_server(former);
  install_extent(former, {0, 1, load_map(former).get_version(0) + 1, ExtentKind::kLost});
  complete_write({get_sectors(2).begin, kVolumeBlocks * kSectorsPerBlock});
  cluster_->stop_node(former, StopMode::kCrash);
  complete_write(get_sectors(2));
  cluster_->start_node(former);
  world_.run_for(5s);
  ASSERT_FALSE(is_member(former));

  set_recovery_paused(false);
  ASSERT_TRUE(world_.run_until([&] { return is_member(former); }, 60s));
  EXPECT_TRUE(is_first_block_lost());
  scrub_until_repaired(*cluster_, former);
  EXPECT_FALSE(is_first_block_lost());
}

TEST_F(GapLimitTest, WritesSurviveTheLossOfTheFullMemberWithoutASpareServer) {
  cluster_->stop_node(chain_[0], StopMode::kPowerLoss);
  cluster_->erase_disk(chain_[0]);
  set_recovery_paused(false);
  workload_->read_volumes();
  cluster_->start_node(chain_[0]);
  check_healing();
}

TEST_F(RepairTest, MemberOnAnOldDiskAtTheGapLimitCatchesUpDuringTheChange) {
  const std::vector<NodeId> chain =
      start_with_volume({.server_count = 3, .rack_count = 3, .limits = {.max_gap_count = 2}});
  set_recovery_paused(true);
  create_alternating_gaps(chain, 2);
  cluster_->stop_node(chain[2], StopMode::kCrash);
  complete_write(get_sectors(1));
  const DiskImage old_image = cluster_->get_node(chain[1]).image;
  complete_write(get_sectors(2));
  world_.run_for(1s);
  cluster_->stop_node(chain[1], StopMode::kPowerLoss);
  cluster_->get_node(chain[1]).image = old_image;
  cluster_->start_node(chain[1]);
  get_guest().write(get_sectors(3));
  world_.run_for(10s);
  set_recovery_paused(false);
  workload_->wait_until_idle("write");
}

// The spare server is down, and has a replica with one gap that the record does not list.
class AbandonedReplicaTest : public RepairTest {
 protected:
  void SetUp() override {
    chain_ = start_with_volume({.limits = {.max_gap_count = 1}});
    cluster_->stop_node(chain_[1], StopMode::kCrash);
    cluster_->stop_node(chain_[2], StopMode::kCrash);
    get_guest().write(get_sectors(1));
    wait_for_message([&](const Message& message) {
      spare_ = message.sender;
      return message.type == MessageType::kLogRequest;
    });
    for (const NodeId node : cluster_->list_nodes(Role::kConfig)) {
      cluster_->get_network().block_link(spare_, node);
    }
    world_.run_for(100ms);  // It prepares the epoch, but the leader does not learn that.
    cluster_->stop_node(spare_, StopMode::kPowerLoss);
    world_.run_for(10s);
    ASSERT_EQ(get_chain(), chain_);
    cluster_->get_network().heal();
  }

  std::vector<NodeId> chain_;
  NodeId spare_ = NodeId::kNone;
};

TEST_F(AbandonedReplicaTest, JoinsAtTheGapLimitIfItNeedsNoFurtherGap) {
  cluster_->start_node(spare_);
  workload_->wait_until_idle("write");
}

TEST_F(AbandonedReplicaTest, CatchesUpAndJoinsIfItIsBehind) {
  cluster_->start_node(chain_[1]);
  workload_->wait_until_idle("write");
  complete_write(get_sectors(2));
  complete_write(get_sectors(3));
  cluster_->stop_node(chain_[1], StopMode::kCrash);
  world_.run_for(5s);
  cluster_->start_node(spare_);
  complete_write(get_sectors(4));
  EXPECT_TRUE(is_member(spare_));
  start_servers();
  check_healing();
}

class MergeLimitTest : public RepairTest {
 protected:
  // Each temporary member has a write that only the head has too. The head is then stopped.
  void merge_temporary_members(std::size_t temporary_count) {
    chain_ = start_with_volume({.server_count = 13, .rack_count = 13});
    cluster_->stop_node(chain_[1], StopMode::kCrash);
    cluster_->stop_node(chain_[2], StopMode::kCrash);
    complete_write(get_sectors(0));
    for (std::size_t block = 1; block < temporary_count; ++block) {
      cluster_->stop_node(get_chain().back(), StopMode::kCrash);
      complete_write(get_sectors(block));
    }
    cluster_->stop_node(chain_[0], StopMode::kPowerLoss);
    for (const NodeId server : cluster_->list_nodes(Role::kStorage)) {
      if (std::ranges::count(chain_, server) == 0) {
        cluster_->start_node(server);
      }
    }
    ASSERT_TRUE(world_.run_until([&] { return get_chain().size() == kMaxMemberCount; }, 60s));
  }

  std::vector<NodeId> chain_;
};

TEST_F(MergeLimitTest, FormerFullMemberJoinsAFullChain) {
  merge_temporary_members(kMaxMemberCount);
  start_servers();
  workload_->read_volumes();
  check_healing();
}

TEST_F(MergeLimitTest, MoreHoldersThanMembersAreMerged) {
  merge_temporary_members(kMaxMemberCount + 2);
  cluster_->erase_disk(chain_[0]);
  cluster_->start_node(chain_[1]);
  workload_->read_volumes();
  start_servers();
  check_healing();
}

}  // namespace
}  // namespace catena::sim
