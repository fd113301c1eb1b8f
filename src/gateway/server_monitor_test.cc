#include "gateway/server_monitor.h"

#include <gtest/gtest.h>

#include "gateway/gateway_fixture.h"

namespace catena {
namespace {

class ServerMonitorTest : public testing::Test {
 protected:
  // Returns the rounds of probes in one second of an overload, after its burst.
  std::size_t count_rounds(int request_rate) {
    proto::Volume volume;
    for (std::uint32_t number = 0; number < 3; ++number) {
      volume.add_members()->set_server(std::to_underlying(make_node_id(Role::kStorage, number)));
    }
    proto::HealthPolicy policy;
    policy.set_tolerance_ns(Duration(40ms).count());
    for (int second = 0; second < 3; ++second) {
      monitor_.set_policy(policy);
      transport_.messages.clear();
      for (int count = 0; count < request_rate; ++count) {
        monitor_.probe_chain(volume);
        world_.run_for(Duration(1s) / request_rate);
        monitor_.record_answer(volume, 20ms);
        for (const proto::Member& member : volume.members()) {
          monitor_.get_peers().handle_message(NodeId{member.server()}, MessageType::kPong, {});
        }
      }
    }
    return transport_.take_messages(MessageType::kProbeRequest).size() / 2;
  }

  sim::World world_{1};
  RecordingTransport transport_;
  ServerMonitor monitor_{world_.get_loop(), transport_, [](const proto::HealthReport&) {}};
};

TEST_F(ServerMonitorTest, RoundsOfProbesFollowTheRequestRateWithinBounds) {
  EXPECT_NEAR(count_rounds(100), 10, 1);
  EXPECT_NEAR(count_rounds(1000), 20, 1);
  EXPECT_NEAR(count_rounds(10000), 50, 1);
}

}  // namespace
}  // namespace catena
