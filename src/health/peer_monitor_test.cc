#include "health/peer_monitor.h"

#include <gtest/gtest.h>

#include "health/probe_messages.h"
#include "health/report_timing.h"
#include "sim/runtime/process.h"
#include "wire/message_type.h"

namespace catena {
namespace {

constexpr NodeId kSuspect = make_node_id(Role::kStorage, 1);
constexpr NodeId kReference = make_node_id(Role::kStorage, 2);
constexpr Duration kTolerance = 100ms;

class DiscardingTransport final : public Transport {
 public:
  void set_handler(TransportHandler* /*handler*/) override {}
  void set_address(NodeId /*peer*/, std::string_view /*address*/) override {}
  void send(NodeId /*peer*/, Lane /*lane*/, MessageType /*type*/, ByteSpan /*header*/,
            const Buffer& /*first*/, const Buffer& /*second*/) override {
    ++message_count;
  }
  bool connect(NodeId /*peer*/, Lane /*lane*/) override { return true; }
  void disconnect(NodeId /*peer*/) override {}
  [[nodiscard]] std::size_t get_queued_bytes(NodeId /*peer*/, Lane /*lane*/) const override {
    return 0;
  }

  int message_count = 0;
};

class PeerMonitorTest : public testing::Test {
 protected:
  PeerMonitorTest() {
    set_tolerance(kTolerance);
    answer_probe(kReference, 1ms);
  }

  void set_tolerance(Duration tolerance) {
    proto::HealthPolicy policy;
    policy.set_tolerance_ns(tolerance.count());
    monitor_.set_policy(policy);
  }

  void answer_probe(NodeId server, Duration delay) {
    monitor_.probe_peer(server);
    world_.run_for(delay);
    monitor_.handle_message(server, MessageType::kPong, {});
  }

  // Returns the iterations of the loop in `duration`.
  std::int64_t count_wakeups(Duration duration) {
    sim::SimulatedLoop& loop = world_.get_loop();
    loop.get_costs().iteration = 1ns;
    const Duration consumed_time = loop.get_consumed_time();
    world_.run_for(duration);
    return (loop.get_consumed_time() - consumed_time) / 1ns;
  }

