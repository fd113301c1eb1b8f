// A chain change that keeps only the first records of those that open one session.

#include "sim/cluster/scenario_fixture.h"

namespace catena::sim {
namespace {

// The parameter is the number of records that the head sends before it fails.
class InterruptedOpenTest : public ScenarioTest, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    start_cluster({});
    workload_->create_volume(kVolumeBlocks, {}, {});
    workload_->wait_until_idle("volume creation");
    for (const NodeId gateway : {kFirstGateway, kSecondGateway}) {
      cluster_->get_node(gateway).gateway->find_volume("v1", {}, [](const auto&) {});
    }
    world_.run_for(1s);
  }

  // The client is anonymous if `process` is empty.
  std::unique_ptr<Attachment> connect_client(NodeId gateway, const std::string& process) {
    proto::ClientIdentity identity;
    identity.set_program("program " + process);
    identity.set_process(process);
    auto attachment = cluster_->get_node(gateway).gateway->attach_volume(1, identity);
    world_.run_for(1s);
    return attachment;
  }

  IoStatus write_block(Attachment& client) {
    std::optional<IoStatus> status;
    client.zero(0, kBlockSize, [&](const IoResult& result) { status = result.status; });
    EXPECT_TRUE(world_.run_until([&] { return status.has_value(); }, 60s));
    return status.value_or(IoStatus::kInvalid);
  }

  // Leaves the first gateway isolated.
  void fail_head_during_open() {
    const NodeId head = get_chain().front();
    int record_count = 0;
    cluster_->set_message_observer([&](const Message& message) {
      if (message.sender == head && message.type == MessageType::kAppend &&
          ++record_count > GetParam()) {
        cluster_->get_network().isolate(head);
      }
    });
    ASSERT_TRUE(world_.run_until([&] { return record_count > 0; }, 60s));
    cluster_->get_network().isolate(kFirstGateway);
    world_.run_for(10ms);
    cluster_->set_message_observer(nullptr);
    cluster_->stop_node(head, StopMode::kPowerLoss);
  }
};

TEST_P(InterruptedOpenTest, RenewedClientOverwritesNoWriteOfANewerOne) {
  ASSERT_EQ(write_block(*connect_client(kFirstGateway, "")), IoStatus::kOk);
  const auto new_client = connect_client(kSecondGateway, "new");
  const auto old_client = connect_client(kFirstGateway, "");
  // This read makes it look like a starting QEMU, so its first write renews its session.
  old_client->read(0, kSectorSize, [](const IoResult&) {});
  world_.run_for(1s);
  std::optional<IoStatus> old_status;
  old_client->zero(0, kBlockSize, [&](const IoResult& result) { old_status = result.status; });
  fail_head_during_open();

  const IoStatus new_status = write_block(*new_client);
  cluster_->get_network().heal();
  ASSERT_TRUE(world_.run_until([&] { return old_status.has_value(); }, 60s));
  EXPECT_EQ(old_status, new_status == IoStatus::kOk ? IoStatus::kFenced : IoStatus::kOk);
}

TEST_P(InterruptedOpenTest, LateSessionKeepsTheOrderOfNewerClients) {
  cluster_->get_network().isolate(kFirstGateway);
  const auto old_client = connect_client(kFirstGateway, "old");
  const auto newer_client = connect_client(kSecondGateway, "newer");
  const auto newest_client = connect_client(kSecondGateway, "newest");
  cluster_->get_network().heal();
  fail_head_during_open();
  cluster_->get_network().heal();
  world_.run_for(10s);

  EXPECT_EQ(write_block(*newest_client), IoStatus::kOk);
  EXPECT_EQ(write_block(*newer_client), IoStatus::kFenced);
  EXPECT_EQ(write_block(*old_client), IoStatus::kFenced);
}

INSTANTIATE_TEST_SUITE_P(RecordCounts, InterruptedOpenTest, testing::Range(0, 6));

}  // namespace
}  // namespace catena::sim
