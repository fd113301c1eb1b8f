// Open bugs. Each test asserts that a target is still missed, so that it reports a fix.

#include <gtest/gtest.h>

#include "sim/capacity/storm.h"
#include "sim/capacity/test_zone.h"
#include "sim/cluster/trace.h"

namespace catena::sim {
namespace {

constexpr int kSlowdownFactor = 20;  // Lets a small zone saturate its processors.

StormOptions make_mass_cut_options() {
  return {.zone = {.server_count = 18},
          .load = {.requests_per_server = 80},
          .fault_duration = 8s,
          .heal_timeout = 6s};
}

void multiply_costs(ProcessorCosts& costs, int factor) {
  for (Duration* cost : {&costs.iteration, &costs.message, &costs.kibibyte, &costs.connection}) {
    *cost *= factor;
  }
}

TEST(ExpectedFailureTest, MassCutSlowsUntouchedVolumes) {
  StormOptions options = make_mass_cut_options();
  multiply_costs(options.zone.costs, kSlowdownFactor);
  const StormResult result = run_storm(options);
  EXPECT_GT(result.onset_ratio, 1.2);
  EXPECT_GT(result.heal_ratio, 1.2);
}

// The leader has as much work as with 120,000 volumes.
TEST(ExpectedFailureTest, MassCutStallsTouchedVolumesWhileTheLeaderIsBusy) {
  StormOptions options = make_mass_cut_options();
  options.zone.config_costs.kibibyte *= 100;
  EXPECT_GT(to_seconds(run_storm(options).resume_p99), 3);
}

TEST(ExpectedFailureTest, ReturningServerRaisesTheLatency) {
  ExperimentOptions options = make_four_host_options();
  options.load.volume_blocks = 256;
  options.load.requests_per_server = 110;
  multiply_costs(options.zone.costs, kSlowdownFactor);
  EXPECT_GT(run_scenario("crash", options).heal_ratio, 1.5);
}

TEST(ExpectedFailureTest, TwoSlowHostsStayInTheirChains) {
  EXPECT_GT(run_scenario("short-of-cpu", make_four_host_options()).fault_ratio, 1.5);
}

TEST(ExpectedFailureTest, CrashBesideFaultyLinksOfTheLeaderStallsForSeconds) {
  ExperimentOptions options = make_four_host_options();
  options.fault_seconds = 6;
  options.heal_seconds = 1;
  EXPECT_GT(to_seconds(run_scenario("leader-partial-cut", options).longest_request), 3);
}

// The lag of the other hosts raises the threshold of a verdict for several seconds.
TEST(ExpectedFailureTest, HangAfterAPauseOfMostHostsIsDetectedLate) {
  const auto start_fault = [](FaultContext& context) {
    get_scenario("mass-blip").start_fault(context);
    context.zone.get_world().get_loop().start_timer(
        2s, [&context] { get_scenario("hang").start_fault(context); });
  };
  ExperimentOptions options = make_four_host_options();
  options.share = 0.5;
  const Scenario scenario{
      .name = "late-hang", .target = Target::kSilence, .start_fault = start_fault};
  EXPECT_GT(to_seconds(run_experiment(scenario, options).longest_request), 0.3);
}

// Every process has the same pauses, of up to 200 ms. About every second run has a verdict.
TEST(ExpectedFailureTest, RandomPausesDropHealthyServers) {
  ExperimentOptions options = make_four_host_options();
  options.noise = 2ms;
  while (run_scenario("no-fault", options).healthy_dropped_count == 0) {
    ASSERT_LT(++options.seed, 20);
  }
}

// The gateways have too few requests to measure their usual latency.
TEST(ExpectedFailureTest, StarvedHostLeavesItsChainsInALightlyLoadedZone) {
  ExperimentOptions options{.zone = {.server_count = 18},
                            .load = {.volumes_per_server = 10, .requests_per_server = 10},
                            .fault_seconds = 30,
                            .starved_share = 0.2};
  while (run_scenario("no-fault", options).healthy_dropped_count == 0) {
    ASSERT_LT(++options.seed, 20);
  }
}

// The busiest volume has one copy left, and the only server for a second one loses large packets.
// A write waits for over 2 s after the return.
TEST(ExpectedFailureTest, WriteWaitsForAFaultyLastResortAfterAHealthyServerHasReturned) {
  constexpr Duration kReturnDelay = 1s;
  VolumeId busiest_volume = 0;
  Duration longest_latency{0};
  const auto start_fault = [&](FaultContext& context) {
    context.load.set_observer([&](VolumeId volume, Duration, Duration latency) {
      if (volume == busiest_volume) {
        longest_latency = std::max(longest_latency, latency);
      }
    });
    busiest_volume = context.load.get_busiest_volume();
    CapacityZone& zone = context.zone;
    const std::vector<NodeId> members =
        context.redundancy.list_members(context.load.get_busiest_volume());
    // By then it has joined as a temporary member.
    zone.get_world().get_loop().start_timer(kReturnDelay / 2, [&zone, members] {
      for (const NodeId server : zone.list_nodes(Role::kStorage)) {
        if (std::ranges::count(members, server) == 0) {
          zone.get_link(server).options.max_message_size = 1400;
        }
      }
    });
    zone.stop_node(members[1]);
    zone.stop_node(members[2]);
    zone.get_world().get_loop().start_timer(kReturnDelay,
                                            [&zone, members] { zone.start_node(members[1]); });
  };
  ExperimentOptions options{.zone = {.server_count = 4, .servers_per_host = 1},
                            .load = {.volumes_per_server = 1, .requests_per_server = 5},
                            .fault_seconds = 15,
                            .heal_seconds = 1};
  const Scenario scenario{
      .name = "last-resort", .target = Target::kHeal, .start_fault = start_fault};
  for (; longest_latency < (kReturnDelay / 2) + 2s; ++options.seed) {
    ASSERT_LT(options.seed, 20);
    run_experiment(scenario, options);
  }
}

// A commit takes up to twice maximum_commit_latency, and a creation needs several in a row.
TEST(ExpectedFailureTest, SlowCommitsDelayAConfigChangeBeyondTwoSeconds) {
  World world(1);
  const TraceLog trace_log(world, false);
  CapacityZone zone(world, make_four_host_options().zone);
  world.run_for(3s);
  zone.get_metadata_cluster().get_options().maximum_commit_latency = 650ms;
  Duration longest_latency{0};
  for (int index = 0; index < 100; ++index) {
    const Duration start_time = world.get_time();
    zone.execute_request(fmt::format("create_volume {{ name: 'v{}' size_bytes: 4096 }}", index));
    longest_latency = std::max(longest_latency, world.get_time() - start_time);
  }
  EXPECT_GT(to_seconds(longest_latency), 2);
}

}  // namespace
}  // namespace catena::sim
