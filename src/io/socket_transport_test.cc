#include "io/socket_transport.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "base/probe.h"
#include "io/test_loop.h"

namespace catena {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

constexpr NodeId kFirstServer = make_node_id(Role::kStorage, 1);
constexpr NodeId kSecondServer = make_node_id(Role::kStorage, 2);
constexpr NodeId kGateway = make_node_id(Role::kGateway, 1, /*shard=*/3);
constexpr MessageType kType{7};

struct TestNode : TransportHandler {
  void handle_message(NodeId sender, Lane /*lane*/, MessageType type, Buffer body) override {
    EXPECT_EQ(type, kType);
    last_sender = sender;
    messages.emplace_back(to_string_view(body.get_bytes()));
    if (disconnects_on_message) {
      transport->disconnect(sender);
    }
  }
  void handle_connection_closed(NodeId /*peer*/, Lane /*lane*/) override { ++close_count; }

  void send(NodeId peer, std::string_view text) const {
    const std::size_t split = std::min<std::size_t>(text.size(), 5);
    transport->send(peer, Lane::kData, kType, to_bytes(text.substr(0, split)),
                    Buffer::copy_from(to_bytes(text.substr(split))));
  }
  void set_address(NodeId peer, const TestNode& node) const {
    transport->set_address(peer, node.transport->get_listen_address());
  }

  std::unique_ptr<SocketTransport> transport;
  std::vector<std::string> messages;
  NodeId last_sender = NodeId::kNone;
  int close_count = 0;
  bool disconnects_on_message = false;
};

// The parameter forces TLS.
class SocketTransportTest : public ::testing::TestWithParam<bool> {
 protected:
  [[nodiscard]] SocketTransportOptions make_options(NodeId node) const {
    return {.node = node,
            .credentials = {.cluster_id = 42, .secret = issue_node_secret(secret_, node)},
            .address = fmt::format("127.0.0.{}:0", get_number(node)),
            .force_tls = GetParam()};
  }

  std::unique_ptr<TestNode> start_node(const SocketTransportOptions& options) {
    auto node = std::make_unique<TestNode>();
    node->transport = SocketTransport::create(*loop_, options).value();
    node->transport->set_handler(node.get());
    return node;
  }
  std::unique_ptr<TestNode> start_node(NodeId node) { return start_node(make_options(node)); }

  bool wait_for_messages(const TestNode& node, std::size_t count) {
    return run_until(*loop_, [&] { return node.messages.size() >= count; });
  }
  bool wait_for_close(const TestNode& node) {
    return run_until(*loop_, [&] { return node.close_count > 0; });
  }

  void expect_refusal(const SocketTransportOptions& client_options, NodeId expected_server) {
    const auto server = start_node(kFirstServer);
    const auto client = start_node(client_options);
    client->set_address(expected_server, *server);
    client->send(expected_server, "secret");
    ASSERT_TRUE(wait_for_close(*client));
    EXPECT_THAT(server->messages, IsEmpty());
    EXPECT_EQ(client->transport->get_queued_bytes(expected_server, Lane::kData), 0);
  }

