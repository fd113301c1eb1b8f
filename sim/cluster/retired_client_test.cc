// More killed remote clients of one volume and credential than the gateway remembers.

#include "sim/cluster/scenario_fixture.h"

namespace catena::sim {
namespace {

constexpr std::uint64_t kFirstStartId = 100;
constexpr std::uint64_t kEndStartId = 4'300;
constexpr std::uint64_t kCookieBaseOffset = std::uint64_t{1} << 40U;

class RetiredClientTest : public ScenarioTest {
 protected:
  void SetUp() override {
    start_cluster({});
    workload_->create_volume(kVolumeBlocks, {}, {});
    workload_->wait_until_idle("volume creation");
    cluster_->get_node(kFirstGateway).gateway->find_volume("v1", {}, [](const auto&) {});
    world_.run_for(1s);
  }

  std::unique_ptr<Attachment> connect_client(std::uint64_t start_id, std::uint64_t cookie_base) {
    proto::ClientIdentity identity;
    identity.set_program("credential " + address_);
    identity.set_credential("credential");
    identity.set_implementation(proto::ClientIdentity::QEMU);
    identity.set_pinned_volume_id(1);
    identity.set_start_id(start_id);
    auto client = cluster_->get_node(kFirstGateway).gateway->attach_volume(1, identity);
    if (cookie_base != 0) {
      client->set_cookie_base(cookie_base);
    }
    return client;
  }

  IoStatus write_block(Attachment& client) {
    std::optional<IoStatus> status;
    client.zero(0, kBlockSize, [&](const IoResult& result) { status = result.status; });
    EXPECT_TRUE(world_.run_until([&] { return status.has_value(); }, 60s));
    return status.value_or(IoStatus::kInvalid);
  }

  IoStatus write_and_close_socket(std::uint64_t start_id, std::uint64_t cookie_base = 0) {
    const auto client = connect_client(start_id, cookie_base);
    const IoStatus status = write_block(*client);
    client->mark_socket_closed();
    return status;
  }

  void kill_clients_with_start_ids(bool has_cookie_bases) {
    for (std::uint64_t start_id = kFirstStartId; start_id < kEndStartId; ++start_id) {
      ASSERT_EQ(
          write_and_close_socket(start_id, has_cookie_bases ? kCookieBaseOffset + start_id : 0),
          IoStatus::kOk);
    }
  }

  void restart_gateway() {
    world_.run_for(1s);
    cluster_->stop_node(kFirstGateway, StopMode::kCrash);
    cluster_->start_node(kFirstGateway);
    world_.run_for(2s);
  }

  std::string address_ = "first";
};

TEST_F(RetiredClientTest, ClientWithAForgottenStartIdStaysFenced) {
  kill_clients_with_start_ids(false);
  EXPECT_EQ(write_and_close_socket(1'000), IoStatus::kFenced);
  EXPECT_EQ(write_and_close_socket(kFirstStartId), IoStatus::kFenced);
  restart_gateway();
  EXPECT_EQ(write_and_close_socket(kFirstStartId + 1), IoStatus::kFenced);
  EXPECT_EQ(write_and_close_socket(kEndStartId - 50), IoStatus::kFenced);
  EXPECT_EQ(write_and_close_socket(kEndStartId - 1), IoStatus::kOk);
  EXPECT_EQ(write_and_close_socket(kEndStartId), IoStatus::kOk);
}

TEST_F(RetiredClientTest, ClientWithAStartIdAndAForgottenCookieBaseStaysFenced) {
  kill_clients_with_start_ids(true);
  EXPECT_EQ(write_and_close_socket(kFirstStartId, kCookieBaseOffset + kFirstStartId),
            IoStatus::kFenced);
  EXPECT_EQ(write_and_close_socket(kEndStartId, kCookieBaseOffset + kEndStartId), IoStatus::kOk);
}

TEST_F(RetiredClientTest, OnlyWriterChangesItsAddressAfterReadersWereForgotten) {
  ASSERT_EQ(write_and_close_socket(kFirstStartId - 1), IoStatus::kOk);
  for (std::uint64_t start_id = kFirstStartId; start_id < kEndStartId; ++start_id) {
    const auto reader = connect_client(start_id, 0);
    bool has_read = false;
    reader->read(0, kSectorSize, [&](const IoResult&) { has_read = true; });
    ASSERT_TRUE(world_.run_until([&] { return has_read; }, 60s));
    reader->mark_socket_closed();
  }
  for (const char* address : {"second", "third"}) {
    address_ = address;
    EXPECT_EQ(write_and_close_socket(kFirstStartId), IoStatus::kFenced);
    EXPECT_EQ(write_and_close_socket(kFirstStartId - 1), IoStatus::kOk);
  }
}

TEST_F(RetiredClientTest, KnownIssueNewClientWithAnEarlierStartIdIsFenced) {
  kill_clients_with_start_ids(false);
  EXPECT_EQ(write_and_close_socket(kFirstStartId - 1), IoStatus::kFenced);
}

TEST_F(RetiredClientTest, KnownIssueClientWithoutAStartIdWritesAgainOnceItIsForgotten) {
  std::uint64_t cookie_base = kCookieBaseOffset + kFirstStartId;
  while (write_and_close_socket(0, cookie_base) == IoStatus::kOk) {
    ASSERT_LT(++cookie_base, kCookieBaseOffset + kEndStartId);
  }
  const auto client = connect_client(0, cookie_base + 1);
  ASSERT_EQ(write_block(*client), IoStatus::kFenced);
  ASSERT_TRUE(execute_admin_request(
      *cluster_, parse_admin_request(
                     fmt::format("attach_volume {{ name: 'v1' gateway: '{}' }}", kFirstGateway))));
  world_.run_for(1s);
  ASSERT_EQ(write_block(*client), IoStatus::kOk);
  client->close([] {});
  world_.run_for(1s);
  EXPECT_EQ(write_and_close_socket(0, kCookieBaseOffset + kFirstStartId), IoStatus::kOk);
}

}  // namespace
}  // namespace catena::sim
