// Exclusions: the survivors of a fault change their chains without the leader.

#include <gmock/gmock.h>

#include <algorithm>

#include "sim/checks/message_body.h"
#include "sim/cluster/scenario_fixture.h"
#include "wire/chain.pb.h"

namespace catena::sim {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;
using ::testing::WithParamInterface;

constexpr unsigned kHead = 0b001;
constexpr unsigned kHeadAndTail = 0b101;

class ExclusionTest : public ScenarioTest {
 protected:
  void start_chain(Format format = kMaxFormat) {
    chain_ = start_with_volume({.server_count = 5,
                                .rack_count = 5,
                                .min_excluded_replica_count = 1,
                                .initial_format = format});
    world_.run_for(3s);  // Until the stamps are committed.
  }

  // `members` has one bit for each index in the chain.
  void cut_off(unsigned members) {
    for (std::size_t index = 0; index < chain_.size(); ++index) {
      const bool is_cut_off = ((members >> index) & 1U) != 0;
      (is_cut_off ? excluded_ : survivors_).push_back(chain_[index]);
      if (is_cut_off) {
        cluster_->get_network().isolate(chain_[index]);
      }
    }
  }

  void wait_for_notice() {
    wait_for_message(
        [](const Message& message) { return message.type == MessageType::kExclusionNotice; });
  }

  // Leaves the successor unknown to the config service, which is down afterwards.
  void write_in_successor() {
    wait_for_notice();
    world_.run_for(5ms);
    stop_config_service();
    get_guest().write(kFirstBlock);
    workload_->wait_until_idle("a write without the config service", 2s);
  }

  void stop_nodes(const std::vector<NodeId>& nodes) {
    for (const NodeId node : nodes) {
      cluster_->stop_node(node, StopMode::kPowerLoss);
    }
  }

  void replace_survivors_with_excluded_members() {
    stop_nodes(survivors_);
    cluster_->get_network().heal();
    start_config_service();
  }

  Status execute_request(const std::string& text) {
    const auto result = execute_admin_request(*cluster_, parse_admin_request(text));
    return result ? Status() : std::unexpected(result.error());
  }

  std::string explain_volume() {
    const admin::Request request = parse_admin_request("explain_volume { name: 'v1' }");
    return execute_admin_request(*cluster_, request)->explanation().reason();
  }

  // Requires a lone survivor.
  NodeId find_temporary_member() {
    const auto& participants = cluster_->get_metadata().get_exclusion().participants();
    return NodeId{std::ranges::find(participants, std::to_underlying(survivors_.front()),
                                    &proto::ExclusionRecord::Participant::server)
                      ->temporary_server()};
  }

  const proto::Volume& get_record() { return cluster_->get_metadata().find_volume(1)->volume(); }
  bool has_exclusion() { return cluster_->get_metadata().get_exclusion().epoch() != 0; }

  void expect_healing_without_loss() {
    cluster_->get_network().heal();
    start_servers();
    check_healing();
    EXPECT_FALSE(get_record().has_data_loss());
    EXPECT_TRUE(world_.run_until([&] { return !has_exclusion(); }, 2s));
  }