  std::unique_ptr<UringLoop> loop_ = create_test_loop();
  Secret secret_ = generate_secret();
};

TEST_P(SocketTransportTest, DeliversMessagesOfEverySizeInOrder) {
  const auto server = start_node(kFirstServer);
  const auto gateway = start_node(kGateway);
  gateway->set_address(kFirstServer, *server);
  std::vector<std::string> expected;
  for (int round = 0; round < 2; ++round) {  // Before and after the connection is established.
    for (const std::size_t size : {0UL, 1UL, 4200UL, kMaxMessageSize, 70UL, 65536UL, 300000UL}) {
      std::string& text = expected.emplace_back(size, '\0');
      std::ranges::generate(text, [&] { return static_cast<char>(loop_->get_random()); });
      gateway->send(kFirstServer, text);
    }
    ASSERT_TRUE(wait_for_messages(*server, expected.size()));
  }
  EXPECT_TRUE(server->messages == expected);
  EXPECT_EQ(server->last_sender, kGateway);

  server->send(kGateway, "reply");
  ASSERT_TRUE(wait_for_messages(*gateway, 1));
  EXPECT_THAT(gateway->messages, ElementsAre("reply"));
}

TEST_P(SocketTransportTest, SimultaneousDialsLoseNothing) {
  const auto first = start_node(kFirstServer);
  const auto second = start_node(kSecondServer);
  first->set_address(kSecondServer, *second);
  second->set_address(kFirstServer, *first);
  std::vector<std::string> expected;
  for (int index = 0; index < 20; ++index) {
    expected.push_back(std::to_string(index));
    first->send(kSecondServer, expected.back());
    second->send(kFirstServer, expected.back());
    run_for(*loop_, 0ns);
  }
  ASSERT_TRUE(wait_for_messages(*first, 20) && wait_for_messages(*second, 20));
  EXPECT_EQ(first->messages, expected);
  EXPECT_EQ(second->messages, expected);
  EXPECT_EQ(first->close_count + second->close_count, 0);
}

TEST_P(SocketTransportTest, RefusesAnotherSecret) {
  SocketTransportOptions options = make_options(kSecondServer);
  options.credentials.secret = generate_secret();
  expect_refusal(options, kFirstServer);
}

TEST_P(SocketTransportTest, ClientConnectsWithItsAlternateSecret) {
  SocketTransportOptions options = make_options(kGateway);
  options.credentials.alternate_secret = options.credentials.secret;
  options.credentials.secret = generate_secret();
  const auto server = start_node(kFirstServer);
  const auto gateway = start_node(options);
  gateway->set_address(kFirstServer, *server);
  gateway->send(kFirstServer, "request");
  ASSERT_TRUE(wait_for_messages(*server, 1));

  options.credentials.alternate_secret = generate_secret();
  expect_refusal(options, kFirstServer);
}

TEST_P(SocketTransportTest, RefusesAnotherCluster) {
  SocketTransportOptions options = make_options(kSecondServer);
  ++options.credentials.cluster_id;
  expect_refusal(options, kFirstServer);
}

TEST_P(SocketTransportTest, RefusesAnAddressThatBelongsToAnotherNode) {
  expect_refusal(make_options(kGateway), kSecondServer);
}

TEST_P(SocketTransportTest, GatewaySecretAuthenticatesNoOtherNode) {
  for (const NodeId node : {kSecondServer, make_node_id(Role::kGateway, 2)}) {
    SocketTransportOptions options = make_options(kGateway);
    options.node = node;
    expect_refusal(options, kFirstServer);
  }
}

TEST_P(SocketTransportTest, ReconnectsAfterTheServerRestarts) {
  auto server = start_node(kFirstServer);
  const auto gateway = start_node(kGateway);
  gateway->set_address(kFirstServer, *server);
  ASSERT_TRUE(
      run_until(*loop_, [&] { return gateway->transport->connect(kFirstServer, Lane::kData); }));
  SocketTransportOptions options = make_options(kFirstServer);
  options.address = server->transport->get_listen_address();
  server.reset();
  ASSERT_TRUE(wait_for_close(*gateway));

  gateway->close_count = 0;
  gateway->send(kFirstServer, "lost");
  ASSERT_TRUE(wait_for_close(*gateway));
  server = start_node(options);
  gateway->send(kFirstServer, "sent during the backoff");
  ASSERT_TRUE(wait_for_messages(*server, 1));
  EXPECT_THAT(server->messages, ElementsAre("sent during the backoff"));
}

TEST_P(SocketTransportTest, RestartedPeerSupersedesItsOldConnectionsOnEveryLane) {
  const auto server = start_node(kFirstServer);
  const auto old_gateway = start_node(kGateway);
  old_gateway->set_address(kFirstServer, *server);
  old_gateway->transport->send(kFirstServer, Lane::kControl, kType, {});
  ASSERT_TRUE(wait_for_messages(*server, 1));

  const auto new_gateway = start_node(kGateway);
  new_gateway->set_address(kFirstServer, *server);
  new_gateway->send(kFirstServer, "new");
  ASSERT_TRUE(wait_for_messages(*server, 2));
  EXPECT_EQ(server->close_count, 1);
  EXPECT_TRUE(wait_for_close(*old_gateway));
}

TEST_P(SocketTransportTest, NewerDuplicateOfAGatewayIsRefusedUntilTheOlderOneExits) {
  const auto server = start_node(kFirstServer);
  auto older = start_node(kGateway);
  run_for(*loop_, 2ms);
  const auto newer = start_node(kGateway);
  older->set_address(kFirstServer, *server);
  newer->set_address(kFirstServer, *server);
  newer->send(kFirstServer, "first");
  ASSERT_TRUE(wait_for_messages(*server, 1));
  older->send(kFirstServer, "second");
  ASSERT_TRUE(wait_for_messages(*server, 2) && wait_for_close(*newer));

  newer->close_count = 0;
  newer->send(kFirstServer, "refused");
  ASSERT_TRUE(wait_for_close(*newer));
  EXPECT_EQ(older->close_count, 0);

  server->close_count = 0;
  older.reset();
  ASSERT_TRUE(wait_for_close(*server));
  newer->send(kFirstServer, "third");
  ASSERT_TRUE(wait_for_messages(*server, 3));
  EXPECT_THAT(server->messages, ElementsAre("first", "second", "third"));
}

TEST_P(SocketTransportTest, MessageWaitsForTheResolutionOfAHostName) {
  SocketTransportOptions options = make_options(kFirstServer);
  options.address = "localhost:0";
  const auto server = start_node(options);
  const std::string address = server->transport->get_listen_address();
  const auto gateway = start_node(kGateway);
  gateway->transport->set_address(kFirstServer, "localhost" + address.substr(address.rfind(':')));
  gateway->send(kFirstServer, "request");
  EXPECT_TRUE(wait_for_messages(*server, 1));
  EXPECT_EQ(gateway->close_count, 0);
}

TEST_P(SocketTransportTest, DisconnectInsideTheHandlerStopsDelivery) {
  const auto server = start_node(kFirstServer);
  const auto gateway = start_node(kGateway);
  server->disconnects_on_message = true;
  gateway->set_address(kFirstServer, *server);
  gateway->send(kFirstServer, "first");
  gateway->send(kFirstServer, "second");
  ASSERT_TRUE(wait_for_close(*gateway));
  EXPECT_THAT(server->messages, ElementsAre("first"));
  EXPECT_EQ(server->close_count, 0);
}

TEST_P(SocketTransportTest, ProbesAreNotDelivered) {
  const auto server = start_node(kFirstServer);
  const auto gateway = start_node(kGateway);
  gateway->set_address(kFirstServer, *server);
  for (const Lane lane : {Lane::kData, Lane::kControl}) {  // The second lane probes the first.
    ASSERT_TRUE(run_until(*loop_, [&] { return gateway->transport->connect(kFirstServer, lane); }));
  }
  gateway->send(kFirstServer, "after the probe");
  ASSERT_TRUE(wait_for_messages(*server, 1));
  EXPECT_THAT(server->messages, ElementsAre("after the probe"));
}

TEST_P(SocketTransportTest, BulkLaneBetweenServersProbesNoOtherLane) {
  const auto source = start_node(kFirstServer);
  const auto destination = start_node(kSecondServer);
  destination->set_address(kFirstServer, *source);
  const std::uint64_t& probe_count = get_probe_counts()["transport.other_lane_probed"];
  const std::uint64_t initial_probe_count = probe_count;
  for (const Lane lane : {Lane::kData, Lane::kBulk, Lane::kControl}) {
    EXPECT_EQ(probe_count, initial_probe_count);
    const std::size_t message_count = source->messages.size();
    destination->transport->send(kFirstServer, lane, kType, {});
    ASSERT_TRUE(wait_for_messages(*source, message_count + 1));
  }
  EXPECT_GT(probe_count, initial_probe_count);
}

TEST_P(SocketTransportTest, FullQueueClosesTheConnection) {
  const auto server = start_node(kFirstServer);
  const auto gateway = start_node(kGateway);
  gateway->set_address(kFirstServer, *server);
  const Buffer body = Buffer::allocate(kMaxMessageSize);
  do {
    gateway->transport->send(kFirstServer, Lane::kBulk, kType, {}, body);
  } while (gateway->transport->get_queued_bytes(kFirstServer, Lane::kBulk) > 0);
  EXPECT_EQ(gateway->close_count, 0);
  EXPECT_TRUE(wait_for_close(*gateway));
}

TEST_P(SocketTransportTest, OversizedMessageClosesTheConnection) {
  const auto server = start_node(kFirstServer);
  const auto gateway = start_node(kGateway);
  gateway->set_address(kFirstServer, *server);
  gateway->transport->send(kFirstServer, Lane::kBulk, kType, {},
                           Buffer::allocate(kMaxMessageSize + 1));
  EXPECT_TRUE(wait_for_close(*gateway));
  EXPECT_THAT(server->messages, ElementsAre());
}

TEST_P(SocketTransportTest, ReportsAPortInUse) {
  const auto server = start_node(kFirstServer);
  SocketTransportOptions options = make_options(kSecondServer);
  options.address = server->transport->get_listen_address();
  const auto transport = SocketTransport::create(*loop_, options);
  ASSERT_FALSE(transport);
  EXPECT_THAT(transport.error().message, HasSubstr(options.address));
}

INSTANTIATE_TEST_SUITE_P(PlainAndTls, SocketTransportTest, ::testing::Bool());

}  // namespace
}  // namespace catena
