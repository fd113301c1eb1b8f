// Verdicts on a healthy host that pauses, or whose messages are delayed. Times are virtual.

#include <gtest/gtest.h>

#include "base/probe.h"
#include "sim/capacity/test_zone.h"
#include "sim/cluster/trace.h"
#include "wire/codec.h"

namespace catena::sim {
namespace {

std::uint64_t get_timeout_count() { return get_probe_counts()["config.server_timed_out"]; }

// The zone has no load, so only heartbeats decide.
class LateHeartbeatTest : public ::testing::Test {
 protected:
  LateHeartbeatTest() {
    world_.run_for(10s);
    get_probe_counts().clear();
  }

  World world_{1};
  TraceLog trace_log_{world_, false};
  CapacityZone zone_{world_, {.server_count = 12, .servers_per_host = 1}};
  NodeId server_ = make_node_id(Role::kStorage, 0);
};

TEST_F(LateHeartbeatTest, ServerThatAFollowerHearsTimesOutAfterFourTimeouts) {
  zone_.get_network().partition(server_, zone_.get_metadata_cluster().get_leader());
  world_.run_for(3s);
  EXPECT_EQ(get_timeout_count(), 0);
  world_.run_for(1500ms);
  EXPECT_EQ(get_timeout_count(), 1);
}

TEST_F(LateHeartbeatTest, PollsDoNotKeepAnUnheardServerFromTheFollowers) {
  const NodeId leader = zone_.get_metadata_cluster().get_leader();
  zone_.get_network().block_link(server_, leader);
  proto::HealthPolicy poll;
  poll.set_term(zone_.execute_request("get_status {}").status().config().term());
  for (int count = 0; count < 10; ++count) {
    send_protobuf(zone_.get_node(leader).process->get_transport(), server_, Lane::kControl,
                  MessageType::kHealthPolicy, poll);
    world_.run_for(250ms);
  }
  EXPECT_EQ(get_timeout_count(), 0);
}

TEST_F(LateHeartbeatTest, HeartbeatFromBeforeAMassOutageDoesNotOmitItsServer) {
  zone_.get_link(server_).options.delay = 600ms;
  world_.run_for(250ms);
  for (std::uint32_t number = 0; number < 4; ++number) {
    LinkOptions& link = zone_.get_link(make_node_id(Role::kStorage, number)).options;
    link.drops_sent_packets = link.drops_received_packets = true;
  }
  ASSERT_TRUE(world_.run_until([] { return get_timeout_count() != 0; }, 2s));
  EXPECT_EQ(get_timeout_count(), 4);
}

TEST_F(LateHeartbeatTest, HeartbeatFromBeforeATimeoutDoesNotEndIt) {
  LinkOptions& link = zone_.get_link(server_).options;
  link.delay = 2s;
  world_.run_for(500ms);
  link.drops_sent_packets = link.drops_received_packets = true;
  world_.run_for(10s);
  EXPECT_EQ(get_timeout_count(), 1);
}

TEST_F(LateHeartbeatTest, ServerWithLateHeartbeatsGetsUpToOneMoreTimeout) {
  for (int count = 0; count < 6; ++count) {
    zone_.get_loop(server_).pause(550ms);
    world_.run_for(600ms);
  }
  zone_.get_loop(server_).pause(1h);
  world_.run_for(1500ms);
  EXPECT_EQ(get_timeout_count(), 0);
  world_.run_for(1s);
  EXPECT_EQ(get_timeout_count(), 1);
}

TEST_F(LateHeartbeatTest, LeaderWhoseAnswersAreAllDelayedDoesNotYield) {
  zone_.get_link(zone_.get_metadata_cluster().get_leader()).options.delay = 2s;
  world_.run_for(5s);
  EXPECT_EQ(get_probe_counts()["config.leadership_yielded"], 0);
}

TEST(RarePauseTest, OnlyTheFirstPauseCausesVerdicts) {
  const auto start_fault = [](FaultContext& context) {
    context.zone.get_loop(context.victim).pause(350ms);
    context.zone.get_world().get_loop().start_timer(
        5s, [&context] { get_scenario("rare-pauses").start_fault(context); });
  };
  const ExperimentOptions options{.zone = {.server_count = 12, .servers_per_gateway = 6},
                                  .load = {.volumes_per_server = 20, .requests_per_server = 100},
                                  .fault_seconds = 25,
                                  .heal_seconds = 1};
  const Scenario scenario{
      .name = "pauses", .target = Target::kNoVerdict, .start_fault = start_fault};
  EXPECT_EQ(run_experiment(scenario, options).healthy_dropped_count, 1);
}

// The delay keeps its chains stalled, as a starved host does.
TEST(UnheardServerTest, LeaderDoesNotYieldForChainsThatItCanChange) {
  const auto start_fault = [](FaultContext& context) {
    CapacityZone& zone = context.zone;
    zone.get_network().partition(context.victim, zone.get_metadata_cluster().get_leader());
    zone.get_link(context.victim).options.delay = 400ms;
  };
  const ExperimentOptions options{.zone = {.server_count = 12, .servers_per_host = 1},
                                  .load = {.volumes_per_server = 4, .requests_per_server = 10},
                                  .fault_seconds = 8,
                                  .heal_seconds = 1};
  get_probe_counts().clear();
  const Scenario scenario{.name = "unheard", .target = Target::kHeal, .start_fault = start_fault};
  EXPECT_EQ(run_experiment(scenario, options).unfinished_request_count, 0);
  EXPECT_EQ(get_probe_counts()["config.leadership_yielded"], 0);
}

class FrequentPauseTest : public ::testing::Test {
 protected:
  ExperimentOptions options_{.zone = {.server_count = 12, .servers_per_gateway = 6},
                             .load = {.volumes_per_server = 10, .requests_per_server = 100},
                             .fault_seconds = 12,
                             .heal_seconds = 1};
};

TEST_F(FrequentPauseTest, ServerStaysOutOfItsChains) {
  const ExperimentResult result = run_scenario("sparse-pauses", options_);
  EXPECT_LT(result.longest_request, 500ms);
  EXPECT_EQ(result.healthy_dropped_count, 0);
}

TEST_F(FrequentPauseTest, HangOfAnotherServerIsFoundAsEarlyAsUsual) {
  const auto start_fault = [](FaultContext& context) {
    get_scenario("sparse-pauses").start_fault(context);
    context.zone.get_world().get_loop().start_timer(9s, [&context] {
      CapacityZone& zone = context.zone;
      std::vector<NodeId> neighbors = zone.list_host_servers(context.victim);
      std::erase(neighbors, context.victim);
      zone.get_loop(neighbors.front()).pause(3s);
    });
  };
  const Scenario scenario{.name = "hang", .target = Target::kSilence, .start_fault = start_fault};
  EXPECT_LT(run_experiment(scenario, options_).longest_request, 500ms);
}

}  // namespace
}  // namespace catena::sim
