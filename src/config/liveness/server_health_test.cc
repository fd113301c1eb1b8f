// Failure detection and retries in a zone whose network is overloaded. All times are virtual.

#include <gtest/gtest.h>

#include <map>

#include "base/probe.h"
#include "sim/cluster/convergence.h"
#include "sim/cluster/workload.h"
#include "wire/message_type.h"

namespace catena::sim {
namespace {

constexpr int kVolumeCount = 40;
constexpr std::size_t kCutServerCount = 12;

std::uint64_t get_eviction_count() { return get_probe_counts()["config.server_evicted"]; }

class LargeFaultTest : public ::testing::Test {
 protected:
  LargeFaultTest() {
    world_.run_for(2s);
    for (int index = 0; index < kVolumeCount; ++index) {
      workload_.create_volume(16, {make_node_id(Role::kGateway, 0)}, {});
    }
    workload_.wait_until_idle("volume creation");
    run_load(30s);
  }

  void run_load(Duration duration) {
    for (const Duration end = world_.get_time() + duration; world_.get_time() < end;) {
      for (Guest& guest : workload_.get_guests()) {
        guest.write({0, 8});
      }
      world_.run_for(500ms);
    }
  }

  // Separates all servers from each other, but not from the config service.
  void block_server_links() {
    for (const NodeId sender : servers_) {
      for (const NodeId receiver : servers_) {
        cluster_.get_network().block_link(sender, receiver);
      }
    }
  }

  // Blocks the servers' links for 4 s, and continues the load for 10 s after that.
  void run_link_outage() {
    block_server_links();
    run_load(4s);
    cluster_.get_network().heal();
    run_load(10s);
  }

  // Delays a tenth of all messages, and those behind them on their connections.
  void congest_network(Duration maximum_delay) {
    NetworkOptions& options = cluster_.get_network().get_options();
    options.delay_probability = 0.1;
    options.maximum_delay = maximum_delay;
  }

  World world_{1};
  Cluster cluster_{world_, {.server_count = 40, .rack_count = 10}};
  Workload workload_{cluster_};
  std::vector<NodeId> servers_ = cluster_.list_nodes(Role::kStorage);
};

TEST_F(LargeFaultTest, CongestionAfterManyFailuresEvictsNoServer) {
  const std::uint64_t initial_count = get_eviction_count();
  for (std::size_t index = 0; index < kCutServerCount; ++index) {
    cluster_.stop_node(servers_[index], StopMode::kCrash);
  }
  run_link_outage();
  EXPECT_EQ(get_eviction_count(), initial_count);
}

TEST_F(LargeFaultTest, CongestionOfEveryLinkEvictsFewServers) {
  const std::uint64_t initial_count = get_eviction_count();
  run_link_outage();
  EXPECT_LE(get_eviction_count() - initial_count, 8);
  workload_.wait_until_idle("writes after the congestion", 1s);
}

TEST_F(LargeFaultTest, CongestionThatAlsoDelaysHeartbeatsEvictsNoServer) {
  const std::uint64_t initial_count = get_eviction_count();
  congest_network(700ms);
  run_load(15s);
  run_link_outage();
  EXPECT_EQ(get_eviction_count(), initial_count);
}

TEST_F(LargeFaultTest, SilenceAmongSlowWritesEvictsNoServerWhileHeartbeatsAreTimely) {
  const std::uint64_t initial_count = get_eviction_count();
  for (const NodeId server : servers_) {
    MemoryDiskFaults& faults = cluster_.get_node(server).disk->get_faults();
    faults.min_latency = faults.max_latency = 400ms;
  }
  run_load(15s);
  run_link_outage();
  EXPECT_EQ(get_eviction_count(), initial_count);
}

TEST_F(LargeFaultTest, CongestionLengthensTheHeartbeatTimeoutButDelaysNoVerdictOnACrash) {
  congest_network(900ms);
  run_load(15s);
  cluster_.get_network().get_options().delay_probability = 0;
  cluster_.get_node(servers_[0]).process->get_loop().pause(1h);
  cluster_.stop_node(servers_[1], StopMode::kCrash);
  run_load(2s);
  EXPECT_EQ(get_cluster_status(cluster_).servers().unreachable(), 1);
  run_load(5s);
  EXPECT_EQ(get_cluster_status(cluster_).servers().unreachable(), 2);
}

TEST_F(LargeFaultTest, PartialPartitionConvergesInACongestedZone) {
  congest_network(700ms);
  run_load(15s);
  const auto& members = cluster_.get_metadata().find_volume(1)->volume().members();
  cluster_.get_network().block_link(NodeId{members[1].server()}, NodeId{members[2].server()});
  run_load(1s);
  workload_.wait_until_idle("writes across a failed link", 35s);
}

TEST_F(LargeFaultTest, RetryRateDoesNotGrowWithTheStalledVolumes) {
  for (int index = kVolumeCount; index < 8 * kVolumeCount; ++index) {
    workload_.create_volume(16, {make_node_id(Role::kGateway, 0)}, {});
  }
  workload_.wait_until_idle("volume creation");
  run_load(2s);
  for (const NodeId node : cluster_.list_nodes(Role::kConfig)) {
    cluster_.stop_node(node, StopMode::kCrash);
  }
  block_server_links();
  run_load(500ms);
  std::map<MessageType, std::size_t> gateway_message_counts;
  cluster_.set_message_observer([&](const Message& message) {
    gateway_message_counts[message.type] += get_role(message.sender) == Role::kGateway ? 1 : 0;
  });
  world_.run_for(10s);
  cluster_.set_message_observer(nullptr);
  EXPECT_GT(gateway_message_counts[MessageType::kWriteRequest], 0);
  EXPECT_LE(gateway_message_counts[MessageType::kWriteRequest], 10 * 100);
  EXPECT_LE(gateway_message_counts[MessageType::kPing], 15 * servers_.size());
}

}  // namespace
}  // namespace catena::sim
