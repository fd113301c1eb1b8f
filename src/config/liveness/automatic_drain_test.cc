// Servers that run, but too slowly, on the simulated cluster. All times are virtual.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sim/cluster/admin_client.h"
#include "sim/cluster/convergence.h"
#include "sim/cluster/workload.h"

namespace catena::sim {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::Property;

constexpr Duration kPauseDuration = 400ms;
constexpr Duration kLoadInterval = 450ms;

NodeId get_server(std::uint32_t number) { return make_node_id(Role::kStorage, number); }

class SlowZone {
 public:
  explicit SlowZone(const ClusterOptions& options, int volume_count = 24,
                    std::uint64_t block_count = 4)
      : cluster_(world_, options) {
    world_.run_for(2s);
    for (int index = 0; index < volume_count; ++index) {
      workload_.create_volume(block_count, {make_node_id(Role::kGateway, 0)}, {});
    }
    workload_.wait_until_idle("volume creation");
    for (Guest& guest : workload_.get_guests()) {
      guest.write({0, block_count * kBlockSize / kSectorSize});
    }
    workload_.wait_until_idle("prefill");
    execute_request("set_setting { key: 'recovery.rebalance' value: 'false' }");
  }

  // Writes to every volume, while `slow_servers` run for only a ninth of the time. Returns the
  // number of intervals at whose end a write was still waiting for them.
  int run_load(Duration duration, const std::vector<NodeId>& slow_servers) {
    int slow_interval_count = 0;
    for (const Duration end = world_.get_time() + duration; world_.get_time() < end;) {
      for (const NodeId server : slow_servers) {
        cluster_.get_node(server).process->get_loop().pause(kPauseDuration);
      }
      for (Guest& guest : workload_.get_guests()) {
        if (guest.is_idle()) {
          guest.write({0, 8});
        }
      }
      world_.run_for(kPauseDuration - 1ms);
      slow_interval_count += workload_.is_idle() ? 0 : 1;
      world_.run_for(kLoadInterval - kPauseDuration);
    }
    return slow_interval_count;
  }

  void execute_request(const std::string& text) {
    ASSERT_TRUE(execute_admin_request(cluster_, parse_admin_request(text))) << text;
  }

  Cluster& get_cluster() { return cluster_; }
  admin::ClusterStatus get_status() { return get_cluster_status(cluster_); }
  std::uint64_t get_draining_count() { return get_status().servers().draining(); }

