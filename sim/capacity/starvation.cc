#include "sim/capacity/starvation.h"

#include <spdlog/spdlog.h>

#include <cmath>

namespace catena::sim {
namespace {

constexpr Duration kMinStarvation = 20s;
constexpr Duration kMaxStarvation = 40s;
constexpr Duration kPause = 3ms;  // The least value of a heavy-tailed distribution.

// The pauses and the time between them have the same distribution.
void pause_servers(CapacityZone& zone, const std::vector<NodeId>& servers, Duration end_time) {
  World& world = zone.get_world();
  if (world.get_time() >= end_time) {
    return;
  }
  const Duration pause = draw_heavy_tailed_delay(world.get_random(), kPause);
  for (const NodeId server : servers) {
    if (zone.get_node(server).process && !zone.get_loop(server).is_paused()) {
      zone.get_loop(server).pause(pause);
    }
  }
  world.get_loop().start_timer(
      pause + draw_heavy_tailed_delay(world.get_random(), kPause),
      [&zone, servers, end_time] { pause_servers(zone, servers, end_time); });
}

// Starves one further host, and then the next.
void starve_random_host(CapacityZone& zone, PathDelays delays) {
  World& world = zone.get_world();
  std::vector<NodeId> candidates = zone.list_nodes(Role::kStorage);
  std::erase_if(candidates,
                [&](NodeId id) { return zone.get_link(id).min_path_delay == delays.starved; });
  const NodeId server = world.get_random().draw_element(candidates);
  const Duration duration = world.get_random().draw_duration(kMinStarvation, kMaxStarvation);
  spdlog::info("the host of {} is starved for {:.0f} s", server, to_seconds(duration));
  zone.get_link(server).min_path_delay = delays.starved;
  pause_servers(zone, zone.list_host_servers(server), world.get_time() + duration);
  world.get_loop().start_timer(duration, [&zone, server, delays] {
    zone.get_link(server).min_path_delay = delays.usual;
    starve_random_host(zone, delays);
  });
}

}  // namespace

void start_starvation(CapacityZone& zone, double share, PathDelays delays) {
  for (const NodeId node : zone.list_nodes(Role::kNone)) {
    zone.get_link(node).min_path_delay = delays.usual;
  }
  const ZoneOptions& options = zone.get_options();
  const std::uint32_t host_count = options.server_count / options.servers_per_host;
  for (std::int64_t count = std::llround(share * host_count); count > 0; --count) {
    starve_random_host(zone, delays);
  }
}

}  // namespace catena::sim