  std::vector<NodeId> chain_;
  std::vector<NodeId> excluded_;
  std::vector<NodeId> survivors_;
};

// The parameter is the argument of cut_off.
class SurvivorTest : public ExclusionTest, public WithParamInterface<unsigned> {};

TEST_P(SurvivorTest, ChainResumesWithoutACommandForTheVolume) {
  start_chain();
  cut_off(GetParam());
  get_guest().queue_operations(20);
  int command_count = 0;
  cluster_->set_message_observer([&](const Message& message) {
    if (message.type == MessageType::kServerCommands) {
      const auto commands = parse_body<proto::ServerCommands>(message);
      command_count += commands.seals_size() + commands.prepares_size();
    }
  });
  workload_->wait_until_idle("I/O in the cut", 2s);
  world_.run_for(2s);
  cluster_->set_message_observer(nullptr);
  EXPECT_EQ(command_count, 0);
  EXPECT_FALSE(has_exclusion());
  ASSERT_EQ(get_chain().size(), 2);
  EXPECT_EQ(get_chain().front(), survivors_.front());
  EXPECT_EQ(get_record().members(1).is_temporary(), survivors_.size() == 1);
  expect_healing_without_loss();
}

TEST_P(SurvivorTest, NewLeaderAdoptsTheSuccessor) {
  start_chain();
  cut_off(GetParam());
  write_in_successor();
  const Epoch epoch = cluster_->get_metadata().get_exclusion().epoch();
  start_config_service();
  ASSERT_TRUE(world_.run_until([&] { return !has_exclusion(); }, 30s));
  EXPECT_EQ(get_record().epoch(), epoch);
  expect_healing_without_loss();
}

TEST_P(SurvivorTest, ExcludedMembersAreNoWitnessesWhileTheSuccessorIsOpen) {
  start_chain();
  cut_off(GetParam());
  write_in_successor();
  for (const auto& participant : cluster_->get_metadata().get_exclusion().participants()) {
    if (survivors_ == std::vector{NodeId{participant.server()}}) {
      stop_nodes({NodeId{participant.temporary_server()}});
    }
  }
  replace_survivors_with_excluded_members();
  const Epoch epoch = get_record().epoch();
  expect_read_to_wait(20s);
  EXPECT_TRUE(explain_volume().contains("may have continued")) << explain_volume();
  EXPECT_EQ(get_record().epoch(), epoch);
  expect_healing_without_loss();
}

TEST_P(SurvivorTest, IdleVolumeKeepsItsMembers) {
  start_chain();
  cut_off(GetParam());
  wait_for_notice();
  ASSERT_TRUE(world_.run_until([&] { return !has_exclusion(); }, 2s));
  EXPECT_EQ(get_chain(), chain_);
  stop_nodes(survivors_);
  cluster_->get_network().heal();
  complete_write(kFirstBlock);
  expect_healing_without_loss();
}

TEST_P(SurvivorTest, RestartedSurvivorsProveThatNoSuccessorHasServed) {
  start_chain();
  cut_off(GetParam());
  wait_for_notice();
  stop_servers();
  cluster_->get_network().heal();
  start_servers();
  complete_write(kFirstBlock);
  expect_healing_without_loss();
}

INSTANTIATE_TEST_SUITE_P(EachCut, SurvivorTest, ::testing::Range(1U, 7U));

enum class StepFault : std::uint8_t { kSender, kReceiver, kAllServers, kElection, kHeal, kCount };

// The argument of cut_off, the number of steps and replies that precede the fault, and the fault.
class ExclusionStepTest : public ExclusionTest,
                          public WithParamInterface<std::tuple<unsigned, int, int>> {};

TEST_P(ExclusionStepTest, FaultLosesNoWrite) {
  auto [members, remaining_count, fault] = GetParam();
  start_chain();
  cut_off(members);
  get_guest().queue_operations(20);
  Message last_message;
  wait_for_message([&](const Message& message) {
    last_message = message;
    return (message.type == MessageType::kChangeRequest ||
            message.type == MessageType::kChangeReply) &&
           --remaining_count == 0;
  });
  ASSERT_TRUE(has_exclusion());
  switch (static_cast<StepFault>(fault)) {
    case StepFault::kSender:
      stop_nodes({last_message.sender});
      break;
    case StepFault::kReceiver:
      stop_nodes({last_message.receiver});
      break;
    case StepFault::kAllServers:
      stop_servers();
      break;
    case StepFault::kElection:
      cluster_->get_metadata_cluster().depose_leader();
      break;
    default:
      break;
  }
  cluster_->get_network().heal();
  world_.run_for(10s);
  expect_healing_without_loss();
}

INSTANTIATE_TEST_SUITE_P(
    EachStep, ExclusionStepTest,
    ::testing::Combine(::testing::Values(kHead, kHeadAndTail), ::testing::Range(1, 9),
                       ::testing::Range(0, static_cast<int>(StepFault::kCount))));

TEST_F(ExclusionTest, ClosureRefusesTheRequestOfAnUnfinishedChange) {
  start_chain();
  cut_off(kHeadAndTail);
  wait_for_notice();
  cluster_->get_network().partition(survivors_.front(), find_temporary_member());
  get_guest().write(kFirstBlock);
  wait_for_message(
      [](const Message& message) { return message.type == MessageType::kChangeRequest; });
  wait_for_message(
      [](const Message& message) { return message.type == MessageType::kExclusionRefusal; });
  expect_healing_without_loss();
}

TEST_F(ExclusionTest, GivingUpAnOpenSuccessorNeedsAcceptLoss) {
  start_chain();
  cut_off(kHead);
  write_in_successor();
  replace_survivors_with_excluded_members();
  expect_read_to_wait(10s);
  const std::string fields = fmt::format("name: 'v1' server: '{}'", excluded_.front());
  const Status status = execute_request(fmt::format("confirm_witness {{ {} }}", fields));
  ASSERT_FALSE(status);
  EXPECT_TRUE(status.error().message.contains("--accept-loss")) << status.error().message;

  cluster_->stop_node(kFirstGateway, StopMode::kPowerLoss);
  cluster_->get_monitor().discard_history(1);
  EXPECT_TRUE(execute_request(fmt::format("confirm_witness {{ {} accept_loss: true }}", fields)));
  EXPECT_TRUE(get_record().has_data_loss());
  EXPECT_TRUE(world_.run_until([&] { return !has_exclusion(); }, 2s));
}

TEST_F(ExclusionTest, SalvageReportsThatAnOpenSuccessorMayHoldLaterWrites) {
  start_chain();
  cut_off(kHead);
  write_in_successor();
  replace_survivors_with_excluded_members();
  expect_read_to_wait(10s);
  const auto response =
      execute_admin_request(*cluster_, parse_admin_request("salvage_volume { name: 'v1' }"));
  ASSERT_TRUE(response) << response.error().message;
  EXPECT_TRUE(response->salvage().lacks_last_writes());
  expect_healing_without_loss();
}

// The survivors and the gateway serve in the successor, and only the excluded head is heard.
class UnheardSuccessorTest : public ExclusionTest {
 protected:
  UnheardSuccessorTest() {
    start_chain();
    get_guest().exit();
    world_.run_for(2s);
    cut_off(kHead);
    wait_for_notice();
    world_.run_for(5ms);
    cluster_->get_network().heal();
    for (const NodeId node : {survivors_[0], survivors_[1], kFirstGateway}) {
      cluster_->get_network().partition(node, excluded_.front());
      for (const NodeId replica : cluster_->list_nodes(Role::kConfig)) {
        cluster_->get_network().partition(node, replica);
      }
    }
    get_guest().restart();
    workload_->wait_until_idle("a guest's start");
    complete_write(kFirstBlock);
    world_.run_for(5s);
  }
};

TEST_F(UnheardSuccessorTest, ExcludedMemberDoesNotShowThatTheVolumeHasNoClient) {
  EXPECT_FALSE(execute_request("delete_volume { name: 'v1' }"));
}

TEST_F(UnheardSuccessorTest, ExcludedMemberDoesNotReleaseTheName) {
  get_guest().get_volume().expected_errors.insert(IoStatus::kDeleted);
  ASSERT_TRUE(execute_request("delete_volume { name: 'v1' force: true }"));
  EXPECT_FALSE(execute_request("create_volume { name: 'v1' size_bytes: 4096 }"));
  cluster_->get_network().heal();
  world_.run_for(5s);
  EXPECT_TRUE(execute_request("create_volume { name: 'v1' size_bytes: 4096 }"));
}

TEST_F(ExclusionTest, LostTemporaryMemberDoesNotStallTheReturnedChain) {
  start_chain();
  cut_off(kHeadAndTail);
  wait_for_notice();
  world_.run_for(5ms);
  stop_config_service();
  stop_nodes({find_temporary_member()});
  get_guest().write(kFirstBlock);
  world_.run_for(1s);
  cluster_->get_network().heal();
  workload_->wait_until_idle("a write without the config service", 10s);
  start_config_service();
  expect_healing_without_loss();
}

// In a config outage, the temporary member fails after the lone survivor has sealed itself.
class ReversionTest : public ExclusionTest {
 protected:
  ReversionTest() {
    start_chain();
    cut_off(kHeadAndTail);
    wait_for_notice();
    world_.run_for(5ms);
    stop_config_service();
    get_guest().write(kFirstBlock);
    wait_for_step(proto::ChangeRequest::PREPARE);
  }

