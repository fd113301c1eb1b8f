// Requests that overlap the deletion of a volume and the reuse of its name.

#include "sim/checks/message_body.h"
#include "sim/cluster/scenario_fixture.h"
#include "wire/chain.pb.h"

namespace catena::sim {
namespace {

class NameReuseTest : public ScenarioTest {
 protected:
  // Replaces the volume of the first guest with one whose only guest is on `gateway`.
  void reuse_name(NodeId gateway) {
    GuestVolume& volume = get_guest().get_volume();
    bool is_deleted = false;
    workload_->delete_volume(volume, [&] { is_deleted = true; });
    ASSERT_TRUE(world_.run_until([&] { return is_deleted; }, 60s));
    workload_->create_volume(kVolumeBlocks, {gateway}, {}, {}, volume.name);
    workload_->wait_until_idle("name reuse");
  }

  void expect_new_guest_to_write() {
    get_guest(1).write(kFirstBlock);
    workload_->wait_until_idle("write");
    EXPECT_EQ(get_guest(1).get_success_count(), 1);
  }
};

TEST_F(NameReuseTest, RepeatedAttachDoesNotFenceTheNextVolume) {
  start_with_volume();
  const admin::Request request =
      parse_admin_request("attach_volume { name: 'v1' gateway: 'gateway-0' volume_id: 1 }");
  ASSERT_TRUE(execute_admin_request(*cluster_, request));
  reuse_name(kSecondGateway);
  const Result<admin::Response> response = execute_admin_request(*cluster_, request);
  ASSERT_FALSE(response);
  EXPECT_EQ(response.error().code, ErrorCode::kNotFound);
  expect_new_guest_to_write();
}

TEST_F(NameReuseTest, AttachThatWaitsForItsGatewayDoesNotFenceTheNextVolume) {
  start_with_volume();
  cluster_->stop_node(kSecondGateway, StopMode::kPowerLoss);
  stop_config_service();
  start_config_service();
  wait_until_healthy(*cluster_);
  std::optional<Result<admin::Response>> response;
  submit_admin_request(*cluster_,
                       parse_admin_request("attach_volume { name: 'v1' gateway: 'gateway-1' }"),
                       [&](const auto& result) { response = result; });
  reuse_name(kFirstGateway);
  ASSERT_FALSE(response);
  cluster_->start_node(kSecondGateway);
  ASSERT_TRUE(world_.run_until([&] { return response.has_value(); }, 60s));
  ASSERT_FALSE(*response);
  EXPECT_EQ(response->error().message,
            fmt::format("volume 'v1' has id={}, expected id=1",
                        cluster_->get_metadata().get_volume_names().at("v1")));
  expect_new_guest_to_write();
}

TEST_F(NameReuseTest, DeposedLeaderDoesNotGiveANewClientTheDeletedVolume) {
  const std::vector<NodeId> chain = start_with_volume();
  const NodeId leader = cluster_->get_metadata_cluster().get_leader();
  // It keeps its gateways and the servers outside the chain, so it does not yield.
  std::vector<NodeId> unreachable_nodes = cluster_->list_nodes(Role::kConfig);
  unreachable_nodes.insert(unreachable_nodes.end(), chain.begin(), chain.end());
  unreachable_nodes.push_back(kMetadataNode);
  for (const NodeId node : unreachable_nodes) {
    cluster_->get_network().partition(leader, node);
  }
  cluster_->get_metadata_cluster().depose_leader();
  reuse_name(kSecondGateway);
  expect_new_guest_to_write();
}

TEST_F(NameReuseTest, DeposedLeaderDoesNotDenyAVolumeThatItsSuccessorHasCreated) {
  start_with_volume();
  const NodeId leader = cluster_->get_metadata_cluster().get_leader();
  // This commit renews its authority.
  ASSERT_TRUE(execute_admin_request(
      *cluster_, parse_admin_request("create_volume { name: 'other' size_bytes: 4096 }")));
  for (const NodeId node : cluster_->list_nodes(Role::kConfig)) {
    cluster_->get_network().partition(leader, node);
  }
  cluster_->get_network().partition(leader, kMetadataNode);
  for (const NodeId server : cluster_->list_nodes(Role::kStorage)) {
    cluster_->get_network().partition(leader, server);
  }
  cluster_->get_metadata_cluster().depose_leader();
  workload_->create_volume(kVolumeBlocks, {kSecondGateway}, {});
  workload_->wait_until_idle("creation");
  expect_new_guest_to_write();
}

TEST_F(NameReuseTest, DeposedLeaderDoesNotDenyAVolumeWhoseCreationItsSuccessorHasFinished) {
  start_with_volume();
  const NodeId leader = cluster_->get_metadata_cluster().get_leader();
  for (const NodeId server : cluster_->list_nodes(Role::kStorage)) {
    cluster_->get_network().partition(leader, server);
  }
  const admin::Request creation =
      parse_admin_request("idempotency_key: 'a' create_volume { name: 'v2' size_bytes: 4096 }");
  submit_admin_request(*cluster_, creation, [](const auto&) {});
  world_.run_for(20ms);
  ASSERT_TRUE(cluster_->get_metadata().get_volume_names().contains("v2"));
  for (const NodeId node : cluster_->list_nodes(Role::kConfig)) {
    cluster_->get_network().partition(leader, node);
  }
  cluster_->get_network().partition(leader, kMetadataNode);
  cluster_->get_metadata_cluster().depose_leader();
  ASSERT_TRUE(execute_admin_request(*cluster_, creation));

  std::optional<Result<proto::VolumeSpec>> spec;
  Node& gateway = cluster_->get_node(kSecondGateway);
  gateway.process->get_loop().defer(
      [&] { gateway.gateway->find_volume("v2", {}, [&](const auto& result) { spec = result; }); });
  ASSERT_TRUE(world_.run_until([&] { return spec.has_value(); }, 60s));
  // This unidentified client may be told to use the pinned name.
  EXPECT_TRUE(spec.value().has_value() || spec.value().error().code != ErrorCode::kNotFound);
}

// The parameter is whether the leader changes before the deletion.
class UnheardDrainTest : public NameReuseTest, public testing::WithParamInterface<bool> {};

TEST_P(UnheardDrainTest, MemberThatHasLeftTheChainDoesNotReleaseTheName) {
  const NodeId drained_server = start_with_volume({.server_count = 9, .rack_count = 9})[1];
  start_drain(drained_server);
  wait_for_message([&](const Message& message) {
    return message.type == MessageType::kChangeRequest && message.receiver == drained_server &&
           parse_body<proto::ChangeRequest>(message).step() == proto::ChangeRequest::RECORD;
  });
  const std::vector<NodeId> members = get_chain();
  for (const NodeId replica : cluster_->list_nodes(Role::kConfig)) {
    for (const NodeId member : members) {
      cluster_->get_network().partition(replica, member);
    }
  }
  if (GetParam()) {
    cluster_->get_metadata_cluster().depose_leader();
  }
  world_.run_for(10s);
  cluster_->stop_node(drained_server, StopMode::kCrash);
  get_guest().get_volume().expected_errors.insert(IoStatus::kDeleted);
  ASSERT_EQ(get_chain(), members);
  ASSERT_TRUE(execute_admin_request(
      *cluster_, parse_admin_request("delete_volume { name: 'v1' force: true }")));
  cluster_->get_network().heal();
  for (const NodeId member : members) {
    if (member != drained_server) {
      cluster_->get_network().isolate(member);
    }
  }
  cluster_->start_node(drained_server);
  world_.run_for(5s);
  const admin::Request creation =
      parse_admin_request("create_volume { name: 'v1' size_bytes: 4096 }");
  EXPECT_FALSE(execute_admin_request(*cluster_, creation));
  cluster_->get_network().heal();
  world_.run_for(5s);
  EXPECT_TRUE(execute_admin_request(*cluster_, creation));
}

INSTANTIATE_TEST_SUITE_P(LeaderChanges, UnheardDrainTest, testing::Bool());

// Asserts that a known issue still occurs. See journal/bugs/deleted-name-records.md.
TEST_F(NameReuseTest, RecordsOfDeletedNamesAreNeverErased) {
  start_cluster({});
  for (const char* text : {"create_volume { name: 'v' size_bytes: 4096 count: 10 }",
                           "delete_volume { name: 'v' count: 10 }"}) {
    ASSERT_TRUE(execute_admin_request(*cluster_, parse_admin_request(text)));
  }
  world_.run_for(600s);
  EXPECT_TRUE(cluster_->get_metadata().get_volumes().empty());
  EXPECT_EQ(cluster_->get_metadata().get_deleted_names().size(), 10);
}

}  // namespace
}  // namespace catena::sim
