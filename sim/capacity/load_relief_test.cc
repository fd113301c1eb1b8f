// Load relief in a zone that is large enough for it, while every read is checked.

#include <gtest/gtest.h>

#include "base/probe.h"
#include "sim/capacity/open_loop.h"
#include "sim/capacity/redundancy_monitor.h"
#include "sim/capacity/starvation.h"
#include "sim/cluster/trace.h"

namespace catena::sim {
namespace {

TEST(LoadReliefTest, VolumesMoveOffStarvedHostsWithoutAWrongReadOrALeak) {
  World world(1);
  const TraceLog trace_log(world, false);
  CapacityZone zone(world, {.server_count = 30});
  world.run_for(3s);
  OpenLoop load(zone, {.volumes_per_server = 10, .volume_blocks = 64, .requests_per_server = 100});
  const auto count_moves = [] {
    const auto& counts = get_probe_counts();
    const auto entry = counts.find("recovery.relieve_load");
    return entry == counts.end() ? 0 : entry->second;
  };
  const std::uint64_t initial_move_count = count_moves();
  start_starvation(zone, 0.2);
  load.start_arrivals();
  world.run_for(25s);
  EXPECT_GE(count_moves() - initial_move_count, 5);

  load.set_load_factor(0);
  EXPECT_TRUE(world.run_until([&] { return load.get_pending_count() == 0; }, 60s));
  const auto is_settled = [&] {
    const admin::ClusterStatus::Volumes volumes =
        zone.execute_request("get_status {}").status().volumes();
    return volumes.healthy() == volumes.total() && volumes.pending_deletions() == 0;
  };
  for (int second = 0; !is_settled(); ++second) {
    ASSERT_LT(second, 120);
    world.run_for(1s);
  }
}

}  // namespace
}  // namespace catena::sim
