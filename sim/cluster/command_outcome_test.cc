// Commands whose first attempt ends while the chain has yet to commit their change.

#include <gmock/gmock.h>

#include "sim/cluster/scenario_fixture.h"
#include "sim/cluster/snapshot_user.h"

namespace catena::sim {
namespace {

constexpr const char* kRevert = "revert_snapshot { name: 'v1' snapshot: 'old' force: true }";
constexpr const char* kCreation = "create_snapshot { name: 'v1' snapshot: 'new' }";
constexpr const char* kDeletion = "delete_snapshot { name: 'v1' snapshot: 'old' }";

// The parameter is whether the config leader changes after the first attempt.
class CommandOutcomeTest : public ScenarioTest, public testing::WithParamInterface<bool> {
 protected:
  CommandOutcomeTest() : chain_(start_with_volume({.server_count = 3, .rack_count = 3})) {
    get_guest().exit();
    world_.run_for(1s);
    EXPECT_TRUE(execute_request("create_snapshot { name: 'v1' snapshot: 'old' }"));
  }

  Result<admin::Response> execute_request(const std::string& text) {
    return execute_admin_request(*cluster_, parse_admin_request(text));
  }

  // Sends one attempt with a fixed key.
  Result<admin::Response> send_attempt(const std::string& text) {
    return execute_single_attempt(*cluster_, parse_admin_request("idempotency_key: 'a' " + text));
  }

  // The head still runs, so it appends the change.
  void interrupt_attempt(const std::string& text) {
    cluster_->get_network().isolate(chain_[1]);
    cluster_->get_network().isolate(chain_[2]);
    ASSERT_EQ(send_attempt(text).error().code, ErrorCode::kTimeout);
    if (GetParam()) {
      stop_config_service();
      start_config_service();
      world_.run_for(5s);
    }
  }

  void resume_chain() {
    cluster_->get_network().heal();
    wait_until_healthy(*cluster_);
  }

  std::vector<std::string> list_snapshots() {
    const admin::Response response = execute_request("list_snapshots { name: 'v1' }").value();
    std::vector<std::string> names;
    for (const admin::SnapshotInfo& snapshot : response.snapshot_list().snapshots()) {
      names.push_back(snapshot.name());
    }
    return names;
  }

  std::uint64_t count_reverts() { return cluster_->get_monitor().get_model(1).get_revert_count(); }

