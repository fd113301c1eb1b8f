// Failure detection, leader changes and overload, on the simulated cluster. All times are virtual.

#include "config/config_service.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "base/probe.h"
#include "sim/cluster/admin_client.h"
#include "sim/cluster/convergence.h"
#include "sim/cluster/workload.h"
#include "wire/client_messages.h"
#include "wire/codec.h"

namespace catena::sim {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::Not;

constexpr NodeId kGateway = make_node_id(Role::kGateway, 0);
constexpr Interval kSectors{0, 8};

class ConfigServiceTest : public ::testing::Test {
 protected:
  ConfigServiceTest() {
    world_.run_for(2s);
    workload_.create_volume(16, {kGateway}, {});
    workload_.wait_until_idle("volume creation");
    run_load(1s);
    chain_ = get_chain();
  }

  const proto::Volume& get_volume() { return cluster_.get_metadata().find_volume(1)->volume(); }
  NodeId get_leader() { return cluster_.get_metadata_cluster().get_leader(); }
  Network& get_network() { return cluster_.get_network(); }

  std::vector<NodeId> get_chain() {
    std::vector<NodeId> chain;
    for (const proto::Member& member : get_volume().members()) {
      chain.push_back(NodeId{member.server()});
    }
    return chain;
  }

  // Returns the longest latency of a write and a read, which alternate for `duration`.
  Duration run_load(Duration duration) {
    Duration longest{};
    for (const Duration end = world_.get_time() + duration; world_.get_time() < end;) {
      const Duration start = world_.get_time();
      workload_.get_guests().front().write(kSectors);
      workload_.wait_until_idle("write");
      workload_.get_guests().front().read(kSectors);
      workload_.wait_until_idle("read");
      longest = std::max(longest, world_.get_time() - start);
      world_.run_for(50ms);
    }
    return longest;
  }

  void set_disk_latency(NodeId server, Duration latency) {
    MemoryDiskFaults& faults = cluster_.get_node(server).disk->get_faults();
    faults.min_latency = latency;
    faults.max_latency = latency;
  }

  Result<admin::Response> execute_request(const std::string& text) {
    return execute_admin_request(cluster_, parse_admin_request(text));
  }

