// Servers that crash just after the exclusion of a mass crash has opened. Times are virtual.

#include <gtest/gtest.h>

#include "base/probe.h"
#include "sim/capacity/test_zone.h"
#include "sim/cluster/trace.h"
#include "wire/message_type.h"

namespace catena::sim {
namespace {

constexpr std::size_t kFirstCrashCount = 20;

class LateCrashTest : public ::testing::Test {
 protected:
  LateCrashTest() {
    world_.run_for(3s);
    load_.emplace(
        zone_,
        LoadOptions{.volumes_per_server = 250, .volume_blocks = 1, .requests_per_server = 100});
    load_->start_arrivals();
    world_.run_for(1s);
    get_probe_counts().clear();
  }

  // Returns the number of chains that their survivors have changed.
  std::uint64_t run_crashes(std::size_t late_crash_count) {
    const std::vector<NodeId> servers = zone_.list_nodes(Role::kStorage);
    // The closure waits for a hung participant, so no second exclusion replaces the first in time.
    zone_.get_loop(servers.back()).pause(2s);
    for (const NodeId server : std::span(servers).first(kFirstCrashCount)) {
      zone_.stop_node(server);
    }
    EXPECT_TRUE(
        world_.run_until([] { return get_probe_counts()["config.exclusion_opened"] != 0; }, 1s));
    for (const NodeId server : std::span(servers).subspan(kFirstCrashCount, late_crash_count)) {
      zone_.stop_node(server);
    }
    world_.run_for(900ms);
    EXPECT_GT(get_probe_counts()["config.exclusion_lost_participant"], 0);
    const std::uint64_t change_count = get_probe_counts()["config.exclusion_decision_adopted"];

    load_->set_load_factor(0);
    world_.run_for(2s);
    for (const NodeId server : servers) {
      zone_.start_node(server);
    }
    EXPECT_TRUE(world_.run_until([&] { return load_->get_pending_count() == 0; }, 10s));
    return change_count;
  }

  World world_{1};
  TraceLog trace_log_{world_, false};
  CapacityZone zone_{world_, {.server_count = 48, .servers_per_gateway = 24}};
  std::optional<OpenLoop> load_;
};

TEST_F(LateCrashTest, SurvivorsChangeTheirChainsAlthoughOneMoreServerCrashes) {
  EXPECT_GT(run_crashes(1), 500);
}

TEST_F(LateCrashTest, LeaderTakesOverAtOnceIfManyMoreServersCrash) {
  EXPECT_LT(run_crashes(3), 50);
}

}  // namespace
}  // namespace catena::sim