 private:
  World world_{1};
  Cluster cluster_;
  Workload workload_{cluster_};
};

TEST(AutomaticDrainTest, SlowServerIsEmptiedAndStaysOutUntilItIsReadmitted) {
  SlowZone zone({.server_count = 8, .rack_count = 4});
  const NodeId server = get_server(0);
  EXPECT_GT(zone.run_load(5s, {server}), 0);
  EXPECT_EQ(zone.run_load(35s, {server}), 0);
  EXPECT_THAT(zone.get_status().problems(),
              Contains(Property(&admin::Problem::kind, "server_slow")));
  EXPECT_EQ(zone.get_draining_count(), 0);
  zone.run_load(20s, {server});
  Cluster& cluster = zone.get_cluster();
  cluster.stop_node(cluster.get_metadata_cluster().get_leader(), StopMode::kCrash);
  zone.run_load(10s, {server});
  EXPECT_EQ(zone.run_load(200s, {server}), 0);

  wait_until_healthy(cluster);
  const admin::ClusterStatus status = zone.get_status();
  ASSERT_EQ(status.problems_size(), 1);
  EXPECT_THAT(status.problems(0).reason(), HasSubstr("ms are tolerated; it has 0 replicas"));
  EXPECT_EQ(status.problems(0).command(), fmt::format("catena server add {}", server));
  zone.execute_request(fmt::format("add_server {{ server: '{}' }}", server));
  EXPECT_EQ(zone.get_draining_count(), 0);
  EXPECT_EQ(zone.get_status().problems_size(), 0);
}

TEST(AutomaticDrainTest, SlowServerLeavesStalledChainsBeforeItsDataIsCopied) {
  SlowZone zone({.server_count = 8, .rack_count = 4}, 24, 64);
  zone.execute_request("set_setting { key: 'recovery.zone_bandwidth' value: '32K' }");
  zone.run_load(52s, {get_server(0)});
  EXPECT_EQ(zone.run_load(10s, {get_server(0)}), 0);
  const admin::ClusterStatus::Volumes volumes = zone.get_status().volumes();
  EXPECT_GT(volumes.by_copy_count(2), 0);
  EXPECT_EQ(volumes.by_copy_count(0) + volumes.by_copy_count(1), 0);
}

TEST(AutomaticDrainTest, SlownessOfManyServersDrainsAndEvictsNone) {
  SlowZone zone({.server_count = 8, .rack_count = 4});
  const std::uint64_t change_count = zone.get_status().config().completed_chain_changes();
  zone.run_load(200s, {get_server(0), get_server(1)});
  EXPECT_EQ(zone.get_draining_count(), 0);
  EXPECT_EQ(zone.get_status().config().completed_chain_changes(), change_count);
}

TEST(AutomaticDrainTest, SlowestServerStaysWhileWritesAreSlowEverywhere) {
  SlowZone zone({.server_count = 8, .rack_count = 4}, 96);
  for (const NodeId server : zone.get_cluster().list_nodes(Role::kStorage)) {
    MemoryDiskFaults& faults = zone.get_cluster().get_node(server).disk->get_faults();
    faults.min_latency = faults.max_latency = 110ms;
  }
  zone.run_load(90s, {get_server(0)});
  EXPECT_EQ(zone.get_draining_count(), 0);
}

TEST(AutomaticDrainTest, WrongVerdictsStopAtTwoRacksUntilAnOperatorConfirmsOne) {
  SlowZone zone({.server_count = 24, .rack_count = 6}, 48);
  for (std::uint32_t number = 0; number < 3; ++number) {
    zone.run_load(60s, {get_server(number)});
  }
  const admin::ClusterStatus status = zone.get_status();
  EXPECT_EQ(status.servers().draining(), 2);
  ASSERT_EQ(status.problems_size(), 3);
  EXPECT_THAT(status.problems(2).reason(), HasSubstr("the limit of automatic drains"));
  zone.execute_request(fmt::format("drain_server {{ server: '{}' }}", get_server(0)));
  zone.run_load(2s, {get_server(2)});
  EXPECT_EQ(zone.get_draining_count(), 3);
}

TEST(AutomaticDrainTest, SlowServersThatAreNotDrainedAreReplacedLikeUnreachableOnes) {
  SlowZone zone({.server_count = 8, .rack_count = 8}, 48);
  zone.execute_request("set_setting { key: 'recovery.automatic_drain' value: 'false' }");
  zone.execute_request("set_setting { key: 'recovery.replace_delay' value: '1m' }");
  const std::vector<NodeId> slow_servers{get_server(0), get_server(1)};
  EXPECT_GT(zone.run_load(50s, slow_servers), 100);
  EXPECT_EQ(zone.get_status().recovery().new_copies_started(), 0);
  EXPECT_GT(zone.get_status().volumes().by_copy_count(2), 0);
  zone.run_load(50s, slow_servers);
  EXPECT_EQ(zone.run_load(10s, slow_servers), 0);
  EXPECT_EQ(zone.get_draining_count(), 0);
  EXPECT_EQ(zone.get_status().volumes().by_copy_count(3), 48);
}

TEST(AutomaticDrainTest, OnlyServerOfOneOfThreeRacksIsNotDrained) {
  SlowZone zone({.server_count = 5, .rack_count = 3, .slot_count = 64});
  zone.run_load(60s, {get_server(2)});
  const admin::ClusterStatus status = zone.get_status();
  EXPECT_EQ(status.servers().draining(), 0);
  ASSERT_EQ(status.problems_size(), 1);
  EXPECT_THAT(status.problems(0).reason(), HasSubstr("too few servers or racks"));
}

TEST(AutomaticDrainTest, ServerIsNotDrainedIntoAFullZone) {
  SlowZone zone({.server_count = 4, .rack_count = 4, .capacity_blocks = 512}, 28, 16);
  zone.run_load(60s, {get_server(0)});
  const admin::ClusterStatus status = zone.get_status();
  EXPECT_EQ(status.servers().draining(), 0);
  ASSERT_EQ(status.problems_size(), 1);
  EXPECT_THAT(status.problems(0).reason(), HasSubstr("too little free space"));
}

TEST(AutomaticDrainTest, DrainIsCancelledWhenAVolumeNeedsTheServerForItsThirdCopy) {
  SlowZone zone({.server_count = 4, .rack_count = 4});
  zone.run_load(60s, {get_server(0)});
  ASSERT_EQ(zone.get_draining_count(), 1);
  decommission_server(zone.get_cluster(), get_server(1));
  wait_until_healthy(zone.get_cluster());
  zone.run_load(100s, {get_server(0)});
  EXPECT_EQ(zone.get_draining_count(), 0);
}

}  // namespace
}  // namespace catena::sim