  World world_{1};
  Cluster cluster_{world_, {.server_count = 5, .rack_count = 5}};
  Workload workload_{cluster_};
  std::vector<NodeId> chain_;
};

class MemberFaultTest : public ConfigServiceTest, public ::testing::WithParamInterface<int> {};

TEST_P(MemberFaultTest, IoResumesWithin700MillisecondsOfACrash) {
  cluster_.stop_node(chain_[GetParam()], StopMode::kCrash);
  EXPECT_LT(run_load(2s), 700ms);
}

TEST_P(MemberFaultTest, IoResumesWithinTwoSecondsOfAPause) {
  cluster_.get_node(chain_[GetParam()]).process->get_loop().pause(60s);
  EXPECT_LT(run_load(5s), 2s);
}

TEST_P(MemberFaultTest, EarlierPausesDoNotDelayTheVerdictOnTheNext) {
  for (int round = 0; round < 5; ++round) {
    cluster_.get_node(chain_[GetParam()]).process->get_loop().pause(3s);
    world_.run_for(4s);
  }
  cluster_.get_node(chain_[GetParam()]).process->get_loop().pause(60s);
  EXPECT_LT(run_load(5s), 2s);
}

TEST_P(MemberFaultTest, OneWayPartitionBetweenMembersConvergesWithoutOscillation) {
  get_network().block_link(chain_[GetParam()], chain_[(GetParam() + 1) % 3]);
  EXPECT_LT(run_load(300s), 5s);
  EXPECT_LT(get_cluster_status(cluster_).config().completed_chain_changes(), 20);
  get_network().heal();
  wait_until_healthy(cluster_);
}

TEST_P(MemberFaultTest, MemberThatReachesNoOtherServerIsTheOneThatLeaves) {
  const NodeId member = chain_[GetParam()];
  for (const NodeId server : cluster_.list_nodes(Role::kStorage)) {
    get_network().partition(member, server);
  }
  EXPECT_LT(run_load(1s), 6s);
  EXPECT_THAT(get_chain(), Not(Contains(member)));
}

TEST_P(MemberFaultTest, SlowDiskStaysOutOfItsChainAndIsThenDrained) {
  const NodeId member = chain_[GetParam()];
  set_disk_latency(member, 400ms);
  run_load(8s);
  EXPECT_THAT(get_chain(), Not(Contains(member)));
  EXPECT_LT(run_load(30s), 100ms);
  EXPECT_EQ(get_cluster_status(cluster_).problems(0).command(),
            fmt::format("catena server drain {}", member));
  run_load(260s);
  const admin::ClusterStatus status = get_cluster_status(cluster_);
  EXPECT_LT(status.config().completed_chain_changes(), 20);
  ASSERT_EQ(status.problems_size(), 1);
  EXPECT_THAT(status.problems(0).reason(), HasSubstr("automatically, because its answers to"));
  EXPECT_EQ(status.problems(0).command(), fmt::format("catena server add {}", member));
  EXPECT_EQ(status.volumes().healthy(), 1);
}

TEST_P(MemberFaultTest, HungDiskIsEvictedFromAChainThatWasIdle) {
  const NodeId member = chain_[GetParam()];
  world_.run_for(60s);
  set_disk_latency(member, 1h);
  EXPECT_LT(run_load(8s), 4s);
  EXPECT_THAT(get_chain(), Not(Contains(member)));
}

INSTANTIATE_TEST_SUITE_P(EachPosition, MemberFaultTest, ::testing::Range(0, 3));

TEST(SlowRackTest, SlowServersOfOneRackAreEvictedTogether) {
  World world(1);
  Cluster cluster(world, {.server_count = 12, .rack_count = 3});
  Workload workload(cluster);
  world.run_for(2s);
  for (int count = 0; count < 12; ++count) {
    workload.create_volume(4, {kGateway}, {});
    workload.wait_until_idle("volume creation");
  }
  for (std::uint32_t number = 0; number < 12; number += 3) {
    MemoryDiskFaults& faults =
        cluster.get_node(make_node_id(Role::kStorage, number)).disk->get_faults();
    faults.min_latency = 1h;
    faults.max_latency = 1h;
  }
  for (Guest& guest : workload.get_guests()) {
    guest.write(kSectors);
  }
  world.run_for(6s);
  EXPECT_TRUE(workload.is_idle());
}

// The parameter is the time in seconds for which the restarted replicas cannot load the store.
class SlowStartTest : public ConfigServiceTest, public ::testing::WithParamInterface<int> {};

TEST_P(SlowStartTest, GatewaysReachTheLeaderWithinTwoSecondsOfItsElection) {
  for (const NodeId replica : cluster_.list_nodes(Role::kConfig)) {
    cluster_.stop_node(replica, StopMode::kCrash);
    get_network().partition(replica, kMetadataNode);
    cluster_.start_node(replica);
  }
  world_.run_for(GetParam() * 1s);
  get_network().heal();
  ASSERT_TRUE(world_.run_until(
      [this] {
        return get_leader() != NodeId::kNone &&
               cluster_.get_node(get_leader()).config->get_leader() == get_leader();
      },
      30s));

  std::set<NodeId> served_gateways;
  cluster_.set_message_observer([&](const Message& message) {
    if (message.type == MessageType::kGatewayUpdate && message.sender == get_leader() &&
        parse_protobuf<proto::GatewayUpdate>(message.body)->subscription_id() != 0) {
      served_gateways.insert(message.receiver);
    }
  });
  world_.run_for(2s);
  cluster_.set_message_observer(nullptr);
  EXPECT_EQ(served_gateways.size(), cluster_.get_options().gateway_count);
}

INSTANTIATE_TEST_SUITE_P(EachDelay, SlowStartTest, ::testing::Values(3, 7, 15, 31, 63));

TEST_F(ConfigServiceTest, SlownessOfEveryMemberEvictsNone) {
  const Epoch epoch = get_volume().epoch();
  for (const NodeId member : chain_) {
    set_disk_latency(member, 900ms);
  }
  run_load(60s);
  EXPECT_EQ(get_volume().epoch(), epoch);
}

TEST_F(ConfigServiceTest, ServerThatOnlyTheConfigServiceCannotHearStaysInItsChain) {
  for (const NodeId replica : cluster_.list_nodes(Role::kConfig)) {
    get_network().partition(chain_[1], replica);
  }
  EXPECT_LT(run_load(60s), 100ms);
  EXPECT_EQ(get_cluster_status(cluster_).servers().unreachable(), 1);
  EXPECT_EQ(get_chain(), chain_);
}

TEST_F(ConfigServiceTest, SlowChainKeepsAMemberWhoseHeartbeatConnectionClosed) {
  cluster_.get_node(chain_[1]).process->get_transport().disconnect(get_leader());
  world_.run_for(10ms);
  for (const NodeId replica : cluster_.list_nodes(Role::kConfig)) {
    get_network().partition(chain_[1], replica);
  }
  set_disk_latency(chain_[0], 190ms);
  EXPECT_GT(run_load(3s), 150ms);  // The gateway reports such a request as a stall.
  EXPECT_EQ(get_cluster_status(cluster_).servers().unreachable(), 1);
  EXPECT_EQ(get_chain(), chain_);
}

TEST_F(ConfigServiceTest, OnlyAllFollowersTogetherConfirmTheLeader) {
  const NodeId leader = get_leader();
  const Node& node = cluster_.get_node(leader);
  const auto is_confirmed_after = [&](Duration delay) {
    const TimePoint time = node.process->get_loop().get_time();
    world_.run_for(delay);
    return node.config->is_followed_since(time);
  };
  EXPECT_FALSE(is_confirmed_after(10us));
  EXPECT_TRUE(is_confirmed_after(600ms));
  const std::vector<NodeId> replicas = cluster_.list_nodes(Role::kConfig);
  get_network().partition(leader, replicas[replicas[0] == leader ? 1 : 0]);
  EXPECT_FALSE(is_confirmed_after(5s));
}

TEST_F(ConfigServiceTest, LeaderThatWasPausedDeclaresNoServerUnreachable) {
  cluster_.get_metadata_cluster().get_options().leader_timeout = 60s;
  const NodeId leader = get_leader();
  cluster_.get_node(leader).process->get_loop().pause(2500ms);
  world_.run_for(2501ms);
  const admin::ClusterStatus status = get_cluster_status(cluster_);
  EXPECT_EQ(status.config().leader(), format_node_id(leader));
  EXPECT_EQ(status.servers().unreachable(), 0);
}

class CutOffLeaderTest : public ConfigServiceTest, public ::testing::WithParamInterface<bool> {};

TEST_P(CutOffLeaderTest, LeaderThatCanCommitButHearsNoServerYields) {
  const NodeId leader = get_leader();
  for (const NodeId server : cluster_.list_nodes(Role::kStorage)) {
    get_network().partition(leader, server);
  }
  for (const NodeId replica : cluster_.list_nodes(Role::kConfig)) {
    if (GetParam() && replica != leader) {
      get_network().partition(leader, replica);
    }
  }
  cluster_.stop_node(chain_[0], StopMode::kCrash);
  EXPECT_LT(run_load(60s), 6s);
  EXPECT_NE(get_leader(), leader);
  EXPECT_EQ(get_cluster_status(cluster_).config().term(), 2);
}

INSTANTIATE_TEST_SUITE_P(AlsoFromItsPeers, CutOffLeaderTest, ::testing::Bool());

TEST_F(ConfigServiceTest, LeaderYieldsOnceAChainWaitsForServersThatOnlyFollowersHear) {
  const NodeId leader = get_leader();
  get_network().partition(leader, chain_[1]);
  get_network().partition(leader, chain_[2]);
  run_load(10s);
  EXPECT_EQ(get_leader(), leader);
  cluster_.stop_node(chain_[0], StopMode::kCrash);
  EXPECT_LT(run_load(60s), 6s);
  EXPECT_EQ(get_cluster_status(cluster_).config().term(), 2);
}

TEST_F(ConfigServiceTest, LeaderWithoutTheStoreLearnsOfItsSuccessorFromTheFollowers) {
  world_.run_for(3s);  // A failed commit of the usage totals would end its leadership first.
  const NodeId leader = get_leader();
  const std::uint64_t initial_count = get_probe_counts()["config.successor_reported"];
  get_network().partition(leader, kMetadataNode);
  world_.run_for(2s);
  cluster_.stop_node(chain_[0], StopMode::kCrash);
  EXPECT_LT(run_load(10s), 700ms);
  EXPECT_GT(get_probe_counts()["config.successor_reported"], initial_count);
  EXPECT_EQ(get_cluster_status(cluster_).config().term(), 2);
}

TEST_F(ConfigServiceTest, LeaderShowsNoChangeThatItCannotCommit) {
  const auto submit_request = [&](const std::string& text) {
    auto result = std::make_shared<std::optional<Result<admin::Response>>>();
    cluster_.get_node(get_leader())
        .config->handle_admin_request(parse_admin_request(text),
                                      [result](auto value) { *result = std::move(value); });
    return result;
  };
  const auto describe_state = [&] {
    const auto query = [&](const std::string& text) {
      return submit_request(text)->value().value();
    };
    std::string text =
        query("list_tenants {}").DebugString() + query("get_settings {}").DebugString();
    for (const admin::Response list = query("list_volumes {}");
         const auto& volume : list.volume_list().volumes()) {
      text += fmt::format("{}:{} ", volume.name(), volume.size_bytes());
    }
    for (const admin::Response list = query("list_servers {}");
         const auto& server : list.server_list().servers()) {
      text += fmt::format("{}:{} ", server.id(), server.mode());
    }
    return text;
  };
  const std::string name = get_volume().spec().name();
  const std::string initial_state = describe_state();
  get_network().partition(get_leader(), kMetadataNode);

  const std::string creation = "create_volume { name: 'new' size_bytes: 65536 }";
  for (const std::string& change :
       {creation, fmt::format("update_volume {{ name: '{}' size_bytes: 1048576 }}", name),
        fmt::format("delete_volume {{ name: '{}' force: true }}", name),
        std::string("set_tenant { name: 'tenant' }"), std::string("pause_recovery {}"),
        std::string("add_server { server: 'storage-99' }"),
        fmt::format("drain_server {{ server: '{}' }}", chain_[0])}) {
    EXPECT_FALSE(submit_request(change)->has_value()) << change;
    EXPECT_EQ(describe_state(), initial_state) << change;
  }
  EXPECT_FALSE(submit_request(creation)->has_value());
  EXPECT_EQ(submit_request("show_volume { name: 'new' }")->value().error().code,
            ErrorCode::kNotFound);
}

TEST_F(ConfigServiceTest, LeaderStaysWhenEveryServerIsDown) {
  for (const NodeId server : cluster_.list_nodes(Role::kStorage)) {
    cluster_.stop_node(server, StopMode::kPowerLoss);
  }
  world_.run_for(60s);
  EXPECT_EQ(get_cluster_status(cluster_).config().term(), 1);
}

TEST_F(ConfigServiceTest, MembersThatReturnTogetherNeedNoTemporaryMember) {
  for (std::size_t index = 0; index < chain_.size(); ++index) {
    cluster_.get_node(chain_[index]).process->get_loop().pause(5s + (index * 400ms));
  }
  bool has_temporary_member = false;
  cluster_.set_message_observer([&](const Message& /*message*/) {
    has_temporary_member |=
        std::ranges::any_of(get_volume().members(), &proto::Member::is_temporary);
  });
  EXPECT_LT(run_load(1s), 6s);
  cluster_.set_message_observer(nullptr);
  EXPECT_FALSE(has_temporary_member);
}

TEST_F(ConfigServiceTest, VolumeCanBeOpenedWhileTheConfigStoreIsLost) {
  cluster_.roll_back_metadata({});
  for (const Duration delay : {100ms, 5000ms}) {
    world_.run_for(delay);
    workload_.get_guests().front().reopen();
    workload_.wait_until_idle("reconnection");
    run_load(1s);
    EXPECT_EQ(workload_.get_guests().front().get_last_status(), IoStatus::kOk);
  }
}

TEST_F(ConfigServiceTest, GatewayLearnsOfADeletionThatItMissedBeforeARebuild) {
  const MetadataBatch backup = cluster_.get_metadata_cluster().make_snapshot();
  Guest& guest = workload_.get_guests().front();
  get_network().isolate(kGateway);
  workload_.delete_volume(guest.get_volume());
  world_.run_for(10s);
  cluster_.roll_back_metadata(backup);
  world_.run_for(5s);
  ASSERT_TRUE(execute_request("rebuild {}"));
  get_network().heal();
  guest.write(kSectors);
  workload_.wait_until_idle("write to a deleted volume");
  EXPECT_EQ(guest.get_last_status(), IoStatus::kDeleted);
}

TEST_F(ConfigServiceTest, GatewayLearnsOfTheDeletionOfAVolumeThatTheRebuiltStoreNeverKnew) {
  Guest& guest = workload_.get_guests().front();
  get_network().isolate(kGateway);
  workload_.delete_volume(guest.get_volume());
  world_.run_for(10s);
  workload_.create_volume(4, {make_node_id(Role::kGateway, 1)}, {});
  world_.run_for(10s);
  cluster_.roll_back_metadata({});
  world_.run_for(5s);
  ASSERT_TRUE(execute_request("rebuild {}"));
  get_network().heal();
  guest.write(kSectors);
  workload_.wait_until_idle("write to a deleted volume", 30s);
  EXPECT_EQ(guest.get_last_status(), IoStatus::kDeleted);
}

TEST_F(ConfigServiceTest, SecondRebuildReusesNoIdOfADeletedVolume) {
  VolumeId deleted_id = 0;
  for (int round = 0; round < 2; ++round) {
    cluster_.roll_back_metadata({});
    world_.run_for(5s);
    ASSERT_TRUE(execute_request("rebuild {}"));
    world_.run_for(5s);
    ASSERT_TRUE(execute_request("create_volume { name: 'deleted' size_bytes: 4096 }"));
    const VolumeId id = cluster_.get_metadata().get_volume_names().at("deleted");
    EXPECT_GT(id, std::exchange(deleted_id, id));
    ASSERT_TRUE(execute_request("delete_volume { name: 'deleted' }"));
    world_.run_for(10s);
  }
}

TEST_F(ConfigServiceTest, GatewayHoldsIoForAVolumeWhoseServersARebuildMissed) {
  for (const NodeId member : chain_) {
    for (const NodeId replica : cluster_.list_nodes(Role::kConfig)) {
      get_network().partition(member, replica);
    }
    cluster_.stop_node(member, StopMode::kCrash);
    cluster_.start_node(member);
  }
  cluster_.roll_back_metadata({});
  world_.run_for(5s);
  ASSERT_TRUE(execute_request("rebuild { force: true }"));
  Guest& guest = workload_.get_guests().front();
  guest.write(kSectors);
  world_.run_for(60s);
  get_network().heal();
  world_.run_for(60s);
  EXPECT_FALSE(guest.is_idle());
  ASSERT_TRUE(execute_request("rebuild {}"));
  workload_.wait_until_idle("write after the second rebuild");
  EXPECT_EQ(guest.get_last_status(), IoStatus::kOk);
}

TEST_F(ConfigServiceTest, WriteThatOvertakesTheActivationIsNotRefused) {
  set_disk_latency(chain_[0], 20ms);
  const Epoch epoch = get_volume().epoch();
  int refusal_count = 0;
  cluster_.set_message_observer([&](const Message& message) {
    if (message.type == MessageType::kWriteReply) {
      const WriteReply reply = Buffer(message.body).take_value<WriteReply>().value();
      refusal_count += reply.epoch > epoch && reply.status != ReplyStatus::kOk ? 1 : 0;
    }
  });
  cluster_.stop_node(chain_[2], StopMode::kCrash);
  run_load(1s);
  cluster_.set_message_observer(nullptr);
  EXPECT_GT(get_volume().epoch(), epoch);
  EXPECT_EQ(refusal_count, 0);
}

TEST_F(ConfigServiceTest, FlappingServerIsHeldDown) {
  for (int round = 0; round < 6; ++round) {
    cluster_.stop_node(chain_[0], StopMode::kCrash);
    run_load(1s);
    cluster_.start_node(chain_[0]);
    run_load(2s);
  }
  EXPECT_THAT(get_chain(), Not(Contains(chain_[0])));
  wait_until_healthy(cluster_);
  EXPECT_THAT(get_chain(), Contains(chain_[0]));
}

TEST_F(ConfigServiceTest, NewLeaderRepairsAnIdleChainThatItsPredecessorSealed) {
  const Epoch epoch = get_volume().epoch();
  bool is_preparing = false;
  cluster_.set_message_observer([&](const Message& message) {
    is_preparing |= message.type == MessageType::kServerCommands &&
                    !parse_protobuf<proto::ServerCommands>(message.body)->prepares().empty();
  });
  cluster_.stop_node(chain_[0], StopMode::kCrash);
  cluster_.start_node(chain_[0]);
  ASSERT_TRUE(world_.run_until([&] { return is_preparing; }, 10s));
  cluster_.set_message_observer(nullptr);
  cluster_.stop_node(get_leader(), StopMode::kPowerLoss);
  ASSERT_EQ(get_volume().epoch(), epoch);

  wait_until_healthy(cluster_);
  EXPECT_EQ(get_volume().epoch() / 1'000'000, 2);
  EXPECT_EQ(get_chain(), chain_);
}

TEST_F(ConfigServiceTest, GatewayThatReachesOnlyFollowersGetsItsChainRepaired) {
  get_network().partition(kGateway, get_leader());
  world_.run_for(10s);
  cluster_.stop_node(chain_[0], StopMode::kCrash);
  EXPECT_LT(run_load(1s), 5s);
}

TEST_F(ConfigServiceTest, CreationBeyondTheStoresReplicaLimitReportsItsPartialEffect) {
  const auto result =
      execute_request("create_volume { name: 'bulk' size_bytes: 4096 count: 50000 }");
  ASSERT_FALSE(result.has_value());
  EXPECT_EQ(result.error().code, ErrorCode::kOutcomeUnknown);
  EXPECT_THAT(result.error().message, HasSubstr("after creating"));
  wait_until_healthy(cluster_);
  ASSERT_TRUE(execute_request("delete_volume { name: 'bulk' count: 50000 }").has_value());
  EXPECT_EQ(get_cluster_status(cluster_).volumes().total(), 1);
}

TEST_F(ConfigServiceTest, AttachmentToAnUnknownGatewayReleasesNobody) {
  EXPECT_EQ(execute_request("attach_volume { name: 'v1' gateway: 'gateway-7' }").error().code,
            ErrorCode::kNotFound);
  run_load(1s);
  EXPECT_EQ(workload_.get_guests().front().get_last_status(), IoStatus::kOk);
  EXPECT_EQ(get_volume().spec().attachment_sequence(), 0);
}

TEST_F(ConfigServiceTest, IdentityOfARevokedCredentialIsNeverReused) {
  const std::string addition = "add_credential { tenant: 'default' identity: 'client' }";
  ASSERT_TRUE(execute_request(addition).has_value());
  ASSERT_TRUE(execute_request("revoke_credential { identity: 'client' }").has_value());
  cluster_.stop_node(get_leader(), StopMode::kCrash);
  EXPECT_THAT(execute_request(addition).error().message, HasSubstr("was revoked"));
}

TEST_F(ConfigServiceTest, StatusCountsAChangeAsRunningUntilItIsCommitted) {
  const std::uint64_t completed_count =
      get_cluster_status(cluster_).config().completed_chain_changes();
  const Epoch epoch = get_volume().epoch();
  MetadataOptions& options = cluster_.get_metadata_cluster().get_options();
  options.maximum_commit_latency = 800ms;
  cluster_.stop_node(chain_[1], StopMode::kCrash);
  workload_.get_guests().front().write(kSectors);

  int uncommitted_sample_count = 0;
  for (const Duration end = world_.get_time() + 10s; world_.get_time() < end; world_.run_for(1ms)) {
    const admin::ClusterStatus::Config config = get_cluster_status(cluster_).config();
    if (config.completed_chain_changes() > completed_count && get_volume().epoch() == epoch) {
      ++uncommitted_sample_count;
      ASSERT_EQ(config.running_chain_changes(), 1);
    }
  }
  EXPECT_GT(uncommitted_sample_count, 0);
  EXPECT_GT(get_volume().epoch(), epoch);
  EXPECT_EQ(get_cluster_status(cluster_).config().running_chain_changes(), 0);
}

// Sends lookups to the leader as a gateway, and counts the replies.
class LookupClient final : TransportHandler {
 public:
  LookupClient(Cluster& cluster, std::uint32_t number)
      : process_(cluster.get_network(), make_node_id(Role::kGateway, number)),
        leader_(cluster.get_metadata_cluster().get_leader()) {
    process_.get_transport().set_handler(this);
    process_.get_transport().set_address(leader_, cluster.get_node(leader_).address);
    process_.get_transport().connect(leader_, Lane::kBulk);
  }

