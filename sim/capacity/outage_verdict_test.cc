// The verdict on a mass outage, and the disturbances that must not cause one. Times are virtual.

#include <gtest/gtest.h>

#include "base/probe.h"
#include "sim/capacity/redundancy_monitor.h"
#include "sim/capacity/test_zone.h"
#include "sim/cluster/trace.h"

namespace catena::sim {
namespace {

constexpr std::uint32_t kServerCount = 18;
constexpr std::uint32_t kLostCount = 6;  // Two hosts, each in its own rack.

class OutageVerdictTest : public ::testing::Test {
 protected:
  OutageVerdictTest() {
    world_.run_for(3s);
    load_.emplace(zone_, LoadOptions{.volumes_per_server = 10, .requests_per_server = 100});
    load_->start_arrivals();
    world_.run_for(3s);
    redundancy_.reset_report();
    servers_.resize(kLostCount);
  }

  void set_cut(NodeId node, bool is_cut) {
    LinkOptions& link = zone_.get_link(node).options;
    link.drops_sent_packets = link.drops_received_packets = is_cut;
  }

  void set_servers_cut(bool is_cut) {
    for (const NodeId server : servers_) {
      set_cut(server, is_cut);
    }
  }

  // Returns the number of unreachable servers as soon as there is one, or 0 after `timeout`.
  std::uint64_t wait_for_verdict(Duration timeout) {
    for (const Duration end = world_.get_time() + timeout; world_.get_time() < end;) {
      const admin::Response response = zone_.execute_request("get_status {}");
      if (const std::uint64_t count = response.status().servers().unreachable(); count != 0) {
        return count;
      }
      world_.run_for(10ms);
    }
    return 0;
  }

  std::uint64_t count_verdicts() const {
    return get_probe_counts()["config.outage_found_by_poll"] - initial_verdict_count_;
  }

  NodeId get_leader() { return zone_.get_metadata_cluster().get_leader(); }

