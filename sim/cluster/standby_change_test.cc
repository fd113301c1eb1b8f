// Config outages during a chain change that the leader runs, while every member is alive.

#include <algorithm>

#include "sim/checks/message_body.h"
#include "sim/cluster/scenario_fixture.h"

namespace catena::sim {
namespace {

class StandbyChangeTest : public ScenarioTest {
 protected:
  void drain_unheard_member(NodeId member) {
    for (const NodeId replica : cluster_->list_nodes(Role::kConfig)) {
      cluster_->get_network().partition(replica, member);
    }
    world_.run_for(3s);
    start_drain(member);
  }

  void wait_for_seal() {
    wait_for_message([](const Message& message) {
      return message.type == MessageType::kServerCommands &&
             !parse_body<proto::ServerCommands>(message).seals().empty();
    });
  }

  void check_progress_and_healing() {
    get_guest().queue_operations(20);
    workload_->wait_until_idle("I7", 10s);
    cluster_->get_network().heal();
    start_config_service();
    check_healing();
  }
};

// The parameters are the index of the member that leaves, and the number of 100 us intervals from
// the first seal to the outage.
class SealedChainOutageTest : public StandbyChangeTest,
                              public ::testing::WithParamInterface<std::tuple<int, int>> {
 protected:
  NodeId start_with_leaving_member() { return start_with_volume().at(std::get<0>(GetParam())); }

  void stop_config_service_after_seal() {
    wait_for_seal();
    world_.run_for(std::get<1>(GetParam()) * 100us);
    stop_config_service();
    cluster_->get_network().heal();
  }
};

TEST_P(SealedChainOutageTest, ChainServesWhenTheSuspectedMemberAnswersAgain) {
  const NodeId member = start_with_leaving_member();
  get_guest().queue_operations(200);
  world_.run_for(2ms);
  cluster_->get_network().isolate(member);
  stop_config_service_after_seal();
  check_progress_and_healing();
}

TEST_P(SealedChainOutageTest, DrainEndsAlthoughTheLeaderDidNotHearTheMember) {
  drain_unheard_member(start_with_leaving_member());
  get_guest().queue_operations(2000);
  stop_config_service_after_seal();
  check_progress_and_healing();
}

INSTANTIATE_TEST_SUITE_P(EachStep, SealedChainOutageTest,
                         ::testing::Combine(::testing::Range(0, 3), ::testing::Range(0, 30)));

TEST_F(StandbyChangeTest, ChainServesAfterABriefFaultWhileTheLeaderCannotCommit) {
  const NodeId member = start_with_volume()[1];
  MetadataOptions& options = cluster_->get_metadata_cluster().get_options();
  const Duration usual_latency = std::exchange(options.maximum_commit_latency, 1h);
  cluster_->get_network().isolate(member);
  get_guest().write(kFirstBlock);
  world_.run_for(2s);
  cluster_->get_network().heal();
  workload_->wait_until_idle("I7", 5s);
  options.maximum_commit_latency = usual_latency;
  stop_config_service();
  check_progress_and_healing();
}

TEST_F(StandbyChangeTest, ChainServesIfOnlyTheJoiningServerMissesTheActivation) {
  const std::vector<NodeId> chain = start_with_volume();
  drain_unheard_member(chain[2]);
  ASSERT_TRUE(world_.run_until([&] { return get_chain() != chain; }, 60s));
  for (const NodeId server : get_chain()) {
    for (const NodeId replica : cluster_->list_nodes(Role::kConfig)) {
      if (std::ranges::count(chain, server) == 0) {
        cluster_->get_network().partition(replica, server);
      }
    }
  }
  world_.run_for(100ms);
  stop_config_service();
  world_.run_for(10s);
  cluster_->get_network().heal();
  check_progress_and_healing();
}

// The parameter is the number of 100 us intervals from the first seal to the outage.
class TwoCopiesOutageTest : public StandbyChangeTest, public ::testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(EachStep, TwoCopiesOutageTest, ::testing::Range(0, 30, 3));

TEST_P(TwoCopiesOutageTest, ChangeWithAPartialMemberAndAJoiningServerEnds) {
  start_cluster({.server_count = 5, .rack_count = 5, .server_bandwidth = kSlowBandwidth});
  fill_volume(4 * kVolumeBlocks);
  const std::vector<NodeId> chain = get_chain();
  start_drain(chain[1]);
  wait_for_copy(1);
  drain_unheard_member(chain[2]);
  wait_for_seal();
  world_.run_for(GetParam() * 100us);
  stop_config_service();
  cluster_->get_network().heal();
  check_progress_and_healing();
}

// An open bug: the old members cannot know whether the leader has committed the new chain.
TEST_F(StandbyChangeTest, ExpectedFailureChainWaitsIfTheJoiningServerFailsToo) {
  const std::vector<NodeId> chain = start_with_volume();
  drain_unheard_member(chain[2]);
  wait_for_seal();
  world_.run_for(200us);
  stop_config_service();
  cluster_->get_network().heal();
  for (const NodeId server : cluster_->list_nodes(Role::kStorage)) {
    if (std::ranges::count(chain, server) == 0) {
      cluster_->stop_node(server, StopMode::kPowerLoss);
    }
  }
  expect_read_to_wait(1min);
  start_servers();
  start_config_service();
  check_healing();
}

}  // namespace
}  // namespace catena::sim