  void send_lookups(const std::string& name, int count) {
    proto::GatewayRequest request;
    request.set_max_format(to_number(kMaxFormat));
    request.add_lookup_names(name);
    for (int id = 1; id <= count; ++id) {
      request.set_request_id(id);
      send_protobuf(process_.get_transport(), leader_, Lane::kBulk, MessageType::kGatewayRequest,
                    request);
    }
  }

  int answer_count = 0;
  int retry_after_count = 0;

 private:
  void handle_message(NodeId /*sender*/, Lane /*lane*/, MessageType /*type*/,
                      Buffer body) override {
    const auto update = parse_protobuf<proto::GatewayUpdate>(body);
    answer_count += update->volumes_size();
    retry_after_count += update->retry_after_ns() != 0 ? 1 : 0;
  }
  void handle_connection_closed(NodeId /*peer*/, Lane /*lane*/) override {}

  Process process_;
  NodeId leader_;
};

TEST_F(ConfigServiceTest, FloodingGatewayGetsOneRetryAfterAndDisplacesNoOther) {
  LookupClient flooding(cluster_, 8);
  LookupClient other(cluster_, 9);
  world_.run_for(1s);
  // Every request arrives in one iteration of the leader's event loop.
  cluster_.get_node(get_leader()).process->get_loop().pause(100ms);
  flooding.send_lookups(get_volume().spec().name(), 100'000);
  world_.run_for(50ms);
  other.send_lookups(get_volume().spec().name(), 1);
  world_.run_for(1s);

  EXPECT_GT(flooding.answer_count, 1000);
  EXPECT_LT(flooding.answer_count, 10'000);
  EXPECT_EQ(flooding.retry_after_count, 1);
  EXPECT_EQ(other.answer_count, 1);
  EXPECT_EQ(get_cluster_status(cluster_).servers().unreachable(), 0);
}

}  // namespace
}  // namespace catena::sim