  sim::World world_{1};
  DiscardingTransport transport_;
  Duration reported_lag_{};
  int report_count_ = 0;
  PeerMonitor monitor_{
      world_.get_loop(), transport_, 1s, [this](const proto::HealthReport& report) {
        ++report_count_;
        reported_lag_ = report.peers().empty() ? 0ns : Duration(report.peers(0).lag_ns());
      }};
};

TEST_F(PeerMonitorTest, DelayThatHasEndedExceedsTheToleranceOnlyIfItRepeats) {
  answer_probe(kSuspect, 300ms);
  EXPECT_LT(reported_lag_, kTolerance);
  answer_probe(kSuspect, 300ms);
  EXPECT_GT(reported_lag_, kTolerance);
}

TEST_F(PeerMonitorTest, ToleratedDelayStaysToleratedWhenTheToleranceFalls) {
  answer_probe(kSuspect, 50ms);
  set_tolerance(20ms);
  monitor_.send_report();
  EXPECT_GT(reported_lag_, 0ms);
  EXPECT_LT(reported_lag_, 20ms);
}

TEST_F(PeerMonitorTest, DelayThatAllPeersShareIsNoLag) {
  for (int round = 0; round < 20; ++round) {
    answer_probe(kReference, 80ms);
    answer_probe(kSuspect, 80ms);
  }
  monitor_.send_report();
  EXPECT_EQ(reported_lag_, 0ms);
}

// After a partition, the peer may answer on a connection that only this node has given up.
TEST_F(PeerMonitorTest, ProbeWhoseAnswerIsLostAfterAnOutageLeavesNoLag) {
  monitor_.handle_connection_closed(kSuspect);
  world_.run_for(500ms);
  monitor_.handle_message(kSuspect, MessageType::kPing, {});
  world_.run_for(2s);
  monitor_.send_report();
  EXPECT_EQ(reported_lag_, 0ms);
}

TEST_F(PeerMonitorTest, LostProbeLeavesNoLagIfThePeerSendsNothingMore) {
  monitor_.handle_connection_closed(kSuspect);
  world_.run_for(2s);
  monitor_.send_report();
  EXPECT_EQ(reported_lag_, 0ms);
}

TEST_F(PeerMonitorTest, WaitBeforeAWatchCountsAsSilence) {
  monitor_.watch_peer(kSuspect, monitor_.get_watch_delay());
  world_.run_for(300ms);
  EXPECT_FALSE(monitor_.is_unreachable(kSuspect));
  world_.run_for(200ms);
  EXPECT_TRUE(monitor_.is_unreachable(kSuspect));
}

TEST_F(PeerMonitorTest, LagIsReportedWhenItReachesTheTolerance) {
  monitor_.probe_peer(kSuspect);
  world_.run_for(kTolerance + (2 * monitor_.get_tick_interval()));
  EXPECT_GE(reported_lag_, kTolerance);
}

TEST_F(PeerMonitorTest, OwnPauseIsNoLag) {
  monitor_.watch_peer(kSuspect);
  world_.run_for(kTolerance);
  monitor_.probe_peer(kSuspect);
  world_.get_loop().pause(2 * kTolerance);
  world_.run_for((2 * kTolerance) + 1ms);
  monitor_.send_report();
  EXPECT_LT(reported_lag_, kTolerance / 2);
}

TEST_F(PeerMonitorTest, LostPeersCostOnlyThePeriodicReports) {
  constexpr std::uint32_t kPeerCount = 3;
  const auto close_connections = [this] {
    for (std::uint32_t number = 10; number < 10 + kPeerCount; ++number) {
      monitor_.watch_peer(make_node_id(Role::kStorage, number));
      monitor_.handle_connection_closed(make_node_id(Role::kStorage, number));
    }
  };
  close_connections();
  world_.run_for(2s);
  report_count_ = 0;
  std::int64_t wakeup_count = 0;
  for (int attempt = 0; attempt < 2; ++attempt) {
    close_connections();
    wakeup_count += count_wakeups(2s);
  }
  EXPECT_NEAR(report_count_, 4s / kHealthReportInterval, 1);
  EXPECT_LE(wakeup_count, report_count_ + 4);
}

TEST_F(PeerMonitorTest, UnansweredProbeIsRepeated) {
  monitor_.probe_peer(kSuspect);
  const int message_count = transport_.message_count;
  world_.run_for(1100ms);
  EXPECT_EQ(transport_.message_count, message_count + 1);
}

TEST_F(PeerMonitorTest, ThrottledObserverProbesOnceASecondUnlessItTestsThePeer) {
  const auto count_probes = [this] {
    transport_.message_count = 0;
    for (int index = 0; index < 20; ++index) {
      monitor_.probe_peer(kSuspect);
      world_.run_for(45ms);
      monitor_.handle_message(kSuspect, MessageType::kPong, Buffer::copy_from(kProbeThrottle));
    }
    return transport_.message_count;
  };
  EXPECT_EQ(count_probes(), 1);
  EXPECT_EQ(count_probes(), 1);
  world_.run_for(500ms);
  proto::HealthPolicy policy;
  policy.add_tested_servers()->set_server(std::to_underlying(kSuspect));
  monitor_.set_policy(policy);
  EXPECT_GT(count_probes(), 10);
}

TEST_F(PeerMonitorTest, SilentPeerIsProbedForAsLongAsItCountsAsUnreachable) {
  monitor_.watch_peer(kSuspect);
  world_.run_for(5s);
  ASSERT_TRUE(monitor_.is_unreachable(kSuspect));
  const int message_count = transport_.message_count;
  world_.run_for(2s);
  EXPECT_GT(transport_.message_count, message_count);
  world_.run_for(5s);
  EXPECT_FALSE(monitor_.is_unreachable(kSuspect));
}

}  // namespace
}  // namespace catena
