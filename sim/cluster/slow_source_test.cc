// Copies from sources whose disks are slow or hang, or whose packets are late.

#include "sim/cluster/scenario_fixture.h"

namespace catena::sim {
namespace {

constexpr Duration kDiskLatency = 1500ms;

// Delays the messages of one sender.
struct SenderDelay final : LinkModel {
  std::optional<Duration> transmit_message(NodeId sender, NodeId, std::size_t) override {
    return sender == slow_sender ? delay : 0ns;
  }
  [[nodiscard]] bool is_blocked(NodeId, NodeId) const override { return false; }

  NodeId slow_sender = NodeId::kNone;
  Duration delay{};
};

class SlowSourceTest : public ScenarioTest {
 protected:
  ~SlowSourceTest() override { cluster_->get_network().set_link_model(nullptr); }

  // The delay rises slowly, so that the heartbeats do not time out.
  void delay_messages(NodeId sender, Duration delay) {
    cluster_->get_network().set_link_model(&links_);
    for (links_.slow_sender = sender; links_.delay < delay; links_.delay += 100ms) {
      world_.run_for(500ms);
    }
  }

  void replace_disk(NodeId server) {
    cluster_->stop_node(server, StopMode::kCrash);
    cluster_->erase_disk(server);
    cluster_->start_node(server);
  }

  void start_copy_from_slow_disks() {
    const std::vector<NodeId> chain = start_with_volume({.server_count = 3});
    world_.run_for(5s);  // The stores then read the blocks from their disks.
    for (const NodeId source : {chain[0], chain[1]}) {
      cluster_->get_node(source).disk->get_faults() = {.min_latency = kDiskLatency,
                                                       .max_latency = kDiskLatency};
    }
    replace_disk(chain[2]);
  }

  void write_for(Duration duration) {
    const Duration end_time = world_.get_time() + duration;
    while (world_.get_time() < end_time) {
      get_guest().write(kFirstBlock);
      std::ignore =
          world_.run_until([&] { return get_guest().is_idle(); }, end_time - world_.get_time());
    }
  }

  SenderDelay links_;
};

TEST_F(SlowSourceTest, FormerMembersRejoinTheOnlyCopyOnAServerThatAnswersAfterSeconds) {
  const std::vector<NodeId> chain = start_with_volume();
  cluster_->stop_node(chain[1], StopMode::kCrash);
  cluster_->stop_node(chain[2], StopMode::kCrash);
  complete_write({0, kVolumeBlocks * kSectorsPerBlock});
  delay_messages(chain[0], 2500ms);
  start_servers();
  world_.run_for(90s);
  EXPECT_EQ(get_cluster_status(*cluster_).volumes().by_copy_count(3), 1);
}

// Each grant is valid for 3 s from a heartbeat that is older when it arrives.
TEST_F(SlowSourceTest, KnownIssueServerWhoseHeartbeatsTakeThreeSecondsSendsNoCopy) {
  const std::vector<NodeId> chain = start_with_volume();
  cluster_->stop_node(chain[1], StopMode::kCrash);
  cluster_->stop_node(chain[2], StopMode::kCrash);
  complete_write(kFirstBlock);
  delay_messages(chain[0], 3200ms);
  start_servers();
  world_.run_for(2min);
  EXPECT_EQ(get_cluster_status(*cluster_).volumes().by_copy_count(1), 1);
  links_.delay = 0ns;
  wait_until_healthy(*cluster_);
}

TEST_F(SlowSourceTest, CopyFinishesIfTheReadsOfEverySourceOutlastTheFetchTimeout) {
  start_copy_from_slow_disks();
  // A source that yields to guests sends one block at a time.
  write_for(1min + (2 * kVolumeBlocks * kDiskLatency));
  EXPECT_EQ(get_cluster_status(*cluster_).volumes().by_copy_count(3), 1);
}

TEST_F(SlowSourceTest, CopyLeavesOneSlowSourceForAHealthyOne) {
  constexpr std::uint64_t kBlockCount = 2048;
  start_cluster({.server_count = 3, .capacity_blocks = 2 * kBlockCount});
  fill_volume(kBlockCount);
  world_.run_for(5s);
  replace_disk(get_chain().back());
  wait_for_message([&](const Message& message) {
    const bool is_request = message.type == MessageType::kBlockRequest;
    if (is_request) {
      cluster_->get_node(message.receiver).disk->get_faults() = {.min_latency = kDiskLatency,
                                                                 .max_latency = kDiskLatency};
    }
    return is_request;
  });
  world_.run_for(10s);
  EXPECT_EQ(get_cluster_status(*cluster_).recovery().copied_bytes(), kBlockCount * kBlockSize);
}

TEST_F(SlowSourceTest, StatusReportsTheSlowCopyBeforeTheDeadline) {
  start_copy_from_slow_disks();
  write_for(15s);
  const admin::ClusterStatus status = get_cluster_status(*cluster_);
  EXPECT_GT(status.recovery().withdrawn_heal_deadline(), status.time() + 10);
  EXPECT_EQ(std::ranges::count(status.problems(), "recovery_slow", &admin::Problem::kind), 1);
}

TEST_F(SlowSourceTest, StatusGivesNoDeadlineThatSlowDisksWouldMiss) {
  start_copy_from_slow_disks();
  write_for(15s);
  for (int count = 0; count < 10; ++count) {
    const admin::ClusterStatus status = get_cluster_status(*cluster_);
    ASSERT_EQ(status.volumes().by_copy_count(2), 1);
    EXPECT_FALSE(status.recovery().has_heal_deadline());
    write_for(5s);
  }
}

TEST_F(SlowSourceTest, CopyLeavesASourceWhoseReadsHang) {
  const std::vector<NodeId> chain = start_with_volume({.server_count = 3});
  world_.run_for(5s);
  replace_disk(chain[2]);
  wait_for_message([&](const Message& message) {
    const bool is_request = message.type == MessageType::kBlockRequest;
    if (is_request) {
      cluster_->get_node(message.receiver).disk->get_faults().ignores_reads = true;
    }
    return is_request;
  });
  world_.run_for(15s);
  EXPECT_EQ(get_cluster_status(*cluster_).recovery().copied_bytes(), kVolumeBlocks * kBlockSize);
}

}  // namespace
}  // namespace catena::sim
