#include "config/liveness/slow_server_detector.h"

#include "config/liveness/health_machine.h"
#include "config/testing/leader_fixture.h"

namespace catena::config {
namespace {

constexpr std::uint32_t kServerCount = 5;
constexpr Duration kInterval = 10ms;
constexpr std::uint64_t kMedianWork = 10;  // In each interval.
constexpr std::uint64_t kBusyWork = 14;

class FirstVerdictTest : public LeaderFixture, public HealthListener {
 protected:
  void handle_server_update(const ServerState& /*server*/) override {}
  void handle_server_change(const ServerState& /*server*/) override {}

  // Returns the first.
  ServerState& add_servers() {
    for (std::uint32_t number = 1; number <= kServerCount; ++number) {
      const NodeId id = make_node_id(Role::kStorage, number);
      catalog_.change_server(id,
                             [number](proto::ServerRecord& record) { record.set_disk_id(number); });
      table_.add_server(catalog_.get_servers().at(id));
    }
    return table_.servers.begin()->second;
  }

  void run_zone(Duration duration, Duration busy_lag, std::uint64_t busy_work) {
    for (; duration > 0ns; duration -= kInterval) {
      world_.run_for(kInterval);
      for (std::uint32_t number = 1; number <= kServerCount; ++number) {
        ServerState& server = table_.get_server(make_node_id(Role::kStorage, number));
        proto::Heartbeat heartbeat = server.heartbeat;
        heartbeat.set_clock_ns(heartbeat.clock_ns() + kInterval.count());
        heartbeat.set_work_count(heartbeat.work_count() + (number == 1 ? busy_work : kMedianWork));
        detector_.record_work(server, heartbeat);
        server.heartbeat = heartbeat;
        server.heartbeat_time = table_.get_time();
        change_state(table_, server, HealthEvent::kContact);
      }
      proto::HealthReport report;
      report.set_usual_latency_ns(usual_latency_.count());
      report.set_tolerance_ns(observer_tolerance_.count());
      proto::PeerLag& peer = *report.add_peers();
      peer.set_server(std::to_underlying(busy_server_.id));
      peer.set_lag_ns(busy_lag.count());
      detector_.handle_report(make_node_id(observer_role_, 4), report);
      for (const std::uint32_t number : {2, 3}) {
        proto::PeerLag& other = *report.add_peers();
        other.set_server(std::to_underlying(make_node_id(Role::kStorage, number)));
        other.set_lag_ns(other_lag_.count());
      }
      detector_.handle_report(make_node_id(observer_role_, 5), report);
      detector_.classify_servers();
    }
  }

