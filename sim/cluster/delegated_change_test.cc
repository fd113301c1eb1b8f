// Faults during a chain change that the head runs.

#include <algorithm>

#include "base/probe.h"
#include "sim/checks/message_body.h"
#include "sim/cluster/scenario_fixture.h"
#include "wire/chain.pb.h"

namespace catena::sim {
namespace {

// The parameter is the number of messages of chain changes that precede the outage.
class DrainOutageTest : public ScenarioTest, public ::testing::WithParamInterface<int> {};

TEST_P(DrainOutageTest, VolumeServesWithoutConfigService) {
  start_drain(start_with_volume().at(GetParam() % 3));
  get_guest().queue_operations(200);
  int remaining_count = GetParam();
  wait_for_message([&](const Message& message) {
    return (message.type == MessageType::kServerCommands ||
            message.type == MessageType::kChangeRequest) &&
           --remaining_count == 0;
  });
  world_.run_for(200us);
  stop_config_service();
  for (int round = 0; round < 3; ++round) {
    get_guest().queue_operations(20);
    workload_->wait_until_idle("I7", 2s);
    world_.run_for(1s);
  }
  start_config_service();
  check_healing();
}

INSTANTIATE_TEST_SUITE_P(EachMessage, DrainOutageTest, ::testing::Range(1, 35));

// The parameter is the index in the chain of the member whose packets only the leader receives.
class OneWayFaultTest : public ScenarioTest, public ::testing::WithParamInterface<int> {
 protected:
  void block_output(NodeId sender) {
    for (const Role role : {Role::kStorage, Role::kGateway}) {
      for (const NodeId receiver : cluster_->list_nodes(role)) {
        cluster_->get_network().block_link(sender, receiver);
      }
    }
  }
};

TEST_P(OneWayFaultTest, DelegatedChangeYieldsToTheRepairOfAFailedLink) {
  const std::vector<NodeId> chain = start_with_volume();
  start_drain(chain[(GetParam() + 1) % 3]);
  wait_for_message([](const Message& message) {
    return message.type == MessageType::kServerCommands &&
           parse_body<proto::ServerCommands>(message).delegated_changes_size() != 0;
  });
  block_output(chain[GetParam()]);
  get_guest().read(kFirstBlock);
  workload_->wait_until_idle("a read beside a failed link", 5s);
}

TEST_P(OneWayFaultTest, ReadsEvictNoHealthyMember) {
  std::vector<NodeId> chain = start_with_volume();
  block_output(chain[GetParam()]);
  get_guest().read(kFirstBlock);
  workload_->wait_until_idle("a read beside a failed link", 5s);
  chain.erase(chain.begin() + GetParam());
  EXPECT_EQ(get_chain(), chain);
}

TEST_P(OneWayFaultTest, EndOfAFailedLinkThatTheGatewayCannotReachEitherIsEvicted) {
  std::vector<NodeId> chain = start_with_volume();
  const NodeId faulty_member = chain[GetParam()];
  cluster_->get_network().partition(faulty_member, chain[GetParam() == 2 ? 1 : GetParam() + 1]);
  cluster_->get_network().partition(faulty_member, kFirstGateway);
  complete_write(kFirstBlock);
  std::erase(chain, faulty_member);
  EXPECT_EQ(get_chain(), chain);
}

INSTANTIATE_TEST_SUITE_P(EachMember, OneWayFaultTest, ::testing::Range(0, 3));

TEST_F(ScenarioTest, LeaderDoesNotRepeatTheActivationsOfADelegatedChange) {
  const NodeId drained_server = start_with_volume()[1];
  int activation_count = 0;
  cluster_->set_message_observer([&](const Message& message) {
    if (message.type == MessageType::kServerCommands) {
      activation_count += parse_body<proto::ServerCommands>(message).activations_size();
    }
  });
  start_drain(drained_server);
  world_.run_for(30s);
  cluster_->set_message_observer(nullptr);
  EXPECT_EQ(std::ranges::count(get_chain(), drained_server), 0);
  EXPECT_EQ(activation_count, 0);
}

TEST_F(ScenarioTest, MembersForgetTheReplicasThatEarlierMovesDeleted) {
  start_with_volume({.server_count = 12, .rack_count = 12});
  int most_retained_count = 0;
  cluster_->set_message_observer([&](const Message& message) {
    if (message.type == MessageType::kChangeRequest) {
      const auto request = parse_body<proto::ChangeRequest>(message);
      most_retained_count = std::max(most_retained_count, request.activation().retained_size());
    }
  });
  for (int round = 0; round < 8; ++round) {
    start_drain(get_chain().front());
    world_.run_for(30s);
  }
  cluster_->set_message_observer(nullptr);
  EXPECT_EQ(most_retained_count, 1);
  check_healing();
}

TEST_F(ScenarioTest, OldMembersResumeWithoutConfigServiceWhenTheJoiningServerFails) {
  const std::vector<NodeId> chain = start_with_volume();
  start_drain(chain[1]);
  NodeId joining_server = NodeId::kNone;
  wait_for_message([&](const Message& message) {
    joining_server = message.receiver;
    return message.type == MessageType::kChangeRequest &&
           parse_body<proto::ChangeRequest>(message).has_prepare() &&
           std::ranges::count(chain, message.receiver) == 0;
  });
  stop_config_service();
  cluster_->stop_node(joining_server, StopMode::kPowerLoss);
  get_guest().queue_operations(20);
  workload_->wait_until_idle("I7", 4s);
  start_config_service();
  start_servers();
  check_healing();
}

// The restarts give the server a penalty above that of one eviction.
TEST_F(ScenarioTest, FirstFailedJoinDoesNotEvictAServerThatHasRestarted) {
  const std::vector<NodeId> chain = start_with_volume();
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    world_.run_for(1s);
    cluster_->stop_node(chain[2], StopMode::kCrash);
    complete_write(kFirstBlock);
    cluster_->start_node(chain[2]);
  }
  const std::uint64_t eviction_count = get_probe_counts()["config.server_evicted"];
  const std::uint64_t failure_count = get_probe_counts()["config.prepare_failed"];
  cluster_->get_network().partition(chain[0], chain[2]);
  ASSERT_TRUE(world_.run_until(
      [&] { return get_probe_counts()["config.prepare_failed"] > failure_count; }, 60s));
  cluster_->get_network().heal();
  check_healing();
  EXPECT_EQ(get_probe_counts()["config.server_evicted"], eviction_count);
}

// The server has left the chain before its links fail, so only its joins reveal that.
TEST_F(ScenarioTest, ServerWithoutAPenaltyIsReplacedIfEveryJoinFails) {
  const NodeId server = start_with_volume({.replace_delay = 30s}).back();
  cluster_->stop_node(server, StopMode::kCrash);
  complete_write(kFirstBlock);
  for (const NodeId peer : cluster_->list_nodes(Role::kStorage)) {
    cluster_->get_network().partition(server, peer);
  }
  cluster_->start_node(server);
  EXPECT_TRUE(world_.run_until(
      [&] {
        const std::vector<NodeId> chain = get_chain();
        return chain.size() == 3 && std::ranges::count(chain, server) == 0;
      },
      3min));
  cluster_->get_network().heal();
  check_healing();
}

TEST_F(ScenarioTest, MemberThatLeftWithoutTheLeadersKnowledgeIsNoWitness) {
  const NodeId drained_server = start_with_volume({.server_count = 7, .rack_count = 7})[1];
  start_drain(drained_server);
  proto::ChainDecision decision;
  wait_for_message([&](const Message& message) {
    if (message.type == MessageType::kChangeRequest && message.receiver == drained_server) {
      decision = parse_body<proto::ChangeRequest>(message).decision();
    }
    return decision.members_size() == 3;
  });
  stop_config_service();
  complete_write(kFirstBlock);
  ASSERT_EQ(std::ranges::count(get_chain(), drained_server), 1);
  for (const proto::Member& member : decision.members()) {
    cluster_->stop_node(NodeId{member.server()}, StopMode::kPowerLoss);
  }
  start_config_service();
  expect_read_to_wait(1min);
  EXPECT_EQ(std::ranges::count(get_chain(), drained_server), 0);
  start_servers();
  check_healing();
}

}  // namespace
}  // namespace catena::sim
