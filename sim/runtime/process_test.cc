#include "sim/runtime/process.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <vector>

namespace catena::sim {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr NodeId kClient = make_node_id(Role::kGateway, 1);
constexpr NodeId kServer = make_node_id(Role::kStorage, 1);

struct RecordingProcess : Process, TransportHandler {
  RecordingProcess(Network& network, NodeId node, std::string address)
      : Process(network, node, std::move(address)) {
    get_transport().set_handler(this);
  }
  void handle_message(NodeId /*sender*/, Lane /*lane*/, MessageType /*type*/,
                      Buffer body) override {
    values.push_back(body.take_value<int>().value_or(-1));
  }
  void handle_connection_closed(NodeId /*peer*/, Lane /*lane*/) override { ++close_count; }
  void send_value(NodeId peer, int value) {
    get_transport().send(peer, Lane::kData, MessageType{}, get_object_bytes(value));
  }

  std::vector<int> values;
  int close_count = 0;
};

class ProcessTest : public ::testing::Test {
 protected:
  ProcessTest() {
    client_.get_transport().set_address(kServer, "server");
    client_.send_value(kServer, 0);
    world_.run_for(1s);
    server_.values.clear();
  }

  World world_{1};
  Network network_{world_, {.delay_probability = 0.5}};
  RecordingProcess client_{network_, kClient, ""};
  RecordingProcess server_{network_, kServer, "server"};
};

TEST_F(ProcessTest, ConnectionKeepsOrderAndCarriesBothDirections) {
  for (int value = 1; value <= 5; ++value) {
    client_.send_value(kServer, value);
  }
  server_.send_value(kClient, 6);
  world_.run_for(1s);
  EXPECT_THAT(server_.values, ElementsAre(1, 2, 3, 4, 5));
  EXPECT_THAT(client_.values, ElementsAre(6));
}

TEST(ConnectionBackoffTest, ResetAdvancesAScheduledAttempt) {
  World world(1);
  Network network(world);
  RecordingProcess client(network, kClient, "");
  client.get_transport().set_address(kServer, "server");
  for (int count = 1; count <= 10; ++count) {
    client.send_value(kServer, 0);
    ASSERT_TRUE(world.run_until([&] { return client.close_count == count; }, 2s));
  }
  const RecordingProcess server(network, kServer, "server");
  client.send_value(kServer, 1);
  world.run_for(20ms);
  EXPECT_THAT(server.values, IsEmpty());

  client.get_transport().reset_connection_backoff(kServer);
  world.run_for(20ms);
  EXPECT_THAT(server.values, ElementsAre(1));
}

TEST(ConnectionTest, ProcessWithoutAHandlerRefusesConnections) {
  World world(1);
  Network network(world);
  const Process server(network, kServer, "server");
  RecordingProcess client(network, kClient, "");
  client.get_transport().set_address(kServer, "server");
  client.send_value(kServer, 1);
  EXPECT_TRUE(world.run_until([&] { return client.close_count == 1; }, 100ms));
}

TEST_F(ProcessTest, BlockedLinkHoldsOneDirectionUntilItHeals) {
  network_.block_link(kClient, kServer);
  client_.send_value(kServer, 1);
  server_.send_value(kClient, 2);
  world_.run_for(1s);
  EXPECT_THAT(server_.values, IsEmpty());
  EXPECT_THAT(client_.values, ElementsAre(2));
  EXPECT_EQ(client_.get_transport().get_queued_bytes(kServer, Lane::kData), sizeof(int));

  network_.heal();
  world_.run_for(1s);
  EXPECT_THAT(server_.values, ElementsAre(1));
}

TEST_F(ProcessTest, LongPartitionClosesBothEndsAndLosesHeldMessages) {
  network_.isolate(kServer);
  client_.send_value(kServer, 1);
  world_.run_for(10s);
  network_.heal();
  client_.send_value(kServer, 2);
  world_.run_for(1s);
  EXPECT_EQ(client_.close_count, 1);
  EXPECT_EQ(server_.close_count, 1);
  EXPECT_THAT(server_.values, ElementsAre(2));
}

TEST_F(ProcessTest, CrashClosesConnectionsAndRefusesNewOnes) {
  server_.crash();
  EXPECT_TRUE(world_.run_until([&] { return client_.close_count == 1; }, 100ms));
  client_.send_value(kServer, 1);
  EXPECT_TRUE(world_.run_until([&] { return client_.close_count == 2; }, 200ms));
}

TEST_F(ProcessTest, PowerLossIsNoticedOnlyByTimeout) {
  server_.lose_power();
  EXPECT_FALSE(world_.run_until([&] { return client_.close_count == 1; }, 1s));
  EXPECT_TRUE(world_.run_until([&] { return client_.close_count == 1; }, 3s));
}

TEST_F(ProcessTest, PausedProcessReceivesWhenItResumes) {
  server_.get_loop().pause(2s);
  client_.send_value(kServer, 1);
  world_.run_for(1s);
  EXPECT_THAT(server_.values, IsEmpty());
  world_.run_for(1s);
  EXPECT_THAT(server_.values, ElementsAre(1));
}

TEST(SimulatedLoopTest, TimerFollowsTheDriftingAndJumpingClock) {
  World world(1);
  SimulatedLoop loop(world, 1.05);
  const TimePoint start_time = loop.get_time();
  bool has_expired = false;
  loop.cancel_timer(loop.start_timer(1s, [] { FAIL() << "cancelled timer ran"; }));
  loop.start_timer(3100ms, [&] { has_expired = true; });
  loop.advance_clock(1s);
  ASSERT_TRUE(world.run_until([&] { return has_expired; }, 5s));
  EXPECT_GE(loop.get_time() - start_time, 3100ms);
  EXPECT_NEAR(to_seconds(world.get_time()), 2, 1e-6);
}

}  // namespace
}  // namespace catena::sim
