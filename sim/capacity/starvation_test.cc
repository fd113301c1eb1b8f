// Failure detection while a fifth of the hosts lack processor time. Times are virtual.

#include <gtest/gtest.h>

#include "base/probe.h"
#include "sim/capacity/test_zone.h"
#include "sim/cluster/trace.h"
#include "wire/message_type.h"

namespace catena::sim {
namespace {

class StarvationTest : public ::testing::Test {
 protected:
  StarvationTest() { get_probe_counts().clear(); }
  ~StarvationTest() override { EXPECT_EQ(get_probe_counts()["config.leadership_yielded"], 0); }

  ExperimentOptions options_{.zone = {.server_count = 36, .servers_per_gateway = 18},
                             .load = {.volumes_per_server = 10, .requests_per_server = 20},
                             .baseline_seconds = 15,
                             .fault_seconds = 20,
                             .heal_seconds = 1,
                             .starved_share = 0.2};
};

TEST_F(StarvationTest, NoServerLeavesAChain) {
  options_.fault_seconds = 75;
  const ExperimentResult result = run_scenario("no-fault", options_);
  EXPECT_GT(result.longest_request, 2s);
  EXPECT_EQ(result.healthy_dropped_count, 0);
  EXPECT_EQ(get_probe_counts()["config.server_evicted"], 0);
}

TEST_F(StarvationTest, HealOfAMassCutEnds) {
  options_.fault_seconds = 10;
  options_.heal_seconds = 40;
  const ExperimentResult result = run_scenario("mass-cut", options_);
  EXPECT_EQ(result.final_degraded_count, 0);
  // healthy_dropped_count would include the temporary members.
  EXPECT_EQ(get_probe_counts()["config.server_timed_out"], 12);  // Four hosts.
  EXPECT_EQ(get_probe_counts()["config.slow_server_found"], 0);
  EXPECT_EQ(get_probe_counts()["config.server_evicted"], 0);
}

class StarvedFaultTest : public StarvationTest,
                         public ::testing::WithParamInterface<std::string_view> {};

TEST_P(StarvedFaultTest, OnlyTheFaultyServerLeaves) {
  const ExperimentResult result = run_scenario(GetParam(), options_);
  EXPECT_EQ(result.redundancy.dropped_servers.size(), 1);
  EXPECT_EQ(result.healthy_dropped_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Scenarios, StarvedFaultTest,
                         ::testing::Values("hang", "hung-disk", "throttled-disk"));

// Even the heartbeats of most other hosts are late by 0.2 s now and then.
class NoisyZoneTest : public ::testing::Test {
 protected:
  static constexpr std::uint32_t kServerCount = 60;

  NoisyZoneTest() {
    world_.run_for(3s);
    load_.emplace(zone_, LoadOptions{.volumes_per_server = 5, .requests_per_server = 15});
    start_starvation(zone_, 0.25, {.usual = 10ms, .starved = 20ms});
    load_->start_arrivals();
    world_.run_for(10s);
    get_probe_counts().clear();
  }

  World world_{1};
  TraceLog trace_log_{world_, false};
  CapacityZone zone_{world_, {.server_count = kServerCount, .servers_per_gateway = 20}};
  std::optional<OpenLoop> load_;
};

TEST_F(NoisyZoneTest, OneVerdictNamesAMassCutWithoutTheAllowanceForLateHeartbeats) {
  constexpr std::uint32_t kLostCount = 18;
  for (std::uint32_t number = 0; number < kLostCount; ++number) {
    LinkOptions& link = zone_.get_link(make_node_id(Role::kStorage, number)).options;
    link.drops_sent_packets = link.drops_received_packets = true;
  }
  const auto has_verdict = [] { return get_probe_counts()["config.server_timed_out"] != 0; };
  ASSERT_TRUE(world_.run_until(has_verdict, 1400ms));
  const std::uint64_t server_count = get_probe_counts()["config.server_timed_out"];
  EXPECT_GE(server_count, kLostCount);
  EXPECT_LE(server_count, kLostCount + 3);  // A host that pauses just then looks the same.
}

TEST_F(NoisyZoneTest, PollsAddFewHeartbeats) {
  std::uint32_t heartbeat_count = 0;
  zone_.get_network().set_send_observer([&](const Message& message) {
    heartbeat_count += message.type == MessageType::kHeartbeat ? 1 : 0;
  });
  world_.run_for(5s);
  zone_.get_network().set_send_observer(nullptr);
  EXPECT_LT(heartbeat_count / (5.0 * kServerCount), 7);  // Four are periodic.
}

}  // namespace
}  // namespace catena::sim