  std::vector<NodeId> chain_;
};

TEST_P(CommandOutcomeTest, RepetitionOnAStalledChainIsNoRefusal) {
  for (const char* text : {kRevert, kCreation, kDeletion}) {
    interrupt_attempt(text);
    EXPECT_TRUE(is_retryable(send_attempt(text))) << text;
    resume_chain();
    EXPECT_TRUE(send_attempt(text)) << text;
  }
  EXPECT_EQ(count_reverts(), 1);
  EXPECT_THAT(list_snapshots(), testing::ElementsAre("new"));
}

TEST_P(CommandOutcomeTest, RepeatedRevertKeepsALaterSnapshot) {
  interrupt_attempt(kRevert);
  resume_chain();
  ASSERT_TRUE(execute_request(kCreation));
  EXPECT_TRUE(send_attempt(kRevert));
  EXPECT_EQ(count_reverts(), 1);
  EXPECT_THAT(list_snapshots(), testing::ElementsAre("old", "new"));
}

TEST_P(CommandOutcomeTest, RepeatedCreationDoesNotRecreateADeletedSnapshot) {
  interrupt_attempt(kCreation);
  resume_chain();
  ASSERT_TRUE(execute_request("delete_snapshot { name: 'v1' snapshot: 'new' }"));
  EXPECT_EQ(send_attempt(kCreation).value().snapshot().name(), "new");
  EXPECT_THAT(list_snapshots(), testing::ElementsAre("old"));
}

TEST_P(CommandOutcomeTest, RepeatedDeletionKeepsALaterSnapshotOfThatName) {
  interrupt_attempt(kDeletion);
  resume_chain();
  ASSERT_TRUE(execute_request("create_snapshot { name: 'v1' snapshot: 'old' }"));
  EXPECT_TRUE(send_attempt(kDeletion));
  EXPECT_THAT(list_snapshots(), testing::ElementsAre("old"));
}

TEST_P(CommandOutcomeTest, RepetitionAppliesAChangeThatTheChainHasDiscarded) {
  interrupt_attempt(kRevert);
  cluster_->stop_node(chain_[0], StopMode::kPowerLoss);
  cluster_->get_network().heal();
  world_.run_for(5s);
  ASSERT_THAT(list_snapshots(), testing::ElementsAre("old"));
  EXPECT_TRUE(send_attempt(kRevert));
  EXPECT_EQ(count_reverts(), 1);
}

INSTANTIATE_TEST_SUITE_P(LeaderChanges, CommandOutcomeTest, testing::Bool());

// The volume's deletion ends the revert with an unknown outcome, and refuses the deletion of a
// later snapshot. The paused tail then commits the revert, which removes that snapshot.
TEST_F(ScenarioTest, RevertWithUnknownOutcomeMayRemoveASnapshotWhoseDeletionWasRefused) {
  const std::vector<NodeId> chain = start_with_volume();
  GuestVolume& volume = get_guest().get_volume();
  get_guest().exit();
  world_.run_for(1s);
  SnapshotUser snapshots(*cluster_, *workload_);
  snapshots.create_snapshots();
  snapshots.create_snapshots();
  const std::vector<std::uint64_t> ids = snapshots.list_snapshots(volume);
  world_.run_for(1s);
  cluster_->get_node(chain[2]).process->get_loop().pause(500ms);
  // The tail must not get its delete order first.
  cluster_->get_network().block_link(cluster_->get_metadata_cluster().get_leader(), chain[2]);
  snapshots.revert_volume(volume, ids[0], /*stops_guests=*/false);
  world_.run_for(20ms);
  snapshots.delete_snapshot(volume, ids[1]);
  world_.run_for(20ms);
  volume.expected_errors.insert(IoStatus::kDeleted);
  ASSERT_TRUE(execute_admin_request(
      *cluster_, parse_admin_request("delete_volume { name: 'v1' force: true }")));
  world_.run_for(5s);
  snapshots.wait_until_idle();
  EXPECT_EQ(cluster_->get_monitor().get_model(1).get_revert_count(), 1);
}

// The parameter is the number of crashed members.
class StalledListingTest : public ScenarioTest, public testing::WithParamInterface<std::size_t> {};

TEST_P(StalledListingTest, FailsWithinTwoSeconds) {
  const std::vector<NodeId> chain = start_with_volume({.server_count = 3, .rack_count = 3});
  for (const NodeId server : std::span(chain).first(GetParam())) {
    cluster_->stop_node(server, StopMode::kCrash);
  }
  world_.run_for(5s);
  const Duration start_time = world_.get_time();
  const auto response =
      execute_admin_request(*cluster_, parse_admin_request("list_snapshots { name: 'v1' }"));
  ASSERT_FALSE(response);
  EXPECT_THAT(response.error().message, testing::HasSubstr("volume explain v1"));
  EXPECT_LT(world_.get_time() - start_time, 2s);
}

INSTANTIATE_TEST_SUITE_P(Crashes, StalledListingTest, testing::Values(2, 3));

// A config replica queries the table and loses the leadership. Another leader replaces snapshot
// 'old' with 'new'. The report arrives when the first replica leads again and runs a command.
class DelayedReportTest : public CommandOutcomeTest {
 protected:
  void SetUp() override {
    // The blocked connection must stay open, to hold the report.
    cluster_->get_network().get_options().connection_timeout = 10min;
    first_leader_ = cluster_->get_metadata_cluster().get_leader();
    // Both queries are then the first of their terms.
    elect_leader([this](NodeId leader) { return leader == first_leader_; });
    cluster_->get_network().block_link(chain_[0], first_leader_);
    submit_admin_request(*cluster_, parse_admin_request("list_snapshots { name: 'v1' }"),
                         [](const auto&) {});
    wait_for_report();
    elect_leader([this](NodeId leader) { return leader != first_leader_; });
    ASSERT_TRUE(execute_request(kDeletion));
    ASSERT_TRUE(execute_request(kCreation));
    elect_leader([this](NodeId leader) { return leader == first_leader_; });
  }

  void elect_leader(const std::function<bool(NodeId)>& is_expected) {
    MetadataCluster& metadata = cluster_->get_metadata_cluster();
    do {
      metadata.depose_leader();
      EXPECT_TRUE(world_.run_until([&] { return metadata.get_leader() != NodeId::kNone; }, 10s));
    } while (!is_expected(metadata.get_leader()));
    world_.run_for(3s);
  }

  void wait_for_report() {
    wait_for_message([this](const Message& message) {
      return message.type == MessageType::kSnapshotReport && message.receiver == first_leader_;
    });
  }

  Result<admin::Response> execute_with_delayed_report(const std::string& text) {
    std::optional<Result<admin::Response>> response;
    submit_admin_request(*cluster_, parse_admin_request(text),
                         [&](const auto& result) { response = result; });
    wait_for_report();
    cluster_->get_network().heal();
    EXPECT_TRUE(world_.run_until([&] { return response.has_value(); }, 60s));
    return response.value();
  }

  NodeId first_leader_ = NodeId::kNone;
};

TEST_F(DelayedReportTest, DeletionThatSucceedsHasDeletedTheSnapshot) {
  const std::uint64_t id = cluster_->get_monitor().get_model(1).get_snapshots().rbegin()->first;
  EXPECT_TRUE(execute_with_delayed_report(
      fmt::format("delete_snapshot {{ name: 'v1' snapshot: 'new' snapshot_id: {} }}", id)));
  EXPECT_THAT(list_snapshots(), testing::IsEmpty());
}

TEST_F(DelayedReportTest, DeletedSnapshotIsNotCloned) {
  const auto response =
      execute_with_delayed_report("clone_volume { name: 'v1' snapshot: 'old' new_name: 'v2' }");
  ASSERT_FALSE(response);
  EXPECT_EQ(response.error().code, ErrorCode::kNotFound);
}

}  // namespace
}  // namespace catena::sim
