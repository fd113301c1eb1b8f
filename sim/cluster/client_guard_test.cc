// Commands that need a volume without clients, while the leader does not hear a client's gateway.

#include "sim/checks/message_body.h"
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

  void submit_deletion() {
    get_guest().get_volume().expected_errors.insert(IoStatus::kDeleted);
    submit_admin_request(*cluster_, parse_admin_request("delete_volume { name: 'v1' }"),
                         [this](const auto& response) { is_deleted_ = response.has_value(); });
  }

  bool wait_for_deletion() {
    EXPECT_TRUE(world_.run_until([this] { return is_deleted_.has_value(); }, 60s));
    return is_deleted_.value_or(false);
  }

  void wait_for_reports() {
    wait_for_message(
        [](const Message& message) { return message.type == MessageType::kServerReports; });
  }

  void wait_for_seals() {
    wait_for_message([](const Message& message) {
      return message.type == MessageType::kServerCommands &&
             !parse_body<proto::ServerCommands>(message).seals().empty();
    });
  }

  std::vector<NodeId> chain_;
  std::optional<bool> is_deleted_;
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

TEST_F(ClientGuardTest, VolumeWithoutAReachableMemberNeedsForce) {
  std::ranges::for_each(chain_, [this](NodeId server) { cut_off_from_config_service(server); });
  world_.run_for(5s);
  submit_deletion();
  EXPECT_FALSE(wait_for_deletion());
}

TEST_F(ClientGuardTest, ClientThatStartsBeforeTheDeletionCommitsIsNotServed) {
  cluster_->get_metadata_cluster().get_options().commit_delay = 400ms;
  submit_deletion();
  world_.run_for(20ms);
  const std::uint64_t success_count = get_guest().get_success_count();
  get_guest().restart();
  get_guest().get_mix().write_share = 1;
  get_guest().queue_operations(1);
  EXPECT_TRUE(wait_for_deletion());
  workload_->wait_until_idle("a write to a deleted volume");
  EXPECT_EQ(get_guest().get_success_count(), success_count);
}

TEST_F(ClientGuardTest, ClientThatStartsBeforeTheSealsArriveKeepsItsVolume) {
  cut_off_from_config_service(kFirstGateway);
  submit_deletion();
  wait_for_reports();
  std::ranges::for_each(chain_, [this](NodeId server) { cut_off_from_config_service(server); });
  start_guest();
  complete_write(kFirstBlock);
  cluster_->get_network().heal();
  EXPECT_FALSE(wait_for_deletion());
  complete_write(kFirstBlock);
  EXPECT_EQ(get_guest().get_last_status(), IoStatus::kOk);
}

TEST_F(ClientGuardTest, NextLeaderOpensTheVolumeOfADeletionThatHasNotCommitted) {
  submit_deletion();
  wait_for_seals();
  wait_for_reports();
  stop_config_service();
  get_guest().restart();
  world_.run_for(5s);
  start_config_service();
  EXPECT_FALSE(wait_for_deletion());
  workload_->wait_until_idle("a guest's start");
  complete_write(kFirstBlock);
  EXPECT_EQ(get_guest().get_last_status(), IoStatus::kOk);
}

// The members cannot know whether the deletion has been committed.
TEST_F(ClientGuardTest, KnownIssueNewClientWaitsForAConfigOutageThatBeganDuringADeletion) {
  submit_deletion();
  wait_for_seals();
  wait_for_reports();
  stop_config_service();
  const std::uint64_t success_count = get_guest().get_success_count();
  get_guest().restart();
  get_guest().queue_operations(1);
  world_.run_for(1min);
  EXPECT_EQ(get_guest().get_success_count(), success_count);
  start_config_service();
  EXPECT_TRUE(
      world_.run_until([&] { return get_guest().get_success_count() > success_count; }, 1min));
}

TEST_F(ClientGuardTest, NextLeaderOpensAnIdleVolumeBeforeAnotherOutage) {
  const Node& leader = cluster_->get_node(cluster_->get_metadata_cluster().get_leader());
  leader.process->get_loop().defer([&] {  // Nothing repeats this attempt.
    leader.config->handle_admin_request(parse_admin_request("delete_volume { name: 'v1' }"),
                                        [](const auto&) {});
  });
  wait_for_seals();
  wait_for_reports();
  stop_config_service();
  world_.run_for(5s);
  start_config_service();
  world_.run_for(10s);
  stop_config_service();
  start_guest();
  complete_write(kFirstBlock);
  EXPECT_EQ(get_guest().get_last_status(), IoStatus::kOk);
}

class DeletionDuringDrainTest : public ScenarioTest, public testing::WithParamInterface<int> {};

TEST_P(DeletionDuringDrainTest, RangeOfUnusedVolumesIsDeleted) {
  const std::vector<NodeId> chain = start_with_volume();
  execute_admin_request(
      *cluster_, parse_admin_request("create_volume { name: 'a' size_bytes: 4096 count: 40 }"))
      .value();
  world_.run_for(5s);
  // The members can then decide a move while the leader closes the volume.
  cluster_->get_network().get_options().maximum_latency = 20ms;
  cluster_->get_metadata_cluster().get_options().commit_delay = 100ms;
  start_drain(chain.front());
  world_.run_for(GetParam() * 13ms);

  const auto response = execute_admin_request(
      *cluster_, parse_admin_request("delete_volume { name: 'a' count: 40 }"));
  ASSERT_TRUE(response) << response.error().message;
  EXPECT_EQ(response->deleted().deleted_count(), 40);
}

INSTANTIATE_TEST_SUITE_P(Delays, DeletionDuringDrainTest, testing::Range(0, 64));

class RevocationGuardTest : public ClientGuardTest {
 protected:
  RevocationGuardTest() {
    for (const char* text : {"add_credential { tenant: 'default' identity: 'host' }",
                             "create_snapshot { name: 'v1' snapshot: 's' }"}) {
      execute_admin_request(*cluster_, parse_admin_request(text)).value();
    }
    world_.run_for(5s);
    cut_off_from_config_service(kFirstGateway);
  }

  void open_snapshot() {
    const Node& node = cluster_->get_node(kFirstGateway);
    bool is_found = false;
    node.process->get_loop().defer([&] {
      node.gateway->find_volume("v1@s", {}, [&](const auto& spec) { is_found = spec.has_value(); });
    });
    ASSERT_TRUE(world_.run_until([&] { return is_found; }, 10s));
  }

  bool try_revocation() {
    const auto response = execute_admin_request(
        *cluster_, parse_admin_request("revoke_credential { identity: 'host' }"));
    return response || response.error().code != ErrorCode::kFailedPrecondition;
  }
};

TEST_F(RevocationGuardTest, SnapshotWithoutAReaderPreventsNoRevocation) {
  EXPECT_TRUE(try_revocation());
}

TEST_F(RevocationGuardTest, SnapshotLookupLongBeforeTheGatewaysLastReportPreventsNoRevocation) {
  open_snapshot();
  cluster_->get_network().heal();
  world_.run_for(90s);
  cut_off_from_config_service(kFirstGateway);
  EXPECT_TRUE(try_revocation());
}

TEST_F(RevocationGuardTest, SnapshotReaderOnASilentGatewayIsSeenAlsoAfterAChainChange) {
  open_snapshot();
  EXPECT_FALSE(try_revocation());

  start_drain(chain_.back());
  world_.run_for(60s);
  ASSERT_NE(get_chain(), chain_);
  EXPECT_FALSE(try_revocation());
}

}  // namespace
}  // namespace catena::sim
