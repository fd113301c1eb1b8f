// Sends arbitrary bytes to an NBD server over a socket pair, in the negotiation phase or after a
// valid negotiation, and requires that the server releases the connection when the client leaves.

#include <sys/socket.h>

#include <array>

#include "base/lifetime.h"
#include "io/test_loop.h"
#include "nbd/server.h"

namespace catena::nbd {
namespace {

constexpr std::uint64_t kVolumeSize = 64 * kKiB;
constexpr std::size_t kMaxInputSize = 32 * kKiB;  // Fits into the socket's buffer.

// A volume that reads as zero. It answers from the loop, as a real one does.
class NullAttachment final : public Attachment {
 public:
  NullAttachment(EventLoop& loop, proto::VolumeSpec spec) : loop_(loop), spec_(std::move(spec)) {}

  [[nodiscard]] const proto::VolumeSpec& get_spec() const override { return spec_; }
  void set_spec_callback(std::function<void()> /*callback*/) override {}
  void read(std::uint64_t offset, std::uint64_t length, Completion completion) override {
    const std::string zeroes(std::min(length, kVolumeSize), '\0');
    complete(offset, length, {.data = {Buffer::copy_from(to_bytes(zeroes))}},
             std::move(completion));
  }
  void write(std::uint64_t offset, Buffer data, Completion completion) override {
    zero(offset, data.size(), std::move(completion));
  }
  void zero(std::uint64_t offset, std::uint64_t length, Completion completion) override {
    complete(offset, length, {}, std::move(completion));
  }
  void write_zeroes(std::uint64_t offset, std::uint64_t length, Completion completion) override {
    zero(offset, length, std::move(completion));
  }
  void query_allocation(std::uint64_t offset, std::uint64_t length,
                        std::uint32_t /*max_range_count*/, Completion completion) override {
    complete(offset, length,
             {.allocated = {{offset + (length / 2), offset + length}}, .examined_length = length},
             std::move(completion));
  }
  void close(Callback callback) override { loop_.defer(lifetime_.guard(std::move(callback))); }
  void wait_until_open(Callback callback) override { callback(); }
  [[nodiscard]] bool has_delayed_volume(
      absl::FunctionRef<bool(VolumeId)> /*is_selected*/) const override {
    return true;
  }
  void mark_socket_closed() override {}
  void set_hangup_check(std::function<bool()> /*check*/) override {}
  bool prepare_transfer(Access /*access*/, std::uint64_t /*byte_count*/,
                        Callback /*callback*/) override {
    return true;
  }

 private:
  void complete(std::uint64_t offset, std::uint64_t length, IoResult result,
                Completion completion) {
    if (length == 0 || offset > kVolumeSize || length > kVolumeSize - offset) {
      result = {.status = IoStatus::kOutOfRange};
    }
    loop_.defer(
        lifetime_.guard([result = std::move(result), completion = std::move(completion)]() mutable {
          completion(std::move(result));
        }));
  }

  EventLoop& loop_;
  proto::VolumeSpec spec_;
  Lifetime lifetime_;
};

// Holds the one volume "a".
class NullDirectory final : public VolumeDirectory {
 public:
  explicit NullDirectory(EventLoop& loop) : loop_(loop) {
    spec_.set_name("a");
    spec_.set_size_bytes(kVolumeSize);
  }

  void find_volume(const std::string& name, const proto::ClientIdentity& /*client*/,
                   LookupCallback callback) override {
    loop_.defer([this, name, callback = std::move(callback)]() mutable {
      callback(name == spec_.name() ? Result<proto::VolumeSpec>(spec_)
                                    : make_error(ErrorCode::kNotFound, "unknown volume"));
    });
  }
  void list_earlier_snapshots(const std::string& /*name*/, const proto::ClientIdentity& /*client*/,
                              ListCallback callback) override {
    loop_.defer([callback = std::move(callback)]() mutable {
      callback(make_error(ErrorCode::kNotFound, "unknown snapshot"));
    });
  }
  [[nodiscard]] bool needs_pinned_name(const proto::VolumeSpec& /*spec*/,
                                       const proto::ClientIdentity& /*client*/) const override {
    return false;
  }
  void list_volumes(const std::string& /*tenant*/, ListCallback callback) override {
    loop_.defer([this, callback = std::move(callback)]() mutable { callback(std::vector{spec_}); });
  }
  std::unique_ptr<Attachment> attach_volume(VolumeId /*volume*/,
                                            const proto::ClientIdentity& /*client*/) override {
    return std::make_unique<NullAttachment>(loop_, spec_);
  }

 private:
  EventLoop& loop_;
  proto::VolumeSpec spec_;
};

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
    CATENA_CHECK(
        run_until(*loop_, [this] { return server_.get_statistics().connection_count == 0; }),
        "the server kept a closed connection");
  }

 private:
  std::unique_ptr<UringLoop> loop_ = create_test_loop();
  NullDirectory directory_{*loop_};
  MemoryBudget memory_budget_{*loop_};
  Server server_{*loop_, directory_, memory_budget_,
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
