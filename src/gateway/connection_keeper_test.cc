#include "gateway/connection_keeper.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "gateway/gateway_fixture.h"

namespace catena {
namespace {

constexpr std::uint32_t kServerCount = 10 * ConnectionKeeper::kRoundsPerCheck;

class ConnectionKeeperTest : public testing::Test {
 protected:
  // Returns the servers whose connections the round has checked.
  std::vector<NodeId> run_round(Duration duration = ConnectionKeeper::kRoundInterval) {
    keeper_.start_round();
    for (std::uint32_t index = 0; index < kServerCount; ++index) {
      keeper_.keep_connection(make_node_id(Role::kStorage, index));
    }
    world_.run_for(duration);
    return std::exchange(transport_.checked_peers, {});
  }

  RecordingTransport transport_;
  sim::World world_{1};
  ConnectionKeeper keeper_{world_.get_loop(), transport_};
};

TEST_F(ConnectionKeeperTest, ChecksAnEqualShareOfTheEstablishedConnectionsInEachRound) {
  EXPECT_THAT(run_round(), testing::SizeIs(kServerCount));
  std::set<NodeId> checked_servers;
  for (std::uint32_t round = 0; round < ConnectionKeeper::kRoundsPerCheck; ++round) {
    const std::vector<NodeId> servers = run_round();
    EXPECT_THAT(servers, testing::SizeIs(kServerCount / ConnectionKeeper::kRoundsPerCheck));
    checked_servers.insert(servers.begin(), servers.end());
  }
  EXPECT_THAT(checked_servers, testing::SizeIs(kServerCount));
}

TEST_F(ConnectionKeeperTest, ChecksOneBatchAtATimeAndQueuesEachServerOnce) {
  EXPECT_THAT(run_round(ConnectionKeeper::kBatchInterval / 2),
              testing::SizeIs(ConnectionKeeper::kBatchSize));
  const std::vector<NodeId> servers = run_round();
  EXPECT_GE(servers.size(), kServerCount - ConnectionKeeper::kBatchSize);
  EXPECT_EQ(std::set(servers.begin(), servers.end()).size(), servers.size());
}

TEST_F(ConnectionKeeperTest, ChecksAConnectionOnlyAfterItsMessagesHaveStopped) {
  const NodeId server = make_node_id(Role::kStorage, 3);
  run_round();
  for (std::uint32_t round = 0; round < 2 * ConnectionKeeper::kRoundsPerCheck; ++round) {
    keeper_.handle_message(server);
    EXPECT_THAT(run_round(), testing::Not(testing::Contains(server)));
  }
  for (std::uint32_t round = 2; round < ConnectionKeeper::kRoundsPerCheck; ++round) {
    run_round();
  }
  EXPECT_THAT(run_round(), testing::Contains(server));
}

TEST_F(ConnectionKeeperTest, RetriesAClosedConnectionInEveryRound) {
  const NodeId server = make_node_id(Role::kStorage, 3);
  run_round();
  transport_.unconnected_peers.insert(server);
  keeper_.handle_connection_closed(server);
  for (std::uint32_t round = 0; round < ConnectionKeeper::kRoundsPerCheck; ++round) {
    EXPECT_THAT(run_round(), testing::Contains(server));
  }
}

}  // namespace
}  // namespace catena
