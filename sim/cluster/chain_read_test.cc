// Reads that travel from the head to the tail instead of waiting for leases.

#include <gmock/gmock.h>

#include "sim/cluster/scenario_fixture.h"

namespace catena::sim {
namespace {

using testing::ElementsAre;

constexpr Duration kReadInterval = 100ms;

class ChainReadTest : public ScenarioTest {
 protected:
  // Leaves the reader connected to the head and the tail, and ready for a lone read.
  void start_reading(const ClusterOptions& options = {}) {
    start_cluster(options);
    fill_volume(kVolumeBlocks, {kFirstGateway, kSecondGateway});
    chain_ = get_chain();
    for (int count = 0; count < 3; ++count) {
      trace_read();
      world_.run_for(kReadInterval);
    }
  }

  Guest& get_reader() { return get_guest(1); }

  // Returns the types of the messages of one read.
  std::vector<MessageType> trace_read() {
    std::vector<MessageType> types;
    cluster_->set_message_observer([&](const Message& message) {
      for (const MessageType type :
           {MessageType::kChainRead, MessageType::kReadRequest, MessageType::kReadReply,
            MessageType::kLeaseRequest, MessageType::kLeaseGrant}) {
        types.insert(types.end(), message.type == type ? 1 : 0, type);
      }
    });
    get_reader().read(kFirstBlock);
    EXPECT_TRUE(world_.run_until([&] { return get_reader().is_idle(); }, 60s));
    cluster_->set_message_observer(nullptr);
    return types;
  }

  static auto is_chain_read() {
    return ElementsAre(MessageType::kChainRead, MessageType::kChainRead, MessageType::kChainRead,
                       MessageType::kReadReply);
  }

  static auto is_direct_read() {
    return testing::AllOf(testing::SizeIs(6), testing::Contains(MessageType::kLeaseGrant).Times(2));
  }

  std::vector<NodeId> chain_;
};

TEST_F(ChainReadTest, LoneReadTakesFourMessages) {
  start_reading();
  EXPECT_THAT(trace_read(), is_chain_read());
}

TEST_F(ChainReadTest, ClosedLoopReadsFromTheTail) {
  start_reading();
  trace_read();
  EXPECT_THAT(trace_read(), is_direct_read());
}

TEST_F(ChainReadTest, IsNotSentBeforeFormat3) {
  start_reading({.initial_format = Format::k2});
  EXPECT_THAT(trace_read(), is_direct_read());
}

TEST_F(ChainReadTest, ReadIsRepeatedDirectlyIfTheHeadIsCutOffFromTheGateway) {
  start_reading();
  cluster_->get_network().partition(kSecondGateway, chain_.front());
  const Duration start_time = world_.get_time();

  EXPECT_THAT(trace_read(),
              testing::IsSupersetOf({MessageType::kChainRead, MessageType::kReadRequest}));
  EXPECT_LT(world_.get_time() - start_time, 1s);
}

TEST_F(ChainReadTest, ReadThatAResetLosesBetweenMembersAwaitsNoTimeout) {
  start_reading();
  for (const std::size_t index : {0, 1}) {
    get_reader().read(kFirstBlock);
    wait_for_message([&](const Message& message) {
      return message.type == MessageType::kChainRead && message.sender == chain_[index];
    });
    const Duration start_time = world_.get_time();
    cluster_->get_node(chain_[index])
        .process->get_transport()
        .reset_connections(chain_[index + 1], Lane::kData);

    ASSERT_TRUE(world_.run_until([&] { return get_reader().is_idle(); }, 1s));
    EXPECT_LT(world_.get_time() - start_time, 100ms);
    world_.run_for(kReadInterval);
  }
}

// The middle member is the only witness of the next epoch.
TEST_F(ChainReadTest, RemovedHeadAndTailAnswerNoRead) {
  start_reading();
  Network& network = cluster_->get_network();
  const std::vector<NodeId> cut_nodes{kSecondGateway, chain_.front(), chain_.back()};
  for (const Role role : {Role::kConfig, Role::kStorage, Role::kGateway}) {
    for (const NodeId node : cluster_->list_nodes(role)) {
      for (const NodeId cut_node : cut_nodes) {
        if (std::ranges::count(cut_nodes, node) == 0) {
          network.partition(node, cut_node);
        }
      }
    }
  }
  get_guest(0).write(kFirstBlock);
  ASSERT_TRUE(world_.run_until([&] { return get_guest(0).is_idle(); }, 8s));

  get_reader().read(kFirstBlock);
  wait_for_message([](const Message& message) { return message.type == MessageType::kChainRead; });
  world_.run_for(5s);
  EXPECT_FALSE(get_reader().is_idle());
  network.heal();
  check_healing();
}

}  // namespace
}  // namespace catena::sim
