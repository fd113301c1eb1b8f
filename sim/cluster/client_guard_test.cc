// Commands that need a volume without clients, while the leader does not hear a client's gateway.

#include "sim/cluster/scenario_fixture.h"

namespace catena::sim {
namespace {

class ClientGuardTest : public ScenarioTest {
 protected:
  ClientGuardTest() : chain_(start_with_volume()) {
    get_guest().exit();
    world_.run_for(10s);
  }

  void cut_off_from_config_service(NodeId node) {
    for (const NodeId replica : cluster_->list_nodes(Role::kConfig)) {
      cluster_->get_network().partition(node, replica);
    }
  }

  void start_guest() {
    get_guest().restart();
    workload_->wait_until_idle("a guest's start");
  }

  void expect_refusals() {
    for (const char* text :
         {"delete_volume { name: 'v1' }", "rename_volume { name: 'v1' new_name: 'other' }"}) {
      const auto response = execute_admin_request(*cluster_, parse_admin_request(text));
      ASSERT_FALSE(response) << text;
      EXPECT_EQ(response.error().code, ErrorCode::kFailedPrecondition) << text;
    }
  }

  std::vector<NodeId> chain_;
};

TEST_F(ClientGuardTest, OtherMembersReportTheOwnerOfAnUnheardHead) {
  cut_off_from_config_service(kFirstGateway);
  cut_off_from_config_service(chain_.front());
  world_.run_for(5s);
  start_guest();
  complete_write(kFirstBlock);
  expect_refusals();
}

TEST_F(ClientGuardTest, GatewaysReportBeforeItsSecondReaderProvesNothing) {
  start_guest();
  get_guest().exit();
  world_.run_for(5s);
  cut_off_from_config_service(kFirstGateway);
  start_guest();
  expect_refusals();
}

TEST_F(ClientGuardTest, GatewaysReportBeforeTheCommandProvesNothingWithoutAMember) {
  std::ranges::for_each(chain_, [this](NodeId server) { cut_off_from_config_service(server); });
  world_.run_for(5s);
  cut_off_from_config_service(kFirstGateway);
  start_guest();
  complete_write(kFirstBlock);
  expect_refusals();
}

TEST_F(ClientGuardTest, UnheardHeadAndGatewayDoNotPreventTheDeletionOfAnUnusedVolume) {
  cut_off_from_config_service(kFirstGateway);
  cut_off_from_config_service(chain_.front());
  world_.run_for(5s);
  EXPECT_TRUE(
      execute_admin_request(*cluster_, parse_admin_request("delete_volume { name: 'v1' }")));
}

// Asserts that a known issue still occurs. See journal/bugs/guard-on-last-report.md.
TEST_F(ClientGuardTest, KnownIssueClientThatStartsBeforeTheDeletionCommitsIsNotSeen) {
  get_guest().get_volume().expected_errors.insert(IoStatus::kDeleted);
  cluster_->get_metadata_cluster().get_options().commit_delay = 400ms;
  std::optional<bool> is_deleted;
  submit_admin_request(*cluster_, parse_admin_request("delete_volume { name: 'v1' }"),
                       [&](const auto& response) { is_deleted = response.has_value(); });
  world_.run_for(20ms);
  start_guest();
  complete_write(kFirstBlock);
  EXPECT_EQ(get_guest().get_last_status(), IoStatus::kOk);
  ASSERT_TRUE(world_.run_until([&] { return is_deleted.has_value(); }, 10s));
  EXPECT_EQ(is_deleted, true);
}

}  // namespace
}  // namespace catena::sim
