// The heal that follows a mass fault.

#include <gtest/gtest.h>

#include "sim/capacity/redundancy_monitor.h"
#include "sim/capacity/storm.h"
#include "sim/cluster/trace.h"

namespace catena::sim {
namespace {

StormOptions make_light_load_options(Duration fault_duration) {
  return {.zone = {.server_count = 30},
          .load = {.requests_per_server = 28},
          .fault_duration = fault_duration};
}

// Idle chains keep their members in so short a cut, and their connections back off.
TEST(HealTest, ShortCutHealsWithin15SecondsAndNoRequestWaitsForABackoff) {
  const StormResult result = run_storm(make_light_load_options(4500ms));
  EXPECT_LT(result.longest_heal_request, 1s);
  EXPECT_LT(result.heal_time.value_or(1h), 15s);
  EXPECT_LT(result.heal_ratio, 1.2);
  EXPECT_EQ(result.new_copy_count, 0);
}

// The scheduler takes seconds to reactivate the idle chains, so requests reach many of them first.
TEST(HealTest, RequestToAnIdleChainWithARestartedMemberDoesNotWaitForTheStallThreshold) {
  StormOptions options = make_light_load_options(2s);
  options.is_restart = true;
  const StormResult result = run_storm(options);
  EXPECT_LT(result.heal_p99, 50ms);
  EXPECT_LT(result.heal_time.value_or(1h), 15s);
}

// The returned servers have been replaced, so replicas move back to them.
TEST(HealTest, KnownIssueRebalancingAfterALongOutageKeepsTheLatencyHigh) {
  StormOptions options{.zone = {.server_count = 12,
                                .settings = {{"recovery.replace_delay", "3s"},
                                             {"recovery.correlated_replace_delay", "3s"}}},
                       .load = {.volumes_per_server = 130, .requests_per_server = 60},
                       .share = 0.25,
                       .fault_duration = 30s,
                       .heal_timeout = 25s};
  ProcessorCosts& costs = options.zone.costs;
  for (Duration* cost : {&costs.iteration, &costs.message, &costs.kibibyte, &costs.connection}) {
    *cost *= 20;
  }
  EXPECT_GT(run_storm(options).latency_time.value_or(1h), 15s);
}

// With this failure timeout, as in a starved zone, the leader leaves the change to the slow head.
TEST(HealTest, SlowHeadDoesNotRejectTheServersThatRejoinItsOnlyCopy) {
  World world(1);
  const TraceLog trace_log(world, false);
  CapacityZone zone(world, {.server_count = 4, .servers_per_host = 1, .failure_timeout = 4s});
  const RedundancyMonitor redundancy(zone);
  world.run_for(10s);
  OpenLoop load(zone, {.volumes_per_server = 1, .requests_per_server = 10});
  const VolumeId volume = load.get_busiest_volume();
  const std::vector<NodeId> chain = redundancy.list_members(volume);
  load.start_arrivals();
  zone.stop_node(chain[1]);
  zone.stop_node(chain[2]);
  world.run_for(5s);
  load.set_load_factor(0);
  world.run_for(1s);
  ASSERT_EQ(redundancy.list_members(volume).size(), 2);
  const Epoch epoch = redundancy.get_metadata().find_volume(volume)->volume().epoch();
  zone.get_link(chain[0]).options.delay = 2500ms;
  zone.start_node(chain[1]);
  zone.start_node(chain[2]);
  EXPECT_TRUE(world.run_until([&] { return redundancy.list_members(volume).size() == 3; }, 60s));
  EXPECT_EQ(redundancy.get_metadata().find_volume(volume)->volume().epoch(), epoch + 1);
}

}  // namespace
}  // namespace catena::sim