  void wait_for_step(proto::ChangeRequest::Step step) {
    wait_for_message([step](const Message& message) {
      return message.type == MessageType::kChangeRequest &&
             parse_body<proto::ChangeRequest>(message).step() == step;
    });
  }

  void expect_stall_until_a_leader_runs() {
    world_.run_for(30s);
    EXPECT_FALSE(get_guest().is_idle());
    start_config_service();
    expect_healing_without_loss();
  }
};

TEST_F(ReversionTest, OldMembersContinueOnceAllHaveReturned) {
  stop_nodes({find_temporary_member()});
  world_.run_for(20s);
  cluster_->get_network().heal();
  get_guest().queue_operations(20);
  workload_->wait_until_idle("I/O without the config service", 30s);
  start_config_service();
  expect_healing_without_loss();
}

TEST_F(ReversionTest, LaterLeaderLearnsOfItWithoutTheSurvivor) {
  stop_nodes({find_temporary_member()});
  cluster_->get_network().heal();
  workload_->wait_until_idle("a write without the config service", 30s);
  stop_nodes(survivors_);
  start_config_service();
  complete_write(kFirstBlock);
  expect_healing_without_loss();
}

TEST_F(ReversionTest, SlowTemporaryMemberStillJoinsWhileAnOldMemberIsMissing) {
  const NodeId temporary_member = find_temporary_member();
  cluster_->get_network().heal();
  cluster_->get_network().isolate(temporary_member);
  cluster_->get_network().isolate(excluded_.front());
  world_.run_for(20s);
  cluster_->get_network().heal();
  cluster_->get_network().isolate(excluded_.front());
  workload_->wait_until_idle("a write without the config service", 30s);
  start_config_service();
  expect_healing_without_loss();
}

TEST_F(ReversionTest, RestartedOldMemberLeavesTheChangeToTheLeader) {
  stop_nodes({find_temporary_member(), excluded_.front()});
  cluster_->get_network().heal();
  cluster_->start_node(excluded_.front());
  expect_stall_until_a_leader_runs();
}

TEST_F(ReversionTest, SuccessorThatMayBeRecordedIsNotGivenUp) {
  wait_for_step(proto::ChangeRequest::RECORD);
  stop_nodes({find_temporary_member()});
  cluster_->get_network().heal();
  expect_stall_until_a_leader_runs();
}

// Probes are 2 s apart, and the third starts the reversion. The parameter selects when the config
// service starts, so that its first seals arrive before, during or after that.
class ReversionRaceTest : public ReversionTest, public WithParamInterface<int> {};

TEST_P(ReversionRaceTest, ReturningLeaderLosesNoWrite) {
  const NodeId temporary_member = find_temporary_member();
  cluster_->get_network().isolate(temporary_member);
  wait_for_step(proto::ChangeRequest::PROBE);
  cluster_->get_network().get_options().maximum_latency = 100ms;
  get_guest().queue_operations(20);
  for (int step = 0; step < 120; ++step) {
    if (step == 36 + GetParam()) {
      start_config_service();
    }
    if (step == 90) {
      cluster_->get_network().heal();
      cluster_->get_network().partition(temporary_member, survivors_.front());
    }
    world_.run_for(25ms);
  }
  workload_->wait_until_idle("I/O during a reversion", 60s);
  cluster_->get_network().get_options().maximum_latency = 1ms;
  expect_healing_without_loss();
}

INSTANTIATE_TEST_SUITE_P(Delays, ReversionRaceTest, testing::Range(0, 64));

TEST_F(ExclusionTest, RemovalAndSalvageRespectAnUnrecordedTemporaryMember) {
  start_chain();
  cut_off(kHeadAndTail);
  write_in_successor();
  const NodeId temporary_member = find_temporary_member();
  stop_nodes({temporary_member});
  replace_survivors_with_excluded_members();
  cluster_->erase_disk(survivors_.front());
  cluster_->start_node(survivors_.front());
  world_.run_for(10s);
  for (const std::string& text :
       {fmt::format("remove_server {{ server: '{}' }}", temporary_member),
        fmt::format("remove_server {{ server: '{}' force: true }}", temporary_member),
        std::string("salvage_volume { name: 'v1' accept_loss: true force: true }")}) {
    const Status status = execute_request(text);
    ASSERT_FALSE(status) << text;
    EXPECT_THAT(status.error().message, HasSubstr(format_node_id(temporary_member)));
  }
  expect_healing_without_loss();
}

TEST_F(ExclusionTest, RemovalOfAnUnrecordedTemporaryMemberResumesTheVolumeWithAcceptLoss) {
  start_chain();
  cut_off(kHeadAndTail);
  write_in_successor();
  const NodeId temporary_member = find_temporary_member();
  stop_nodes({temporary_member, kFirstGateway});
  replace_survivors_with_excluded_members();
  cluster_->erase_disk(survivors_.front());
  cluster_->start_node(survivors_.front());
  world_.run_for(10s);
  cluster_->get_monitor().discard_history(1);
  ASSERT_TRUE(execute_request(
      fmt::format("remove_server {{ server: '{}' accept_loss: true }}", temporary_member)));
  EXPECT_TRUE(world_.run_until([&] { return get_record().has_data_loss(); }, 60s));
}

TEST_F(ExclusionTest, IdleVolumeThatAwaitsItsOpenSuccessorIsUnavailable) {
  start_chain();
  cut_off(kHeadAndTail);
  wait_for_notice();
  const NodeId temporary_member = find_temporary_member();
  stop_nodes({survivors_.front()});
  world_.run_for(1ms);
  stop_nodes({temporary_member});
  cluster_->get_network().heal();
  world_.run_for(10s);
  EXPECT_EQ(get_cluster_status(*cluster_).volumes().unavailable(), 1);
  EXPECT_THAT(explain_volume(), HasSubstr(format_node_id(temporary_member)));
  cluster_->start_node(temporary_member);
  world_.run_for(10s);
  EXPECT_THAT(explain_volume(), Not(HasSubstr(format_node_id(temporary_member))));
  expect_healing_without_loss();
}

TEST_F(ExclusionTest, SkipResumesAVolumeWhoseFreshSurvivorHasNoDecision) {
  start_chain();
  cut_off(kHead);
  wait_for_notice();
  stop_config_service();
  stop_servers();
  cluster_->get_network().heal();
  start_config_service();
  start_servers();
  stop_nodes({survivors_.front()});
  expect_read_to_wait(20s);
  const auto explanation =
      execute_admin_request(*cluster_, parse_admin_request("explain_volume { name: 'v1' }"));
  EXPECT_EQ(explanation.value().explanation().command(),
            fmt::format("catena server skip {}", survivors_.front()));
  const auto response = execute_admin_request(
      *cluster_,
      parse_admin_request(fmt::format("skip_servers {{ servers: '{}' }}", survivors_.front())));
  EXPECT_EQ(response.value().skipped().resumable_count(), 1);
  workload_->wait_until_idle("a read after the skip", 10s);
  expect_healing_without_loss();
}

TEST_F(ExclusionTest, SkipDoesNotGiveUpASuccessorWithoutAFreshReport) {
  start_chain();
  cut_off(kHeadAndTail);
  write_in_successor();
  const NodeId temporary_member = find_temporary_member();
  stop_nodes({temporary_member});
  replace_survivors_with_excluded_members();
  world_.run_for(10s);
  const auto response = execute_admin_request(
      *cluster_, parse_admin_request(fmt::format("skip_servers {{ servers: '{}' servers: '{}' }}",
                                                 survivors_.front(), temporary_member)));
  EXPECT_EQ(response.value().skipped().resumable_count(), 0);
  EXPECT_EQ(response.value().skipped().blocked_count(), 1);
  expect_read_to_wait(10s);
  expect_healing_without_loss();
}

TEST_F(ExclusionTest, CrashesInQuickSuccessionOpenOneExclusion) {
  start_chain();
  cluster_->stop_node(chain_.front(), StopMode::kCrash);
  world_.run_for(30ms);
  cluster_->stop_node(chain_.back(), StopMode::kCrash);
  wait_for_notice();
  const Epoch epoch = cluster_->get_metadata().get_exclusion().epoch();
  EXPECT_EQ(cluster_->get_metadata().get_exclusion().participants_size(), 3);
  complete_write(kFirstBlock);
  ASSERT_TRUE(world_.run_until([&] { return !has_exclusion(); }, 2s));
  EXPECT_EQ(get_record().epoch(), epoch);
  expect_healing_without_loss();
}

TEST_F(ExclusionTest, ExcludedServerCanBeRemovedAtOnce) {
  start_chain();
  cut_off(kHead);
  get_guest().write(kFirstBlock);
  wait_for_notice();
  cluster_->stop_node(excluded_.front(), StopMode::kPowerLoss);
  cluster_->get_node(excluded_.front()).is_decommissioned = true;
  const Status status =
      execute_request(fmt::format("remove_server {{ server: '{}' }}", excluded_.front()));
  EXPECT_TRUE(status) << status.error().message;
  expect_healing_without_loss();
}

TEST_F(ExclusionTest, MemberThatOnlyTheLeaderCannotHearStays) {
  start_chain();
  for (const NodeId node : cluster_->list_nodes(Role::kConfig)) {
    cluster_->get_network().partition(node, chain_.front());
  }
  wait_for_notice();
  get_guest().queue_operations(50);
  workload_->wait_until_idle("I/O in an exclusion");
  world_.run_for(3s);
  EXPECT_EQ(get_chain(), chain_);
}

// The parameter says whether the gateway that has read can confirm the revocation.
class ExcludedReaderTest : public ExclusionTest, public WithParamInterface<bool> {};

TEST_P(ExcludedReaderTest, SuccessorWaitsForTheLeaseOrItsRevocation) {
  start_cluster({.lease_duration = 5s, .min_excluded_replica_count = 1});
  fill_volume(kVolumeBlocks, {kFirstGateway, kSecondGateway});
  chain_ = get_chain();
  world_.run_for(6s);
  get_guest(1).read(kFirstBlock);
  workload_->wait_until_idle("a read at the tail");
  cut_off(0b100);
  if (!GetParam()) {
    cluster_->get_network().isolate(kSecondGateway);
  }
  get_guest().write(kFirstBlock);
  wait_for_notice();
  world_.run_for(800ms);
  EXPECT_EQ(get_guest().is_idle(), GetParam());
  workload_->wait_until_idle("a write after the lease", 6s);
}

INSTANTIATE_TEST_SUITE_P(EachGateway, ExcludedReaderTest, ::testing::Bool());

TEST_F(ExclusionTest, ClosedFormatGateLeavesTheChangeToTheLeader) {
  start_chain(Format::k2);
  cut_off(kHead);
  bool has_notice = false;
  cluster_->set_message_observer([&](const Message& message) {
    has_notice |= message.type == MessageType::kExclusionNotice || has_exclusion();
  });
  complete_write(kFirstBlock);
  world_.run_for(3s);
  cluster_->set_message_observer(nullptr);
  EXPECT_FALSE(has_notice);
  EXPECT_EQ(get_chain(), survivors_);
}

class LostStoreTest : public ExclusionTest,
                      public WithParamInterface<std::tuple<unsigned, bool>> {};

TEST_P(LostStoreTest, RebuildKeepsTheWritesOfAnOpenSuccessor) {
  const auto [excluded_members, are_survivors_missed] = GetParam();
  start_chain();
  cut_off(excluded_members);
  write_in_successor();
  cluster_->roll_back_metadata({});
  cluster_->get_monitor().allow_outdated_record(1);
  stop_nodes(are_survivors_missed ? survivors_ : std::vector<NodeId>());
  cluster_->get_network().heal();
  start_config_service();
  world_.run_for(5s);
  ASSERT_TRUE(execute_request("rebuild { force: true }"));
  get_guest().read(kFirstBlock);
  world_.run_for(30s);

  start_servers();
  world_.run_for(10s);
  if (get_cluster_status(*cluster_).DebugString().contains("catena config rebuild")) {
    ASSERT_TRUE(execute_request("rebuild {}"));
  }
  check_healing();
  EXPECT_FALSE(cluster_->get_metadata().find_volume(1)->volume().has_data_loss());
}

INSTANTIATE_TEST_SUITE_P(Survivors, LostStoreTest,
                         ::testing::Combine(::testing::Values(kHead, kHeadAndTail),
                                            ::testing::Bool()));

}  // namespace
}  // namespace catena::sim
