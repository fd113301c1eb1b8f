#include <gtest/gtest.h>

#include "sim/capacity/test_zone.h"

namespace catena::sim {
namespace {

TEST(CapacityTest, ProcessorTimeDelaysTheNextIteration) {
  World world(1);
  SimulatedLoop loop(world);
  Duration second_time{0};
  loop.post(1ms, [&] { loop.consume_processor(5ms); });
  loop.post(2ms, [&] { second_time = world.get_time(); });
  world.run_for(1s);
  EXPECT_EQ(second_time, 6ms);
}

TEST(CapacityTest, LinkQueuesMessagesAndDropsThemWhenItsQueueIsFull) {
  World world(1);
  HostLinks links(world);
  const NodeId sender = make_node_id(Role::kStorage, 0);
  const NodeId receiver = make_node_id(Role::kStorage, 1);
  links.attach_node(sender, links.add_link({.bytes_per_second = 1e6, .max_queue_delay = 1500us}));
  links.attach_node(receiver, links.add_link({}));
  EXPECT_EQ(links.transmit_message(sender, receiver, 910), 1ms);
  EXPECT_EQ(links.transmit_message(sender, receiver, 910), 2ms);
  EXPECT_EQ(links.transmit_message(sender, receiver, 910), std::nullopt);
}

TEST(CapacityTest, DiskServesOneRequestPerChannel) {
  World world(1);
  DiskDevice device{.size = kMiB};
  QueuedDisk disk(world.get_loop(), device, {.channel_count = 1, .flush_latency = 1ms});
  int completed_count = 0;
  for (int count = 0; count < 100; ++count) {
    disk.flush([&](const Status&) { ++completed_count; });
  }
  world.run_for(50ms);
  EXPECT_NEAR(completed_count, 50, 5);
}

ExperimentResult run_small_zone(std::string_view name, Duration failure_timeout) {
  const ExperimentOptions options{.zone = {.server_count = 8,
                                           .servers_per_host = 1,
                                           .servers_per_gateway = 4,
                                           .failure_timeout = failure_timeout},
                                  .load = {.volumes_per_server = 4, .requests_per_server = 300},
                                  .fault_seconds = 3,
                                  .heal_seconds = 4};
  return run_scenario(name, options);
}

class GrayFaultTest : public ::testing::TestWithParam<std::string_view> {};

TEST_P(GrayFaultTest, OnlyTheFaultyServerLeavesAndLatencyIsNormalAfterTwoSeconds) {
  const ExperimentResult result = run_small_zone(GetParam(), 1s);
  EXPECT_LT(result.longest_request, 500ms);
  EXPECT_LT(result.fault_ratio, 1.5);
  EXPECT_EQ(result.healthy_dropped_count, 0);
  EXPECT_EQ(result.redundancy.single_copy_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Scenarios, GrayFaultTest,
                         ::testing::Values("hang", "short-pauses", "delay", "slow-disk",
                                           "large-packets", "no-receive"));

TEST(CapacityTest, HostThatReturnsFromACutStallsNoChain) {
  EXPECT_LT(run_scenario("cut", make_four_host_options()).longest_request, 100ms);
}

TEST(CapacityTest, MoveOfAVolumeDoesNotWaitForAHungDisk) {
  const auto start_fault = [](FaultContext& context) {
    std::vector<NodeId> members =
        context.redundancy.list_members(context.load.get_busiest_volume());
    std::erase(members, context.victim);
    context.zone.execute_request(fmt::format("drain_server {{ server: '{}' }}", members.front()));
    get_scenario("hung-disk").start_fault(context);
  };
  ExperimentOptions options = make_four_host_options();
  options.load = {.volumes_per_server = 4, .requests_per_server = 100};
  options.zone.servers_per_gateway = 6;
  options.heal_seconds = 1;
  const Scenario scenario{.name = "move", .target = Target::kGrayFault, .start_fault = start_fault};
  for (options.seed = 1; options.seed <= 3; ++options.seed) {
    EXPECT_LT(run_experiment(scenario, options).longest_request, 1s) << "seed=" << options.seed;
  }
}

// Every process pauses ten times a second, for up to 800 ms.
TEST(CapacityTest, BusyProcessorsDoNotHideASlowDisk) {
  const ExperimentOptions options{.zone = {.server_count = 18, .servers_per_gateway = 9},
                                  .load = {.volumes_per_server = 20, .requests_per_server = 40},
                                  .baseline_seconds = 10,
                                  .fault_seconds = 30,
                                  .heal_seconds = 1,
                                  .noise = 8ms};
  const ExperimentResult result = run_scenario("throttled-disk", options);
  EXPECT_EQ(result.redundancy.dropped_servers.size() - result.healthy_dropped_count, 1);
}

class NoVerdictTest : public ::testing::TestWithParam<std::string_view> {};

TEST_P(NoVerdictTest, NoChainChanges) {
  EXPECT_EQ(run_small_zone(GetParam(), 1s).redundancy.change_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Scenarios, NoVerdictTest,
                         ::testing::Values("hot-volume", "paused-gateway", "paused-leader"));

class FailureTimeoutTest : public ::testing::TestWithParam<Duration> {};

TEST_P(FailureTimeoutTest, HealthyZoneChangesNoChain) {
  EXPECT_EQ(run_small_zone("no-fault", GetParam()).redundancy.change_count, 0);
}

TEST_P(FailureTimeoutTest, ZoneHealsAfterACrash) {
  const ExperimentResult result = run_small_zone("crash", GetParam());
  EXPECT_LT(result.longest_request, 1s);
  EXPECT_EQ(result.healthy_dropped_count, 0);
  EXPECT_EQ(result.final_degraded_count, 0);
}

INSTANTIATE_TEST_SUITE_P(DocumentedRange, FailureTimeoutTest,
                         ::testing::Values(100ms, 200ms, 10min));

}  // namespace
}  // namespace catena::sim