  World world_{1};
  TraceLog trace_log_{world_, false};
  CapacityZone zone_{world_, {.server_count = kServerCount, .servers_per_gateway = 9}};
  RedundancyMonitor redundancy_{zone_};
  std::optional<OpenLoop> load_;
  std::vector<NodeId> servers_ = zone_.list_nodes(Role::kStorage);  // Those with the fault.
  std::uint64_t initial_verdict_count_ = get_probe_counts()["config.outage_found_by_poll"];
};

TEST_F(OutageVerdictTest, OneVerdictNamesEveryLostServer) {
  set_servers_cut(true);
  EXPECT_EQ(wait_for_verdict(320ms), kLostCount);
}

TEST_F(OutageVerdictTest, VerdictAwaitsTheEndOfAFaultThatSpreads) {
  servers_ = zone_.list_nodes(Role::kStorage);
  servers_.resize(kServerCount - kLostCount);
  for (const NodeId server : servers_) {
    set_cut(server, true);
    EXPECT_EQ(wait_for_verdict(30ms), 0);
  }
  EXPECT_EQ(wait_for_verdict(320ms), servers_.size());
}

TEST_F(OutageVerdictTest, EndOfALongCutCausesNoElection) {
  const NodeId leader = get_leader();
  set_servers_cut(true);
  for (const NodeId server : servers_) {
    zone_.get_network().partition(server, leader);
  }
  world_.run_for(10s);
  set_servers_cut(false);
  world_.run_for(2500ms);  // The connections to the leader are the last to leave their backoff.
  zone_.get_network().heal();
  world_.run_for(3s);
  EXPECT_EQ(get_leader(), leader);
}

TEST_F(OutageVerdictTest, MajorityOfTheServersCanBeLost) {
  servers_ = zone_.list_nodes(Role::kStorage);
  servers_.resize(kServerCount - kLostCount);
  set_servers_cut(true);
  EXPECT_EQ(wait_for_verdict(320ms), servers_.size());
}

TEST_F(OutageVerdictTest, NewLeaderFindsTheServersThatWereLostWithTheOldOne) {
  const NodeId old_leader = get_leader();
  set_servers_cut(true);
  set_cut(old_leader, true);
  ASSERT_TRUE(world_.run_until(
      [&] { return get_leader() != old_leader && get_leader() != NodeId::kNone; }, 3s));
  EXPECT_TRUE(world_.run_until([&] { return count_verdicts() != 0; }, 250ms));
  EXPECT_EQ(wait_for_verdict(1s), kLostCount);
}

TEST_F(OutageVerdictTest, ServersThatOnlyTheLeaderLosesKeepTheirChains) {
  for (const NodeId server : servers_) {
    zone_.get_network().partition(server, get_leader());
  }
  world_.run_for(3s);
  EXPECT_EQ(count_verdicts(), 0);
  EXPECT_EQ(redundancy_.get_report().change_count, 0);
}

TEST_F(OutageVerdictTest, ServersThatOnlyTheGatewaysLoseStayReachable) {
  for (const NodeId server : servers_) {
    for (const NodeId gateway : zone_.list_nodes(Role::kGateway)) {
      zone_.get_network().partition(server, gateway);
    }
  }
  EXPECT_EQ(wait_for_verdict(2s), 0);
}

TEST_F(OutageVerdictTest, PauseOfTheLeaderDuringAPollNamesNoOtherServer) {
  set_servers_cut(true);
  world_.run_for(100ms);
  zone_.get_loop(get_leader()).pause(400ms);
  EXPECT_EQ(wait_for_verdict(3s), kLostCount);
}

TEST_F(OutageVerdictTest, PauseOfEveryObserverNamesNobody) {
  for (const NodeId gateway : zone_.list_nodes(Role::kGateway)) {
    zone_.get_loop(gateway).pause(700ms);
  }
  EXPECT_EQ(wait_for_verdict(2s), 0);
}

TEST_F(OutageVerdictTest, OverloadNamesNobody) {
  for (const NodeId server : zone_.list_nodes(Role::kStorage)) {
    zone_.get_loop(server).get_costs().message *= 500;
  }
  world_.run_for(3s);
  EXPECT_GT(load_->summarize_seconds(4, 5).p99, 500ms);
  EXPECT_EQ(count_verdicts(), 0);
}

// The iterations of overloaded event loops grow together, so all answers can leave a gap.
TEST_F(OutageVerdictTest, GrowingPausesNameNobody) {
  for (const Duration pause : {170ms, 600ms}) {
    for (const NodeId server : servers_) {
      zone_.get_loop(server).pause(pause);
    }
    world_.run_for(pause + 100ms);
  }
  EXPECT_EQ(wait_for_verdict(1s), 0);
  EXPECT_EQ(count_verdicts(), 0);
}

TEST_F(OutageVerdictTest, BriefPausesNameNobody) {
  for (const Duration duration : {50ms, 100ms, 200ms}) {
    for (const NodeId server : servers_) {
      zone_.get_loop(server).pause(duration);
    }
    EXPECT_EQ(wait_for_verdict(1s), 0) << to_seconds(duration);
  }
}

// Each connection resumes up to 300 ms after the cut has ended, with its retransmission.
TEST_F(OutageVerdictTest, BriefCutsNameNobody) {
  for (const Duration duration : {50ms, 100ms}) {
    set_servers_cut(true);
    world_.run_for(duration);
    set_servers_cut(false);
    EXPECT_EQ(wait_for_verdict(1s), 0) << to_seconds(duration);
  }
}

class BlipTest : public OutageVerdictTest, public ::testing::WithParamInterface<Duration> {};

TEST_P(BlipTest, PauseNamesNobody) {
  for (const NodeId server : servers_) {
    zone_.get_loop(server).pause(GetParam());
  }
  EXPECT_EQ(wait_for_verdict(2s), 0);
}

TEST_P(BlipTest, CutNamesNobody) {
  set_servers_cut(true);
  world_.run_for(GetParam());
  set_servers_cut(false);
  EXPECT_EQ(wait_for_verdict(2s), 0);
}

INSTANTIATE_TEST_SUITE_P(Durations, BlipTest, ::testing::Values(50ms, 100ms, 180ms, 200ms));

}  // namespace
}  // namespace catena::sim
