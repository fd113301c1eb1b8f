// Long queues between the servers, which lose no message.

#include "sim/cluster/scenario_fixture.h"

namespace catena::sim {
namespace {

class SaturatedLinkTest : private LinkModel, public ScenarioTest {
 protected:
  SaturatedLinkTest() {
    start_with_volume();
    world_.run_for(3s);
    cluster_->get_network().set_link_model(this);
  }

  // The guest keeps writing while the queues grow.
  void grow_queues(Duration final_delay) {
    for (std::uint64_t block = 0; queueing_delay_ < final_delay; ++block) {
      queueing_delay_ += 20ms;
      const std::uint64_t sector = (block % kVolumeBlocks) * kSectorsPerBlock;
      get_guest().write({sector, sector + kSectorsPerBlock});
      world_.run_for(200ms);
    }
  }

  Epoch get_epoch() { return cluster_->get_metadata().find_volume(1)->volume().epoch(); }

  Duration queueing_delay_{0};

 private:
  std::optional<Duration> transmit_message(NodeId sender, NodeId receiver,
                                           std::size_t /*byte_count*/) override {
    return get_role(sender) == Role::kStorage && get_role(receiver) == Role::kStorage
               ? queueing_delay_
               : 0ns;
  }
  [[nodiscard]] bool is_blocked(NodeId /*sender*/, NodeId /*receiver*/) const override {
    return false;
  }
};

TEST_F(SaturatedLinkTest, WriteGetsCreditThatTakesOverASecond) {
  queueing_delay_ = 400ms;
  get_guest().write({0, kMaxTransferBlockCount * kSectorsPerBlock});
  workload_->wait_until_idle("six hops", 3s);
}

// The tail has the block, and its link to the gateway has no queue.
TEST_F(SaturatedLinkTest, KnownIssueEachReadWaitsForTheOtherMembers) {
  queueing_delay_ = 45ms;
  for (int read_count = 0; read_count < 3; ++read_count) {
    expect_read_to_wait(2 * queueing_delay_);
    workload_->wait_until_idle("read", 10ms);
  }
}

TEST_F(SaturatedLinkTest, LongWaitForTheLinksCausesNoChainChange) {
  const Epoch epoch = get_epoch();
  grow_queues(4s);
  get_guest().write({0, kMaxTransferBlockCount * kSectorsPerBlock});
  workload_->wait_until_idle("queued writes", 2min);
  EXPECT_EQ(get_epoch(), epoch);
}

TEST_F(SaturatedLinkTest, FailoverFetchesTheLogOnce) {
  grow_queues(1s);
  int reply_count = 0;
  cluster_->set_message_observer([&](const Message& message) {
    reply_count += static_cast<int>(message.type == MessageType::kLogReply);
  });
  const Epoch epoch = get_epoch();
  cluster_->stop_node(get_chain().back(), StopMode::kCrash);
  EXPECT_TRUE(world_.run_until([&] { return get_epoch() != epoch; }, 5s));
  EXPECT_EQ(reply_count, 1);
  cluster_->set_message_observer(nullptr);
}

}  // namespace
}  // namespace catena::sim
