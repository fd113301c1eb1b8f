// The client against the target, on loopback.

#include "bench/nvme_client.h"

#include <gtest/gtest.h>

#include <map>

#include "front_end/fake_directory.h"
#include "io/test_loop.h"
#include "nvme/server.h"
#include "wire/nvme_export.h"

namespace catena::bench {
namespace {

constexpr std::uint32_t kLength = nvme::kMaxTransferSize;

class NvmeClientTest : public testing::Test,
                       private BlockClientHandler,
                       private MemoryBudget::GrantHandler {
 protected:
  void SetUp() override {
    listener_ = Listener::create(
                    *loop_, SocketAddress::parse_tcp("127.0.0.1:0").value(),
                    [this](FileDescriptor socket) { server_.add_connection(std::move(socket)); })
                    .value();
    const proto::VolumeSpec& spec = volume_.spec;
    client_ =
        BlockClient::create(*loop_, {Protocol::kNvme, listener_->get_address()},
                            format_subsystem_nqn(spec, spec.export_table().exports(0)), *this);
    ASSERT_TRUE(client_->connect());
    ASSERT_TRUE(run_until(*loop_, [this] { return client_->is_connected(); }));
  }

  // Writes distinct data `count` times in turn to the volume's ranges, and reads it back.
  void write_and_read(std::uint64_t count, std::uint32_t length) {
    const std::uint64_t range_count = volume_.content.size() / length;
    const auto make_data = [&](std::uint64_t cookie) {
      std::string data;
      for (std::uint64_t number = cookie % range_count; data.size() < length; number += 1000) {
        data += std::to_string(number);
      }
      return data.substr(0, length);
    };
    for (const AccessKind kind : {AccessKind::kWrite, AccessKind::kRead}) {
      replies_.clear();
      for (std::uint64_t cookie = 0; cookie < count; ++cookie) {
        client_->send_request(
            cookie, {kind, cookie % range_count * length, length},
            kind == AccessKind::kWrite ? Buffer::copy_from(to_bytes(make_data(cookie))) : Buffer());
      }
      ASSERT_TRUE(run_until(*loop_, [&] { return replies_.size() == count; }));
    }
    for (const auto& [cookie, data] : replies_) {
      ASSERT_TRUE(data == make_data(cookie)) << "cookie=" << cookie;
    }
  }

  // Lets other volumes of the tenant hold its whole queued pool.
  std::vector<MemoryBudget::Reservation> exhaust_queued_pool() {
    std::vector<MemoryBudget::Reservation> reservations;
    for (const VolumeId volume : {2, 3}) {
      MemoryBudget::Account account(memory_budget_, volume, "", *this);
      reservations.push_back(account.reserve(32 * kMiB).value());
    }
    // Each further volume takes most of the share that it may have.
    for (VolumeId volume = 4; volume < 40; volume = volume + 1) {
      MemoryBudget::Account account(memory_budget_, volume, "", *this);
      while (auto memory = account.reserve_without_waiting(128 * kKiB)) {
        reservations.push_back(*std::move(memory));
      }
    }
    return reservations;
  }

  std::unique_ptr<UringLoop> loop_ = create_test_loop();
  FakeDirectory directory_{*loop_, 8 * kMiB};
  FakeVolume& volume_ = directory_.get_volume();
  MemoryBudget memory_budget_{*loop_};
  FrontEndStatistics statistics_;
  nvme::Server server_{*loop_, directory_, memory_budget_, statistics_,
                       [this](const std::string&) -> nvme::Server& { return server_; }};
  std::unique_ptr<Listener> listener_;
  std::unique_ptr<BlockClient> client_;
  std::map<std::uint64_t, std::string> replies_;

 private:
  void handle_connected(std::uint64_t export_size) override {
    EXPECT_EQ(export_size, volume_.content.size());
  }
  [[nodiscard]] std::optional<std::size_t> get_reply_size(std::uint64_t /*cookie*/) const override {
    return std::nullopt;
  }
  void handle_reply(std::uint64_t cookie, const Status& status, const Buffer& data) override {
    EXPECT_TRUE(status);
    replies_[cookie] = to_string_view(data.get_bytes());
  }
  void handle_disconnected(const Error& reason) override { ADD_FAILURE() << reason.message; }
  void handle_memory_granted() override {}
};

TEST_F(NvmeClientTest, RequestsBeyondAllQueuesAndTheVolumesMemoryComplete) {
  write_and_read(600, 128 * kKiB);
  EXPECT_EQ(volume_.request_count, 1200);
  EXPECT_TRUE(run_until(*loop_, [this] { return memory_budget_.get_reserved_bytes() == 0; }));
}

TEST_F(NvmeClientTest, LargeRequestsRunInPartsWhileOtherVolumesBlockTheMemory) {
  const auto reservations = exhaust_queued_pool();
  write_and_read(3, kLength);
  EXPECT_GT(volume_.request_count, 6);
}

}  // namespace
}  // namespace catena::bench
