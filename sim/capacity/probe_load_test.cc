// The probes that one late server receives in a zone with many observers. Times are virtual.

#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "health/observer_limit.h"
#include "sim/capacity/test_zone.h"
#include "sim/cluster/trace.h"
#include "wire/message_type.h"

namespace catena::sim {
namespace {

// A starved zone tolerates the server, so no verdict ends the probes.
TEST(ProbeLoadTest, OnlySomeObserversRepeatTheirProbesOfALateServer) {
  constexpr int kSeconds = 3;
  World world(1);
  const TraceLog trace_log(world, false);
  CapacityZone zone(world, {.server_count = 24, .servers_per_gateway = 1});
  world.run_for(3s);
  OpenLoop load(zone, {.volumes_per_server = 40, .requests_per_server = 200});
  start_starvation(zone, 0.2, {});
  load.start_arrivals();
  world.run_for(5s);

  const NodeId server = make_node_id(Role::kStorage, 0);
  std::map<NodeId, int> probe_counts;
  zone.get_network().set_send_observer([&](const Message& message) {
    if (message.type == MessageType::kPing && message.receiver == server) {
      ++probe_counts[message.sender];
    }
  });
  for (int index = 0; index < 10 * kSeconds; ++index) {
    zone.get_loop(server).pause(80ms);
    world.run_for(100ms);
  }
  zone.get_network().set_send_observer(nullptr);
  const std::size_t repeating_count = std::ranges::count_if(
      probe_counts, [](const auto& entry) { return entry.second > 2 * kSeconds; });
  EXPECT_GT(probe_counts.size(), 2 * ObserverLimit::kMaxObserverCount);
  EXPECT_GE(repeating_count, 2);
  EXPECT_LE(repeating_count, ObserverLimit::kMaxObserverCount);
}

}  // namespace
}  // namespace catena::sim
