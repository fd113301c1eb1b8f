// Clients whose sessions reach the chain long after they have connected.

#include "sim/cluster/scenario_fixture.h"

namespace catena::sim {
namespace {

class LateSessionTest : public ScenarioTest {
 protected:
  void SetUp() override {
    start_cluster({});
    workload_->create_volume(kVolumeBlocks, {}, {});
    workload_->wait_until_idle("volume creation");
    look_up_volume(kFirstGateway);
    look_up_volume(kSecondGateway);
  }

  void look_up_volume(NodeId gateway) {
    cluster_->get_node(gateway).gateway->find_volume("v1", {}, [](const auto&) {});
    world_.run_for(500ms);
  }

  std::unique_ptr<Attachment> connect_client(NodeId gateway, const std::string& process) {
    proto::ClientIdentity identity;
    identity.set_program(process);
    identity.set_process(process);
    auto attachment = cluster_->get_node(gateway).gateway->attach_volume(1, identity);
    world_.run_for(1s);
    return attachment;
  }

  IoStatus write_block(Attachment& attachment) {
    std::optional<IoStatus> status;
    attachment.zero(0, kBlockSize, [&](const IoResult& result) { status = result.status; });
    EXPECT_TRUE(world_.run_until([&] { return status.has_value(); }, 60s));
    return status.value_or(IoStatus::kInvalid);
  }

  std::unique_ptr<Attachment> connect_isolated_client() {
    cluster_->get_network().isolate(kFirstGateway);
    return connect_client(kFirstGateway, "old");
  }

  void attach_gateway(NodeId gateway) {
    ASSERT_TRUE(execute_admin_request(
        *cluster_,
        parse_admin_request(fmt::format("attach_volume {{ name: 'v1' gateway: '{}' }}", gateway))));
  }

  void restart_servers() {
    stop_servers();
    start_servers();
  }

  void heal_network() {
    cluster_->get_network().heal();
    world_.run_for(10s);
  }
};

TEST_F(LateSessionTest, NewerWriterFencesIt) {
  const auto old_client = connect_isolated_client();
  const auto new_client = connect_client(kSecondGateway, "new");
  ASSERT_EQ(write_block(*new_client), IoStatus::kOk);
  heal_network();
  EXPECT_EQ(write_block(*old_client), IoStatus::kFenced);
  EXPECT_EQ(write_block(*new_client), IoStatus::kOk);

  attach_gateway(kFirstGateway);
  EXPECT_EQ(write_block(*old_client), IoStatus::kOk);
}

TEST_F(LateSessionTest, NewerWriterOfAnEarlierEpochFencesIt) {
  const auto old_client = connect_isolated_client();
  const auto new_client = connect_client(kSecondGateway, "new");
  ASSERT_EQ(write_block(*new_client), IoStatus::kOk);
  restart_servers();
  heal_network();
  EXPECT_EQ(write_block(*old_client), IoStatus::kFenced);
  EXPECT_EQ(write_block(*new_client), IoStatus::kOk);
}

TEST_F(LateSessionTest, NewerClientThatHasNotWrittenStaysNewer) {
  const auto old_client = connect_isolated_client();
  const auto new_client = connect_client(kSecondGateway, "new");
  heal_network();
  EXPECT_EQ(write_block(*old_client), IoStatus::kOk);
  EXPECT_EQ(write_block(*new_client), IoStatus::kOk);
  EXPECT_EQ(write_block(*old_client), IoStatus::kFenced);
}

TEST_F(LateSessionTest, ItNeverOverwritesAClientWhoseOrderIsUnknown) {
  const auto old_client = connect_isolated_client();
  const auto new_client = connect_client(kSecondGateway, "new");
  restart_servers();
  heal_network();
  EXPECT_EQ(write_block(*new_client), IoStatus::kOk);
  EXPECT_EQ(write_block(*old_client), IoStatus::kFenced);
}

TEST_F(LateSessionTest, NewerWriterThatHasLeftInAnEarlierEpochFencesIt) {
  const auto old_client = connect_isolated_client();
  const auto new_client = connect_client(kSecondGateway, "new");
  ASSERT_EQ(write_block(*new_client), IoStatus::kOk);
  new_client->close([] {});
  world_.run_for(1s);
  restart_servers();
  heal_network();
  EXPECT_EQ(write_block(*old_client), IoStatus::kFenced);
}

// A known issue: the client is the newest, but the restarted head cannot establish that.
TEST_F(LateSessionTest, NewestClientIsStillFencedIfItsHeadRestartsInItsPartition) {
  cluster_->get_network().isolate(kFirstGateway);
  const auto old_client = connect_client(kSecondGateway, "old");
  ASSERT_EQ(write_block(*old_client), IoStatus::kOk);
  const auto new_client = connect_client(kFirstGateway, "new");
  restart_servers();
  heal_network();
  EXPECT_EQ(write_block(*new_client), IoStatus::kFenced);

  attach_gateway(kFirstGateway);
  EXPECT_EQ(write_block(*new_client), IoStatus::kOk);
}

TEST_F(LateSessionTest, AttachOfAnotherGatewayFencesIt) {
  const auto old_client = connect_isolated_client();
  attach_gateway(kSecondGateway);
  heal_network();
  EXPECT_EQ(write_block(*old_client), IoStatus::kFenced);
}

TEST_F(LateSessionTest, AttachOfAnEarlierEpochFencesIt) {
  const auto old_client = connect_isolated_client();
  attach_gateway(kSecondGateway);
  restart_servers();
  heal_network();
  EXPECT_EQ(write_block(*old_client), IoStatus::kFenced);
}

TEST_F(LateSessionTest, MigrationTargetThatConnectsInAnOutageOfTheChainTakesOver) {
  attach_gateway(kFirstGateway);
  const auto source = connect_client(kFirstGateway, "source");
  ASSERT_EQ(write_block(*source), IoStatus::kOk);
  world_.run_for(1s);
  stop_servers();
  look_up_volume(kSecondGateway);
  const auto target = connect_client(kSecondGateway, "target");
  start_servers();
  EXPECT_EQ(write_block(*source), IoStatus::kOk);
  EXPECT_EQ(write_block(*target), IoStatus::kOk);
  EXPECT_EQ(write_block(*source), IoStatus::kFenced);
}

}  // namespace
}  // namespace catena::sim
