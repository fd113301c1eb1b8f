// The zone's format: when it rises, who learns of it, and whom it excludes.

#include <gmock/gmock.h>

#include "sim/cluster/scenario_fixture.h"
#include "wire/codec.h"

namespace catena::sim {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

constexpr ClusterOptions kFormat2Zone{.initial_format = Format::k2};
constexpr NodeId kNewServer = make_node_id(Role::kStorage, 9);
constexpr NodeId kNewGateway = make_node_id(Role::kGateway, 9);

// A server or gateway of version 0.2.1, which reports no format.
class OutdatedNode final : TransportHandler {
 public:
  OutdatedNode(Cluster& cluster, NodeId id)
      : cluster_(cluster), id_(id), process_(cluster.get_network(), id) {
    process_.get_transport().set_handler(this);
    for (const NodeId replica : cluster.list_nodes(Role::kConfig)) {
      process_.get_transport().set_address(replica, cluster.get_node(replica).address);
    }
    send_requests();
  }

  std::string registration_error;
  std::size_t served_request_count = 0;

 private:
  void send_requests() {
    Transport& transport = process_.get_transport();
    for (const NodeId replica : cluster_.list_nodes(Role::kConfig)) {
      if (get_role(id_) == Role::kStorage) {
        proto::Heartbeat heartbeat;
        heartbeat.set_incarnation(1);
        send_protobuf(transport, replica, Lane::kControl, MessageType::kHeartbeat, heartbeat);
      } else {
        proto::GatewayRequest request;
        request.set_request_id(2);
        send_protobuf(transport, replica, Lane::kBulk, MessageType::kGatewayRequest, request);
      }
    }
    process_.get_loop().start_timer(250ms, [this] { send_requests(); });
  }

  void handle_message(NodeId sender, Lane /*lane*/, MessageType type, Buffer body) override {
    if (type == MessageType::kHeartbeatReply &&
        parse_protobuf<proto::HeartbeatReply>(body)->needs_registration()) {
      proto::Registration registration;
      registration.set_incarnation(1);
      send_protobuf(process_.get_transport(), sender, Lane::kBulk, MessageType::kRegistration,
                    registration);
    } else if (type == MessageType::kRegistrationReply) {
      registration_error = parse_protobuf<proto::RegistrationReply>(body)->error();
    } else if (type == MessageType::kGatewayUpdate) {
      const auto update = parse_protobuf<proto::GatewayUpdate>(body);
      served_request_count += update->request_id() != 0 && update->retry_after_ns() == 0 ? 1 : 0;
    }
  }
  void handle_connection_closed(NodeId /*peer*/, Lane /*lane*/) override {}

  Cluster& cluster_;
  NodeId id_;
  Process process_;
};

class FormatGateTest : public ScenarioTest {
 protected:
  std::vector<std::string> list_named_nodes(std::string_view kind) {
    const admin::ClusterStatus status = get_cluster_status(*cluster_);
    const auto problem = std::ranges::find(status.problems(), kind, &admin::Problem::kind);
    return problem == status.problems().end()
               ? std::vector<std::string>()
               : std::vector(problem->nodes().begin(), problem->nodes().end());
  }

  void expect_gate_to_await(NodeId node) {
    cluster_->upgrade_config_replicas();
    world_.run_for(20s);
    EXPECT_EQ(cluster_->get_metadata().get_format(), Format::k2);
    EXPECT_THAT(list_named_nodes("upgrade_incomplete"), ElementsAre(format_node_id(node)));
  }

  void expect_gate_to_open() {
    EXPECT_TRUE(world_.run_until([this] { return cluster_->is_format_3_enabled(); }, 20s));
    EXPECT_THAT(list_named_nodes("upgrade_incomplete"), IsEmpty());
  }

