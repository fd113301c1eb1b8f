// The read leases of a failed member during a chain change.

#include "sim/cluster/scenario_fixture.h"

namespace catena::sim {
namespace {

constexpr Duration kLeaseDuration = 20s;

class LeaseTest : public ScenarioTest {
 protected:
  // Leaves the tail with a lease for each gateway.
  LeaseTest() {
    start_cluster({.lease_duration = kLeaseDuration});
    fill_volume(kVolumeBlocks, {kFirstGateway, kSecondGateway});
    world_.run_for(kLeaseDuration);
    get_guest(0).read(kFirstBlock);
    get_guest(1).read(kFirstBlock);
    workload_->wait_until_idle("reads");
  }

  void isolate_from_config_service(NodeId node) {
    for (const NodeId config : cluster_->list_nodes(Role::kConfig)) {
      cluster_->get_network().partition(node, config);
    }
  }

  // Returns the latency of a write after a power loss of the tail.
  Duration measure_failover() {
    cluster_->stop_node(get_chain().back(), StopMode::kPowerLoss);
    const Duration start_time = world_.get_time();
    complete_write(kFirstBlock);
    return world_.get_time() - start_time;
  }
};

TEST_F(LeaseTest, ChangeDoesNotWaitForRevokedLeases) {
  EXPECT_LT(measure_failover(), kLeaseDuration / 4);
}

TEST_F(LeaseTest, ChangeWaitsForTheLeaseOfAGatewayThatDoesNotConfirm) {
  isolate_from_config_service(kSecondGateway);
  EXPECT_GT(measure_failover(), kLeaseDuration * 9 / 10);
}

TEST_F(LeaseTest, RemovedServerAnswersNoReadAfterAPauseOfItsClock) {
  constexpr Duration kPauseDuration = 2 * kLeaseDuration;
  const NodeId tail = get_chain().back();
  Network& network = cluster_->get_network();
  const auto get_loop = [&](NodeId node) -> SimulatedLoop& {
    return cluster_->get_node(node).process->get_loop();
  };
  for (const NodeId node : {tail, kSecondGateway}) {
    network.isolate(node);
    get_loop(node).pause(kPauseDuration);
    get_loop(node).advance_clock(-kPauseDuration);
  }
  network.unblock_link(tail, kSecondGateway);
  network.unblock_link(kSecondGateway, tail);
  complete_write(kFirstBlock);
  ASSERT_TRUE(world_.run_until([&] { return !get_loop(tail).is_paused(); }, kPauseDuration));

  get_guest(1).read(kFirstBlock);
  world_.run_for(5s);
  EXPECT_FALSE(get_guest(1).is_idle());
  network.heal();
  check_healing();
}

}  // namespace
}  // namespace catena::sim
