#include "sim/capacity/faults.h"

#include <algorithm>
#include <cmath>

namespace catena::sim {
namespace {

constexpr double kCappedLinkShare = 0.75;
// At the default costs a zone saturates at about five times its peak load.
constexpr double kOverloadFactor = 25;
constexpr double kHotRequestsPerSecond = 50'000;
constexpr Duration kFlappingInterval = 2s;

void schedule_end(FaultContext& context, Callback callback) {
  context.zone.get_world().get_loop().post(context.end_time, std::move(callback));
}

void crash_server(FaultContext& context, NodeId server) {
  context.faulty_servers.insert(server);
  context.zone.stop_node(server);
  schedule_end(context, [&context, server] { context.zone.start_node(server); });
}

// Pauses `node` for `pause` of every `period`. With `is_random`, each is 10 to 190% as long.
void pause_node(FaultContext& context, NodeId node, Duration pause, Duration period,
                bool is_random = false) {
  World& world = context.zone.get_world();
  if (world.get_time() >= context.end_time) {
    return;
  }
  const auto scale = [&](Duration duration) {
    return is_random ? world.get_random().draw_duration(duration / 10, duration * 19 / 10)
                     : duration;
  };
  const Duration duration = std::min(scale(pause), context.end_time - world.get_time());
  context.faulty_servers.insert(node);
  context.zone.get_loop(node).pause(duration);
  world.get_loop().start_timer(duration + scale(period - pause), [=, &context] {
    pause_node(context, node, pause, period, is_random);
  });
}

void mark_host_faulty(FaultContext& context, NodeId node) {
  if (get_role(node) == Role::kStorage) {
    std::ranges::copy(context.zone.list_host_servers(node),
                      std::inserter(context.faulty_servers, context.faulty_servers.end()));
  }
}

// Returns the options of the host's link, which are restored at the end of the fault.
LinkOptions& degrade_link(FaultContext& context, NodeId node) {
  mark_host_faulty(context, node);
  LinkOptions& options = context.zone.get_link(node).options;
  schedule_end(context, [&options, &context] { options = context.zone.get_options().link; });
  return options;
}

void cut_host(FaultContext& context, NodeId node) {
  LinkOptions& options = degrade_link(context, node);
  options.drops_sent_packets = options.drops_received_packets = true;
}

void flap_host(FaultContext& context, NodeId node) {
  World& world = context.zone.get_world();
  LinkOptions& options = context.zone.get_link(node).options;
  if (world.get_time() < context.end_time) {
    options.drops_sent_packets = options.drops_received_packets = !options.drops_sent_packets;
    world.get_loop().start_timer(kFlappingInterval, [&context, node] { flap_host(context, node); });
  }
}

void cap_link(FaultContext& context) {
  World& world = context.zone.get_world();
  const std::uint64_t start_bytes = context.zone.get_link(context.victim).received_bytes;
  // The load is measured over a short time, so that the fault still starts with its second.
  world.get_loop().start_timer(50ms, [&context, start_bytes] {
    const std::uint64_t bytes = context.zone.get_link(context.victim).received_bytes - start_bytes;
    degrade_link(context, context.victim).bytes_per_second =
        kCappedLinkShare * static_cast<double>(bytes) / to_seconds(50ms);
  });
}

void slow_down_disk(FaultContext& context, double slowdown) {
  DiskDevice& device = context.zone.get_node(context.victim).device;
  context.faulty_servers.insert(context.victim);
  device.slowdown = slowdown;
  schedule_end(context, [&device] { device.slowdown = 1; });
}

// Returns one server of each of `share` of the hosts, starting with the victim's.
std::vector<NodeId> choose_hosts(FaultContext& context, double share) {
  const ZoneOptions& options = context.zone.get_options();
  const std::uint32_t host_count = options.server_count / options.servers_per_host;
  const std::uint32_t first_index = context.zone.get_node(context.victim).host_index;
  std::vector<NodeId> servers(std::lround(share * host_count));
  for (std::uint32_t index = 0; index < servers.size(); ++index) {
    servers[index] =
        make_node_id(Role::kStorage, (first_index + index) % host_count * options.servers_per_host);
  }
  return servers;
}

// Two hosts lose 45% and 29% of their processor time to other tenants, in slices of a scheduler.
void steal_processors(FaultContext& context) {
  const ZoneOptions& options = context.zone.get_options();
  const std::vector<NodeId> hosts =
      choose_hosts(context, 2.0 * options.servers_per_host / options.server_count);
  for (const NodeId host : hosts) {
    for (const NodeId server : context.zone.list_host_servers(host)) {
      pause_node(context, server, 9ms, host == hosts.front() ? 20ms : 31ms, true);
    }
  }
}

// Virtual machines pause like this (journal/design/brief-pauses.md).
void pause_random_hosts(FaultContext& context) {
  World& world = context.zone.get_world();
  if (world.get_time() >= context.end_time) {
    return;
  }
  Random& random = world.get_random();
  const Duration pause = random.draw_duration(80ms, 300ms);
  std::vector<NodeId> servers = context.zone.list_nodes(Role::kStorage);
  for (const NodeId server : context.zone.list_host_servers(random.draw_element(servers))) {
    context.zone.get_loop(server).pause(pause);
  }
  world.get_loop().start_timer(random.draw_duration(1s, 9s),
                               [&context] { pause_random_hosts(context); });
}

NodeId get_leader(FaultContext& context) {
  return context.zone.get_metadata_cluster().get_leader();
}

// Blocks the links between `node` and the other members of the busiest volume.
void partition_from_neighbors(FaultContext& context, NodeId node) {
  for (const NodeId member : context.redundancy.list_members(context.load.get_busiest_volume())) {
    if (member != context.victim) {
      context.zone.get_network().partition(node, member);
    }
  }
  schedule_end(context, [&context] { context.zone.get_network().heal(); });
}

template <typename Function>
auto apply_to_hosts(Function function) {
  return [function](FaultContext& context) {
    for (const NodeId host : choose_hosts(context, context.share)) {
      function(context, host);
    }
  };
}

// Crashes the victim, so that chains must change while the leader's link is degraded.
template <typename Function>
auto degrade_leader_link(Function function) {
  return [function](FaultContext& context) {
    function(degrade_link(context, get_leader(context)));
    crash_server(context, context.victim);
  };
}

template <typename Function>
auto degrade_victim_link(Function function) {
  return [function](FaultContext& context) { function(degrade_link(context, context.victim)); };
}

auto pause_victim(Duration pause, Duration period) {
  return [=](FaultContext& context) { pause_node(context, context.victim, pause, period); };
}

}  // namespace

std::span<const Scenario> list_scenarios() {
  using enum Target;
  static const std::vector<Scenario> scenarios{
      {"crash", "One server crashes", kCrash,
       [](FaultContext& context) { crash_server(context, context.victim); }},
      {"hang", "One server hangs", kSilence, pause_victim(24h, 48h)},
      {"cut", "One host is cut off silently", kSilence,
       [](FaultContext& context) { cut_host(context, context.victim); }},
      {"short-pauses", "One server pauses for 20 of every 50 ms", kGrayFault,
       pause_victim(20ms, 50ms)},
      {"long-pauses", "One server pauses for 300 of every 700 ms", kGrayFault,
       pause_victim(300ms, 700ms)},
      {"sparse-pauses", "One server pauses for 800 ms of every 2 s", kGrayFault,
       pause_victim(800ms, 2s)},
      {"delay", "One host's packets are delayed by 50 ms", kGrayFault,
       degrade_victim_link([](LinkOptions& link) { link.delay = 50ms; })},
      {"loss", "One host loses 5% of its packets", kGrayFault,
       degrade_victim_link([](LinkOptions& link) { link.loss_probability = 0.05; })},
      {"slow-disk", "One disk is ten times slower", kGrayFault,
       [](FaultContext& context) { slow_down_disk(context, 10); }},
      {"throttled-disk", "One disk serves about 20 requests per second", kGrayFault,
       [](FaultContext& context) { slow_down_disk(context, 1000); }},
      {"hung-disk", "One disk needs seconds for each request", kGrayFault,
       [](FaultContext& context) { slow_down_disk(context, 5000); }},
      {"capped-link", "One host's link carries three quarters of its load", kGrayFault, cap_link},
      {"large-packets", "One host loses its packets of over 1,400 bytes", kGrayFault,
       degrade_victim_link([](LinkOptions& link) { link.max_message_size = 1400; })},
      {"no-send", "One host loses the packets that it sends", kGrayFault,
       degrade_victim_link([](LinkOptions& link) { link.drops_sent_packets = true; })},
      {"no-receive", "One host loses the packets that it receives", kGrayFault,
       degrade_victim_link([](LinkOptions& link) { link.drops_received_packets = true; })},
      {"partial-cut", "One server reaches everyone except the busiest volume's other members",
       kGrayFault,
       [](FaultContext& context) {
         context.faulty_servers.insert(context.victim);
         partition_from_neighbors(context, context.victim);
       }},
      {"short-of-cpu", "Two hosts lose 45% and 29% of their processor time", kGrayFault,
       steal_processors},

      {"leader-partial-cut", "The leader cannot reach the two survivors of a crash", kConfigFault,
       [](FaultContext& context) {
         partition_from_neighbors(context, get_leader(context));
         crash_server(context, context.victim);
       }},
      {"leader-large-packets", "A crash while the leader loses packets of over 1,400 bytes",
       kConfigFault, degrade_leader_link([](LinkOptions& link) { link.max_message_size = 1400; })},
      {"leader-loss", "A crash while the leader loses 5% of its packets", kConfigFault,
       degrade_leader_link([](LinkOptions& link) { link.loss_probability = 0.05; })},
      {"leader-no-send", "A crash while the leader loses the packets that it sends", kConfigFault,
       degrade_leader_link([](LinkOptions& link) { link.drops_sent_packets = true; })},

      {"no-fault", "Nothing fails", kNoVerdict, [](FaultContext&) {}},
      {"hot-volume", "One volume offers more than its chain can carry", kNoVerdict,
       [](FaultContext& context) {
         context.load.add_hot_load(kHotRequestsPerSecond, context.end_time);
       }},
      {"paused-gateway", "One gateway pauses for 300 of every 700 ms", kNoVerdict,
       [](FaultContext& context) {
         pause_node(context, make_node_id(Role::kGateway, 0), 300ms, 700ms);
       }},
      {"paused-leader", "The leader pauses for 800 ms of every 2 s", kNoVerdict,
       [](FaultContext& context) { pause_node(context, get_leader(context), 800ms, 2s); }},
      {"rare-pauses", "About every 5 s, some host pauses for 80 to 300 ms", kNoVerdict,
       pause_random_hosts},
      {"overload", "Guests offer about five times the zone's capacity", kNoVerdict,
       [](FaultContext& context) {
         context.load.set_load_factor(kOverloadFactor);
         schedule_end(context, [&context] { context.load.set_load_factor(1); });
       }},
      {"mass-blip", "A share of the hosts pauses once for 200 ms", kNoVerdict,
       apply_to_hosts([](FaultContext& context, NodeId host) {
         for (const NodeId server : context.zone.list_host_servers(host)) {
           pause_node(context, server, 200ms, 24h);
         }
       })},

      {"mass-cut", "A share of the hosts is cut off", kHeal, apply_to_hosts(cut_host)},
      {"mass-restart", "A share of the hosts crashes, and restarts at the end of the fault", kHeal,
       apply_to_hosts([](FaultContext& context, NodeId host) {
         for (const NodeId server : context.zone.list_host_servers(host)) {
           crash_server(context, server);
         }
       })},
      {"mass-flap", "A share of the hosts is cut off for 2 of every 4 s", kHeal,
       apply_to_hosts([](FaultContext& context, NodeId host) {
         degrade_link(context, host);
         flap_host(context, host);
       })},
  };
  return scenarios;
}

}  // namespace catena::sim
