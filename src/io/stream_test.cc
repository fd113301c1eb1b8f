#include "io/stream.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/stat.h>

#include <string>
#include <thread>

#include "base/block.h"
#include "io/socket.h"
#include "io/test_loop.h"

namespace catena {
namespace {

// Reads in units of `unit_size` bytes.
struct Endpoint : StreamHandler {
  void handle_input() override {
    while (const auto bytes = stream->read(unit_size)) {
      received += to_string_view(bytes->get_bytes());
    }
  }
  void handle_close(const Error& /*reason*/) override {
    is_closed = true;
    stream.reset();
  }

  std::unique_ptr<Stream> stream;
  std::size_t unit_size = 1;
  std::string received;
  bool is_closed = false;
};

// The parameter selects a Unix socket instead of TCP.
class StreamTest : public ::testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    const auto address =
        GetParam()
            ? SocketAddress::from_unix_path(fmt::format("/tmp/catena-{}.sock", loop_->get_random()))
            : SocketAddress::parse_tcp("127.0.0.1:0");
    listener_ = Listener::create(*loop_, address.value(), [this](FileDescriptor socket) {
                  server_.stream = std::make_unique<Stream>(*loop_, std::move(socket), server_);
                }).value();
    client_.stream =
        std::make_unique<Stream>(*loop_, connect_socket(listener_->get_address()).value(), client_);
    ASSERT_TRUE(run_until(*loop_, [&] { return server_.stream != nullptr; }));
  }

  // Writes `size` random bytes in pieces of random lengths, and returns them.
  std::string write_random_bytes(std::size_t size) {
    std::string text(size, '\0');
    std::ranges::generate(text, [&] { return static_cast<char>(loop_->get_random()); });
    for (std::string_view rest = text; !rest.empty();) {
      const std::string_view piece = rest.substr(0, loop_->get_random() % 1500);
      client_.stream->write(Buffer::copy_from(to_bytes(piece)));
      rest.remove_prefix(piece.size());
    }
    return text;
  }

  std::unique_ptr<UringLoop> loop_ = create_test_loop();
  std::unique_ptr<Listener> listener_;
  Endpoint client_;
  Endpoint server_;
};

TEST_P(StreamTest, DeliversAllBytesInUnitsOfAnySize) {
  for (const std::size_t unit_size : {4124UL, 65536UL, 1000000UL}) {
    server_.unit_size = unit_size;
    server_.received.clear();
    const std::string expected = write_random_bytes(8 * kMiB / unit_size * unit_size);
    ASSERT_TRUE(run_until(*loop_, [&] { return server_.received.size() == expected.size(); }));
    EXPECT_TRUE(server_.received == expected);
  }
}

TEST_P(StreamTest, PausedReaderAppliesBackpressureAndLaterReceivesEverythingBeforeTheClose) {
  server_.unit_size = kBlockSize;
  server_.stream->pause_reading();
  const std::string expected = write_random_bytes(32 * kMiB);
  client_.stream->close_after_flush();
  run_for(*loop_, 50ms);
  EXPECT_TRUE(server_.received.empty());
  EXPECT_GT(client_.stream->get_queued_bytes(), 0);

  server_.stream->resume_reading();
  ASSERT_TRUE(run_until(*loop_, [&] { return server_.is_closed && client_.is_closed; }));
  EXPECT_TRUE(server_.received == expected);
}

TEST_P(StreamTest, ClosingWithUnreadInputLosesNoOutput) {
  client_.stream->pause_reading();
  server_.stream->write_copy(to_bytes("unread"));
  server_.unit_size = kBlockSize;
  const std::string expected = write_random_bytes(8 * kMiB);
  client_.stream->close_after_flush();
  ASSERT_TRUE(run_until(*loop_, [&] { return server_.is_closed && client_.is_closed; }));
  EXPECT_TRUE(server_.received == expected);
  EXPECT_TRUE(client_.received.empty());
}

TEST_P(StreamTest, ClosingEndsAlthoughThePeerNeverCloses) {
  server_.stream->pause_reading();
  client_.stream->close_after_flush();
  EXPECT_TRUE(run_until(*loop_, [&] { return client_.is_closed; }));
}

TEST_P(StreamTest, DetachedStreamKeepsItsInputOnAnotherThread) {
  server_.unit_size = 6;
  client_.stream->write_copy(to_bytes("abc"));
  ASSERT_TRUE(run_until(*loop_, [&] { return server_.stream->get_input_size() == 3; }));
  DetachedStream connection = server_.stream->detach();
  server_.stream.reset();
  client_.stream->write_copy(to_bytes("def"));
  run_for(*loop_, 0ns);

  std::thread([&] {
    const auto other_loop = create_test_loop();
    Endpoint endpoint;
    endpoint.stream = std::make_unique<Stream>(*other_loop, std::move(connection), endpoint);
    EXPECT_TRUE(run_until(*other_loop, [&] { return endpoint.received == "abcdef"; }));
  }).join();
}

TEST_P(StreamTest, ListensPrivately) {
  const SocketAddress& address = listener_->get_address();
  EXPECT_TRUE(address.is_local());
  if (address.is_unix()) {
    struct stat status{};
    ASSERT_EQ(::stat(address.to_string().c_str(), &status), 0);
    EXPECT_EQ(status.st_mode & ACCESSPERMS, S_IRUSR | S_IWUSR);
  }
}

INSTANTIATE_TEST_SUITE_P(TcpAndUnix, StreamTest, ::testing::Bool());

TEST(DeadPeerTimeoutTest, AllowsManyKeepaliveProbes) {
  const FileDescriptor socket(::socket(AF_INET, SOCK_STREAM, 0));
  set_dead_peer_timeout(socket, 120s);
  int interval_seconds = 0;
  socklen_t size = sizeof(interval_seconds);
  ASSERT_EQ(::getsockopt(socket.get(), IPPROTO_TCP, TCP_KEEPINTVL, &interval_seconds, &size), 0);
  EXPECT_LE(interval_seconds, 10);
}

TEST(SocketAddressTest, ParsesAndClassifiesAddresses) {
  EXPECT_EQ(SocketAddress::parse_tcp("[::1]:80")->to_string(), "[::1]:80");
  EXPECT_TRUE(SocketAddress::parse_tcp("127.3.2.1:80")->is_local());
  EXPECT_FALSE(SocketAddress::parse_tcp("192.0.2.1:80")->is_local());
  EXPECT_FALSE(SocketAddress::parse_tcp("0.0.0.0:80")->is_local());
  EXPECT_FALSE(SocketAddress::parse_tcp("127.0.0.1"));
  EXPECT_FALSE(SocketAddress::parse_tcp("127.0.0.1:65536"));
  EXPECT_FALSE(SocketAddress::from_unix_path(std::string(200, 'x')));
}

}  // namespace
}  // namespace catena
