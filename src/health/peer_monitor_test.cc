#include "health/peer_monitor.h"

#include <gtest/gtest.h>

#include <map>

#include "health/probe_messages.h"
#include "sim/runtime/world.h"
#include "wire/message_type.h"

namespace catena {
namespace {

constexpr NodeId kFirstPeer = make_node_id(Role::kStorage, 1);
constexpr NodeId kSecondPeer = make_node_id(Role::kStorage, 2);

// Answers each probe after the peer's entry in `round_trips_`.
class PeerMonitorTest : public testing::Test, public Transport {
 protected:
  void set_handler(TransportHandler* /*handler*/) override {}
  void set_address(NodeId /*peer*/, std::string_view /*address*/) override {}
  void send(NodeId peer, Lane /*lane*/, MessageType /*type*/, ByteSpan /*header*/,
            const Buffer& /*first*/, const Buffer& /*second*/) override {
    loop_.post(world_.get_time() + round_trips_.at(peer),
               [this, peer] { monitor_.handle_message(peer, MessageType::kPong, {}); });
  }
  bool connect(NodeId /*peer*/, Lane /*lane*/) override { return true; }
  void disconnect(NodeId /*peer*/) override {}
  [[nodiscard]] std::size_t get_queued_bytes(NodeId /*peer*/, Lane /*lane*/) const override {
    return 0;
  }

  void probe_peers() {
    for (const auto& [peer, round_trip] : round_trips_) {
      monitor_.probe_peer(peer);
    }
  }

  Duration get_reported_lag(NodeId server) {
    monitor_.send_report();
    const auto peer =
        std::ranges::find(report_.peers(), std::to_underlying(server), &proto::PeerLag::server);
    return peer == report_.peers().end() ? 0ns : Duration(peer->lag_ns());
  }

  sim::World world_{1};
  sim::SimulatedLoop loop_{world_};
  std::map<NodeId, Duration> round_trips_{{kFirstPeer, 1ms}, {kSecondPeer, 1ms}};
  proto::HealthReport report_;
  PeerMonitor monitor_{loop_, *this, 1s,
                       [this](proto::HealthReport report) { report_ = std::move(report); }};
};

TEST_F(PeerMonitorTest, LagOfASinglePauseEndsWithIt) {
  round_trips_[kFirstPeer] = 600ms;
  probe_peers();
  world_.run_for(599ms);
  EXPECT_GT(get_reported_lag(kFirstPeer), 2 * monitor_.get_tolerance());
  world_.run_for(2ms);
  EXPECT_LT(get_reported_lag(kFirstPeer), monitor_.get_tolerance() / 2);
}

TEST_F(PeerMonitorTest, EarlierFailuresDoNotHideANewOne) {
  for (std::uint32_t number = 10; number < 30; ++number) {
    round_trips_[make_node_id(Role::kStorage, number)] = 1h;
  }
  probe_peers();
  world_.run_for(2s);
  round_trips_[kFirstPeer] = 1h;
  probe_peers();
  for (int step = 0; step < 4; ++step) {
    world_.run_for(500ms);
    EXPECT_GT(get_reported_lag(kFirstPeer), monitor_.get_tolerance());
  }
}

TEST_F(PeerMonitorTest, OverloadedObserverReportsLateProbesNoLongerThanAnIdleOne) {
  round_trips_[kFirstPeer] = 600ms;
  for (int probe_index = 0; probe_index < 6; ++probe_index) {
    probe_peers();
    world_.run_for(599ms);
  }
  round_trips_[kFirstPeer] = 1ms;
  world_.run_for(120ms);
  EXPECT_GT(get_reported_lag(kFirstPeer), 2 * monitor_.get_tolerance());

  for (int pause_index = 0; pause_index < 6; ++pause_index) {
    loop_.pause(499ms);
    world_.run_for(500ms);
  }
  EXPECT_EQ(get_reported_lag(kFirstPeer), 0ns);
}

}  // namespace
}  // namespace catena
