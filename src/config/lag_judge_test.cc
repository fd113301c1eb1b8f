#include "config/lag_judge.h"

#include "config/zone_fixture.h"

namespace catena::config {
namespace {

constexpr Duration kInterval = 10ms;
constexpr std::uint64_t kMedianWork = 10;  // In each interval.
constexpr std::uint64_t kBusyWork = 14;

// The busiest server has just had a brief verdict.
class LagJudgeTest : public ZoneFixture {
 protected:
  LagJudgeTest() {
    run_zone(10s, 0ms, kBusyWork);
    run_zone(1s, 100ms, kBusyWork);
    EXPECT_TRUE(busy_server_.is_slow);
    run_zone(1s, 0ms, kBusyWork);
    EXPECT_FALSE(busy_server_.is_slow);
  }

  void run_zone(Duration duration, Duration busy_lag, std::uint64_t busy_work) {
    for (; duration > 0ns; duration -= kInterval) {
      world_.run_for(kInterval);
      for (std::uint32_t number = 1; number <= 5; ++number) {
        ServerState& server = zone_.get_server(make_node_id(Role::kStorage, number));
        proto::Heartbeat heartbeat = server.heartbeat;
        heartbeat.set_clock_ns(heartbeat.clock_ns() + kInterval.count());
        heartbeat.set_work_count(heartbeat.work_count() + (number == 1 ? busy_work : kMedianWork));
        judge_.record_work(server, heartbeat);
        server.heartbeat = heartbeat;
        server.heartbeat_time = zone_.get_time();
        server.liveness = Liveness::kReachable;
        server.record.set_disk_id(number);
      }
      proto::HealthReport report;
      report.set_usual_latency_ns(Duration(1ms).count());
      proto::PeerLag& peer = *report.add_peers();
      peer.set_server(std::to_underlying(busy_server_.id));
      peer.set_lag_ns(busy_lag.count());
      judge_.handle_report(make_node_id(Role::kGateway, 1), report);
      judge_.handle_report(make_node_id(Role::kGateway, 2), report);
      judge_.judge_servers();
    }
  }

  LagJudge judge_{zone_};
  ServerState& busy_server_ = zone_.get_server(make_node_id(Role::kStorage, 1));
};

TEST_F(LagJudgeTest, ServerThatLagsAgainAtItsUsualWorkStays) {
  run_zone(10s, 100ms, kBusyWork);
  EXPECT_FALSE(busy_server_.is_slow);
}

TEST_F(LagJudgeTest, ServerThatLagsAgainAndCompletesLessWorkIsSlow) {
  run_zone(2s, 100ms, kBusyWork * 3 / 4);
  EXPECT_TRUE(busy_server_.is_slow);
}

}  // namespace
}  // namespace catena::config