  void execute_request(const std::string& text) {
    ASSERT_TRUE(execute_admin_request(*cluster_, parse_admin_request(text)));
  }
};

TEST_F(FormatGateTest, NewZoneStartsAtTheHighestFormat) {
  start_with_volume();
  EXPECT_TRUE(cluster_->is_format_3_enabled());
  EXPECT_EQ(get_cluster_status(*cluster_).config().format(), 4);
}

TEST_F(FormatGateTest, NoNodeUsesFormat3BeforeTheGateOpens) {
  const std::vector<NodeId> chain = start_with_volume(kFormat2Zone);
  world_.run_for(10s);
  EXPECT_FALSE(cluster_->get_node(chain[0]).server->is_format_3_enabled());
  EXPECT_FALSE(cluster_->get_node(kFirstGateway).gateway->is_format_3_enabled());
  open_format_gate();
  complete_write(kFirstBlock);
  check_healing();
}

class AwaitedRoleTest : public FormatGateTest, public ::testing::WithParamInterface<Role> {};

TEST_P(AwaitedRoleTest, GateAwaitsAStoppedNodeUntilItReports) {
  start_with_volume(kFormat2Zone);
  world_.run_for(3s);
  const NodeId node = cluster_->list_nodes(GetParam()).back();
  cluster_->stop_node(node, StopMode::kCrash);
  expect_gate_to_await(node);
  cluster_->start_node(node);
  expect_gate_to_open();
}

INSTANTIATE_TEST_SUITE_P(EachRole, AwaitedRoleTest,
                         ::testing::Values(Role::kStorage, Role::kGateway, Role::kConfig));

TEST_F(FormatGateTest, GateAwaitsAnOutdatedServerUntilItIsRemoved) {
  start_with_volume(kFormat2Zone);
  const OutdatedNode server(*cluster_, kNewServer);
  expect_gate_to_await(kNewServer);
  execute_request(fmt::format("remove_server {{ server: '{}' }}", kNewServer));
  expect_gate_to_open();
}

TEST_F(FormatGateTest, GateAwaitsAnOutdatedGatewayUntilItIsRemoved) {
  start_with_volume(kFormat2Zone);
  {
    const OutdatedNode gateway(*cluster_, kNewGateway);
    expect_gate_to_await(kNewGateway);
    EXPECT_GT(gateway.served_request_count, 0);
  }
  world_.run_for(10s);
  EXPECT_EQ(cluster_->get_metadata().get_format(), Format::k2);
  execute_request(fmt::format("remove_gateway {{ gateway: '{}' }}", kNewGateway));
  expect_gate_to_open();
}

TEST_F(FormatGateTest, OpenGateRefusesAndNamesOutdatedNodes) {
  start_with_volume();
  const OutdatedNode server(*cluster_, kNewServer);
  const OutdatedNode gateway(*cluster_, kNewGateway);
  world_.run_for(3s);
  EXPECT_THAT(server.registration_error, HasSubstr("format=4"));
  EXPECT_EQ(gateway.served_request_count, 0);
  EXPECT_FALSE(cluster_->get_metadata().get_servers().contains(kNewServer));
  EXPECT_FALSE(cluster_->get_metadata().get_gateways().contains(kNewGateway));
  EXPECT_THAT(list_named_nodes("node_outdated"), ElementsAre("storage-9", "gateway-9"));
}

TEST_F(FormatGateTest, NodesKnowTheFormatAfterARestartWithoutTheConfigService) {
  start_with_volume(kFormat2Zone);
  open_format_gate();
  world_.run_for(2s);
  stop_config_service();
  stop_servers();
  cluster_->stop_node(kFirstGateway, StopMode::kPowerLoss);
  start_servers();
  cluster_->start_node(kFirstGateway);
  world_.run_for(2s);
  ASSERT_TRUE(cluster_->get_node(get_chain()[0]).store);
  EXPECT_TRUE(cluster_->is_format_3_enabled());
}

TEST_F(FormatGateTest, RebuildRestoresTheFormatWhileANodeIsMissing) {
  start_with_volume(kFormat2Zone);
  world_.run_for(3s);
  const MetadataBatch backup = cluster_->get_metadata_cluster().make_snapshot();
  open_format_gate();
  world_.run_for(2s);
  cluster_->stop_node(kSecondGateway, StopMode::kCrash);
  cluster_->roll_back_metadata(backup);
  world_.run_for(5s);
  execute_request("rebuild {}");
  EXPECT_EQ(cluster_->get_metadata().get_format(), kMaxFormat);
}

}  // namespace
}  // namespace catena::sim
