// Commands whose first attempt ends while the chain has yet to commit their change.

#include <gmock/gmock.h>

#include "sim/cluster/scenario_fixture.h"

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

}  // namespace
}  // namespace catena::sim
