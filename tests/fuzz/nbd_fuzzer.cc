// Sends arbitrary bytes to an NBD server over a socket pair, in the negotiation phase or after a
// valid negotiation, and requires that the server releases the connection when the client leaves.

#include <sys/socket.h>

#include <array>

#include "front_end/fake_directory.h"
#include "io/test_loop.h"
#include "nbd/server.h"

namespace catena::nbd {
namespace {

constexpr std::uint64_t kVolumeSize = 64 * kKiB;
constexpr std::size_t kMaxInputSize = 32 * kKiB;  // Fits into the socket's buffer.

class Client final : private StreamHandler {
 public:
  Client(UringLoop& loop, FileDescriptor socket, std::string_view input)
      : loop_(loop), stream_(loop, std::move(socket), *this) {
    const int descriptor = stream_.get_socket().get();
    CATENA_CHECK(::send(descriptor, input.data(), input.size(), 0) == std::ssize(input),
                 "the socket did not accept size={}", input.size());
    ::shutdown(descriptor, SHUT_WR);
  }

 private:
  void handle_input() override { stream_.discard_input(stream_.get_input_size()); }
  void handle_close(const Error& /*reason*/) override { loop_.stop(); }

  UringLoop& loop_;
  Stream stream_;
};

std::string encode_option(Option option, std::string_view data) {
  const OptionHeader header{.option = option, .length = static_cast<std::uint32_t>(data.size())};
  return std::string(to_string_view(get_object_bytes(header))).append(data);
}

// Each bit of `mode` adds one valid step before the arbitrary bytes.
std::string build_prefix(unsigned mode) {
  using std::literals::operator""s;
  std::string prefix = (mode & 1U) != 0 ? "\0\0\0\3"s : "";
  if ((mode & 2U) != 0) {
    prefix += encode_option(Option::kStructuredReply, "");
    prefix += encode_option(Option::kSetMetaContext, "\0\0\0\1a\0\0\0\1\0\0\0\17base:allocation"s);
  }
  if ((mode & 4U) != 0) {
    prefix += encode_option(Option::kExportName, "a");
  }
  if ((mode & 8U) != 0) {
    prefix += encode_option(Option::kStartTls, "");
  }
  return prefix;
}

class Harness {
 public:
  Harness() { CATENA_CHECK(server_.initialize_tls({}), "TLS is unavailable"); }

  void run_connection(unsigned mode, std::string_view input) {
    std::array<int, 2> sockets{};
    CATENA_CHECK(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()) == 0,
                 "socketpair failed with errno={}", errno);
    const bool requires_tls = (mode & 16U) != 0;
    server_.add_connection(FileDescriptor(sockets[0]), requires_tls, {});
    const Client client(*loop_, FileDescriptor(sockets[1]), build_prefix(mode).append(input));
    loop_->run();
    CATENA_CHECK(run_until(*loop_, [this] { return statistics_.connection_count == 0; }),
                 "the server kept a closed connection");
  }

 private:
  std::unique_ptr<UringLoop> loop_ = create_test_loop();
  FakeDirectory directory_{*loop_, kVolumeSize};
  MemoryBudget memory_budget_{*loop_};
  FrontEndStatistics statistics_;
  Server server_{*loop_, directory_, memory_budget_, statistics_,
                 [this](const std::string&) -> Server& { return server_; }};
};

}  // namespace
}  // namespace catena::nbd

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static catena::nbd::Harness harness;
  if (size > 0 && size <= catena::nbd::kMaxInputSize) {
    harness.run_connection(data[0], {reinterpret_cast<const char*>(data) + 1, size - 1});
  }
  return 0;
}
