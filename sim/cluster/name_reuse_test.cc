// Requests that overlap the deletion of a volume and the reuse of its name.

#include "sim/cluster/scenario_fixture.h"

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

  admin::Request pin_request(const std::string& text) {
    admin::Request request = parse_admin_request(text);
    request.set_as_of_revision(
        execute_admin_request(*cluster_, parse_admin_request("get_revision {}"))
            ->revision()
            .revision());
    return request;
  }

  void expect_success(const std::string& text) {
    EXPECT_TRUE(execute_admin_request(*cluster_, pin_request(text))) << text;
  }

  void expect_outdated(const admin::Request& request) {
    const Result<admin::Response> response = execute_admin_request(*cluster_, request);
    ASSERT_FALSE(response) << request.ShortDebugString();
    EXPECT_TRUE(response.error().message.contains("after the request's revision"))
        << response.error().message;
  }

  void expect_new_guest_to_write() {
    get_guest(1).write(kFirstBlock);
    workload_->wait_until_idle("write");
    EXPECT_EQ(get_guest(1).get_success_count(), 1);
  }
};

TEST_F(NameReuseTest, DelayedRequestsDoNotReachTheNextVolume) {
  start_with_volume();
  const std::vector requests{
      pin_request("delete_volume { name: 'v1' force: true }"),
      pin_request("update_volume { name: 'v1' read_only: true }"),
      pin_request("attach_volume { name: 'v1' gateway: 'gateway-0' }"),
      pin_request("confirm_witness { name: 'v1' server: 'storage-1' }"),
      pin_request("salvage_volume { name: 'v1' accept_loss: true force: true }")};
  const admin::Request range_deletion =
      pin_request("delete_volume { name: 'v' count: 2 force: true }");
  reuse_name(kSecondGateway);
  for (const admin::Request& request : requests) {
    expect_outdated(request);
  }
  EXPECT_FALSE(execute_admin_request(*cluster_, range_deletion));
  expect_new_guest_to_write();
}

TEST_F(NameReuseTest, RepeatedCreationSucceedsButDoesNotUndoADeletion) {
  start_with_volume();
  for (const auto& [creation, deletion] :
       {std::pair("create_volume { name: 'a' size_bytes: 4096 request_id: 7 }",
                  "delete_volume { name: 'a' }"),
        std::pair("set_tenant { name: 'a' }", "delete_tenant { name: 'a' }")}) {
    const admin::Request request = pin_request(creation);
    EXPECT_TRUE(execute_admin_request(*cluster_, request));
    EXPECT_TRUE(execute_admin_request(*cluster_, request));
    expect_success(deletion);
    expect_outdated(request);
    expect_success(creation);
  }
}

TEST_F(NameReuseTest, DelayedRequestsDoNotReachTheNextTenant) {
  start_with_volume();
  expect_success("set_tenant { name: 'a' }");
  const std::vector requests{
      pin_request("delete_tenant { name: 'a' }"),
      pin_request("set_tenant { name: 'a' quota_bytes: 1 }"),
      pin_request("add_credential { tenant: 'a' identity: 'alice' }"),
      pin_request("create_volume { name: 'b' size_bytes: 4096 tenant: 'a' }")};
  expect_success("delete_tenant { name: 'a' }");
  expect_success("set_tenant { name: 'a' }");
  for (const admin::Request& request : requests) {
    expect_outdated(request);
  }
}

TEST_F(NameReuseTest, DelayedRemovalDoesNotReachAReadmittedServer) {
  start_with_volume();
  const admin::Request request = pin_request("remove_server { server: 'storage-1' force: true }");
  ASSERT_TRUE(execute_admin_request(*cluster_, request));
  expect_success("add_server { server: 'storage-1' }");
  expect_outdated(request);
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
  EXPECT_EQ(response->error().message, "volume 'v1' has id=2, expected id=1");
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

}  // namespace
}  // namespace catena::sim
