#include "io/threaded_transport.h"

#include <gtest/gtest.h>

#include <future>
#include <string>
#include <vector>

#include "io/socket_transport.h"
#include "io/test_loop.h"

namespace catena {
namespace {

constexpr NodeId kConfig = make_node_id(Role::kConfig, 1);
constexpr NodeId kGateway = make_node_id(Role::kGateway, 2);
constexpr MessageType kType{7};

struct RecordingHandler : TransportHandler {
  void handle_message(NodeId /*sender*/, Lane /*lane*/, MessageType /*type*/,
                      Buffer body) override {
    messages.emplace_back(to_string_view(body.get_bytes()));
  }
  void handle_connection_closed(NodeId /*peer*/, Lane /*lane*/) override { ++close_count; }

  std::vector<std::string> messages;
  int close_count = 0;
};

// The server has a threaded transport. The client has a plain one, and a loop of its own.
class ThreadedTransportTest : public ::testing::Test {
 protected:
  ThreadedTransportTest() : client_(create_socket_transport(*client_loop_, kGateway)) {
    server_ = create_threaded_transport(*loop_, [this](UringLoop& io_loop) {
                io_loop_ = &io_loop;
                auto transport = create_socket_transport(io_loop, kConfig);
                client_->set_address(kConfig, transport->get_listen_address());
                return Result<std::unique_ptr<Transport>>(std::move(transport));
              }).value();
    server_->set_handler(&server_handler_);
    client_->set_handler(&client_handler_);
  }

  std::unique_ptr<SocketTransport> create_socket_transport(UringLoop& loop, NodeId node) {
    const Credentials credentials{.cluster_id = 42, .secret = issue_node_secret(secret_, node)};
    return SocketTransport::create(
               loop, {.node = node, .credentials = credentials, .address = "127.0.0.1:0"})
        .value();
  }

  bool run_both_until(const std::function<bool()>& condition) {
    return run_until(*loop_, [&] {
      run_for(*client_loop_, 0ns);
      return condition();
    });
  }

  // Sends more than the transport and the sockets hold while the server's loop does not run.
  void fill_server_input() {
    for (std::size_t index = 0; index < kFillMessageCount; ++index) {
      client_->send(kConfig, Lane::kBulk, kType, to_bytes(std::string(kMiB, 'x')));
    }
    ASSERT_TRUE(run_until(*client_loop_, [&] {
      return client_->get_queued_bytes(kConfig, Lane::kBulk) < (kFillMessageCount - 8) * kMiB;
    }));
    run_for(*client_loop_, 200ms);
  }

  static constexpr std::size_t kFillMessageCount = 100;
  Secret secret_ = generate_secret();
  std::unique_ptr<UringLoop> loop_ = create_test_loop();
  std::unique_ptr<UringLoop> client_loop_ = create_test_loop();
  UringLoop* io_loop_ = nullptr;
  RecordingHandler server_handler_;
  RecordingHandler client_handler_;
  std::unique_ptr<SocketTransport> client_;
  std::unique_ptr<Transport> server_;
};

TEST_F(ThreadedTransportTest, DeliversMessagesInOrderInBothDirections) {
  std::vector<std::string> expected;
  for (int index = 0; index < 1000; ++index) {
    expected.push_back(fmt::format("header {}", index));
    client_->send(kConfig, Lane::kBulk, kType, to_bytes(expected.back()));
  }
  ASSERT_TRUE(run_both_until([&] { return server_handler_.messages.size() == expected.size(); }));
  EXPECT_EQ(server_handler_.messages, expected);

  for (int index = 0; index < 1000; ++index) {
    server_->send(kGateway, Lane::kBulk, kType, to_bytes("header"),
                  Buffer::copy_from(to_bytes(" ")),
                  Buffer::copy_from(to_bytes(std::to_string(index))));
  }
  ASSERT_TRUE(run_both_until([&] { return client_handler_.messages.size() == expected.size(); }));
  EXPECT_EQ(client_handler_.messages, expected);
}

TEST_F(ThreadedTransportTest, ConnectFollowsASilentConnection) {
  EXPECT_FALSE(server_->connect(kGateway, Lane::kBulk));
  client_->connect(kConfig, Lane::kBulk);
  ASSERT_TRUE(run_both_until([&] { return server_->connect(kGateway, Lane::kBulk); }));

  client_.reset();
  ASSERT_TRUE(run_both_until([&] { return server_handler_.close_count > 0; }));
  EXPECT_FALSE(server_->connect(kGateway, Lane::kBulk));
}

TEST_F(ThreadedTransportTest, ReportsBytesThatThePeerDoesNotAccept) {
  client_->connect(kConfig, Lane::kBulk);
  ASSERT_TRUE(run_both_until([&] { return server_->connect(kGateway, Lane::kBulk); }));
  for (std::size_t index = 0; index < kFillMessageCount; ++index) {
    server_->send(kGateway, Lane::kBulk, kType, to_bytes(std::string(kMiB, 'x')));
  }
  const auto get_queued_bytes = [&] {
    server_->connect(kGateway, Lane::kBulk);
    return server_->get_queued_bytes(kGateway, Lane::kBulk);
  };
  EXPECT_TRUE(run_until(*loop_, [&] { return get_queued_bytes() > 32 * kMiB; }));
  EXPECT_TRUE(run_both_until([&] { return get_queued_bytes() == 0; }));
}

TEST_F(ThreadedTransportTest, StopsReadingWhileItsOwnerIsBehind) {
  fill_server_input();
  EXPECT_GT(client_->get_queued_bytes(kConfig, Lane::kBulk), 32 * kMiB);
  EXPECT_TRUE(run_both_until([&] { return server_handler_.messages.size() == kFillMessageCount; }));
}

TEST_F(ThreadedTransportTest, DropsTheExcessOfALimitedPeerWhileItsOwnerIsBehind) {
  server_->limit_input(kGateway, Lane::kBulk, 2 * kMiB, 1h);
  client_->connect(kConfig, Lane::kBulk);
  ASSERT_TRUE(run_both_until([&] { return server_->connect(kGateway, Lane::kBulk); }));
  fill_server_input();
  ASSERT_TRUE(run_until(*client_loop_,
                        [&] { return client_->get_queued_bytes(kConfig, Lane::kBulk) == 0; }));
  ASSERT_TRUE(run_both_until([&] {
    client_->send(kConfig, Lane::kBulk, kType, to_bytes("later"));
    return !server_handler_.messages.empty() && server_handler_.messages.back() == "later";
  }));
  std::erase(server_handler_.messages, "later");
  EXPECT_GE(server_handler_.messages.size(), 2);
  EXPECT_LT(server_handler_.messages.size(), kFillMessageCount / 2);
}

TEST_F(ThreadedTransportTest, DeliversNothingAfterItsDestruction) {
  fill_server_input();
  server_.reset();
  run_for(*loop_, 1ms);
  EXPECT_TRUE(server_handler_.messages.empty());
}

TEST_F(ThreadedTransportTest, ReceiveDelayGrowsWhileTheIoThreadIsBlocked) {
  std::promise<void> release;
  io_loop_->post([future = release.get_future()] { future.wait(); });
  EXPECT_TRUE(run_until(*loop_, [&] { return server_->measure_receive_delay() > 100ms; }));
  release.set_value();
  EXPECT_TRUE(run_until(*loop_, [&] { return server_->measure_receive_delay() < 100ms; }));
}

}  // namespace
}  // namespace catena