  ServerTable table_{process_.get_loop(), process_.get_transport(), catalog_, *this};
  SlowServerDetector detector_{table_};
  ServerState& busy_server_ = add_servers();
  Duration usual_latency_ = 1ms;  // The tolerance is then 40 ms.
  Role observer_role_ = Role::kGateway;
  Duration observer_tolerance_{};
  Duration other_lag_{};  // Of two other servers, for one observer.
};

TEST_F(FirstVerdictTest, LagThatIsCloseToTheUsualLatencyMustLast) {
  usual_latency_ = 600ms;
  run_zone(10s, 0ms, kMedianWork);
  run_zone(2s, 700ms, kMedianWork);
  EXPECT_FALSE(is_suspected(busy_server_));
  run_zone(2s, 700ms, kMedianWork);
  EXPECT_TRUE(is_suspected(busy_server_));
}

TEST_F(FirstVerdictTest, HostWhoseHeartbeatsAreAllLateIsStarvedWithoutAHighPeak) {
  usual_latency_ = 600ms;
  table_.heartbeat_delay = 40ms;
  table_.usual_heartbeat_delay = 5ms;
  run_zone(10s, 0ms, kMedianWork);
  busy_server_.peak_heartbeat_delay = 100ms;
  busy_server_.usual_heartbeat_delay = 50ms;
  run_zone(10s, 700ms, kMedianWork);
  EXPECT_FALSE(is_suspected(busy_server_));
  busy_server_.usual_heartbeat_delay = 5ms;
  run_zone(kInterval, 700ms, kMedianWork);
  EXPECT_TRUE(is_suspected(busy_server_));
}

TEST_F(FirstVerdictTest, StarvationExplainsNoLagOfADisk) {
  usual_latency_ = 600ms;
  table_.usual_heartbeat_delay = 5ms;
  busy_server_.usual_heartbeat_delay = 50ms;
  busy_server_.usual_disk_delay = 500ms;
  run_zone(10s, 0ms, kMedianWork);
  run_zone(4s, 700ms, kMedianWork);
  EXPECT_TRUE(is_suspected(busy_server_));
}

TEST_F(FirstVerdictTest, LagMustOutlastTheRecentPauses) {
  run_zone(10s, 0ms, kMedianWork);
  run_zone(100ms, 100ms, kMedianWork);
  run_zone(10s, 0ms, kMedianWork);
  run_zone(150ms, 150ms, kMedianWork);
  EXPECT_FALSE(is_suspected(busy_server_));
  run_zone(100ms, 250ms, kMedianWork);
  EXPECT_TRUE(is_suspected(busy_server_));
}

TEST_F(FirstVerdictTest, LagOfOverTheFailureTimeoutIsNoPause) {
  run_zone(10s, 0ms, kMedianWork);
  run_zone(3s, 3s, kMedianWork);
  run_zone(1min, 0ms, kMedianWork);
  run_zone(2 * kInterval, 50ms, kMedianWork);
  EXPECT_TRUE(is_suspected(busy_server_));
}

TEST_F(FirstVerdictTest, PauseIsForgottenWithinMinutes) {
  run_zone(10s, 0ms, kMedianWork);
  run_zone(100ms, 100ms, kMedianWork);
  run_zone(10min, 0ms, kMedianWork);
  run_zone(2 * kInterval, 50ms, kMedianWork);
  EXPECT_TRUE(is_suspected(busy_server_));
}

TEST_F(FirstVerdictTest, SlownessEndsWithThePauseThatCausedIt) {
  run_zone(10s, 0ms, kMedianWork);
  run_zone(100ms, 100ms, kMedianWork);
  ASSERT_TRUE(is_suspected(busy_server_));
  for (const auto& [id, server] : table_.servers) {
    EXPECT_TRUE(detector_.make_policy(id).tested_servers().empty());
  }
  run_zone(kInterval, table_.tolerance / 2, kMedianWork);
  EXPECT_FALSE(is_suspected(busy_server_));
}

TEST_F(FirstVerdictTest, LagThatDoesNotRiseAfterItsVerdictIsNoPause) {
  run_zone(10s, 0ms, kMedianWork);
  run_zone(100ms, 42ms, kMedianWork);
  ASSERT_TRUE(is_suspected(busy_server_));
  run_zone(200ms, 28ms, kMedianWork);
  EXPECT_TRUE(is_suspected(busy_server_));
}

TEST_F(FirstVerdictTest, LagFromBeforeAReturnIsNoEvidence) {
  run_zone(10s, 0ms, kMedianWork);
  change_state(table_, busy_server_, HealthEvent::kSilence);
  run_zone(2 * kInterval, 900ms, kMedianWork);
  EXPECT_FALSE(is_suspected(busy_server_));
  run_zone(100ms, 900ms, kMedianWork);
  EXPECT_TRUE(is_suspected(busy_server_));
}

TEST_F(FirstVerdictTest, LagThatIsCloseToThatOfOtherServersMustLast) {
  other_lag_ = 30ms;
  run_zone(10s, 0ms, kMedianWork);
  run_zone(2s, 50ms, kMedianWork);
  EXPECT_FALSE(is_suspected(busy_server_));
  run_zone(kInterval, 80ms, kMedianWork);
  EXPECT_TRUE(is_suspected(busy_server_));
}

TEST_F(FirstVerdictTest, LagWithinTheObserversEarlierToleranceIsNoEvidence) {
  observer_tolerance_ = 250ms;
  run_zone(10s, 100ms, kMedianWork);
  EXPECT_FALSE(is_suspected(busy_server_));
  run_zone(kInterval, 300ms, kMedianWork);
  EXPECT_TRUE(is_suspected(busy_server_));
}

TEST_F(FirstVerdictTest, LagBetweenServersUnderBulkLoadCountsOnlyIfLessWorkIsCompleted) {
  usual_latency_ = 0ms;
  observer_role_ = Role::kStorage;
  run_zone(10s, 0ms, kBusyWork);
  run_zone(10s, 800ms, kBusyWork);
  EXPECT_FALSE(is_suspected(busy_server_));
  run_zone(4s, 800ms, kMedianWork / 2);
  EXPECT_TRUE(is_suspected(busy_server_));
}

TEST_F(FirstVerdictTest, LagThatGatewaysSeeUnderBulkLoadCounts) {
  usual_latency_ = 0ms;
  run_zone(10s, 0ms, kBusyWork);
  run_zone(4s, 800ms, kBusyWork);
  EXPECT_TRUE(is_suspected(busy_server_));
}

TEST_F(FirstVerdictTest, LoadExplainsTheDecayOfItsLagButNoRise) {
  run_zone(10s, 0ms, kMedianWork);
  run_zone(500ms, 0ms, 10 * kMedianWork);
  run_zone(1s, 160ms, 10 * kMedianWork);
  run_zone(1s, 100ms, kMedianWork);
  EXPECT_FALSE(is_suspected(busy_server_));
  run_zone(kInterval, 200ms, kMedianWork);
  EXPECT_TRUE(is_suspected(busy_server_));
}

// An open bug: the usual work follows the load, which then explains no lag.
TEST_F(FirstVerdictTest, ExpectedFailureSlowlyRisingLoadCausesAVerdict) {
  for (std::uint64_t work = kMedianWork; work <= 4 * kMedianWork; ++work) {
    run_zone(1s, 0ms, work);
  }
  run_zone(1s, 100ms, 4 * kMedianWork);
  EXPECT_TRUE(is_suspected(busy_server_));
}

// The busiest server has just had a brief verdict.
class RepeatedVerdictTest : public FirstVerdictTest {
 protected:
  RepeatedVerdictTest() {
    run_zone(10s, 0ms, kBusyWork);
    run_zone(1s, 100ms, kBusyWork);
    EXPECT_TRUE(is_suspected(busy_server_));
    run_zone(1s, 0ms, kBusyWork);
    EXPECT_FALSE(is_suspected(busy_server_));
  }
};

TEST_F(RepeatedVerdictTest, ServerThatLagsAgainAtItsUsualWorkStays) {
  run_zone(10s, 100ms, kBusyWork);
  EXPECT_FALSE(is_suspected(busy_server_));
}

TEST_F(RepeatedVerdictTest, ServerThatLagsAgainAndCompletesLessWorkIsSlow) {
  run_zone(2s, 100ms, kBusyWork * 3 / 4);
  EXPECT_TRUE(is_suspected(busy_server_));
}

}  // namespace
}  // namespace catena::config
