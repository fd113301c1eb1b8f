// Counts the packets that it takes to heal a zone after a share of its servers has missed writes.

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <map>
#include <tuple>

#include "sim/capacity/open_loop.h"
#include "sim/capacity/redundancy_monitor.h"
#include "sim/cluster/trace.h"
#include "wire/message_type.h"

namespace {

using namespace catena;       // NOLINT(google-build-using-namespace)
using namespace catena::sim;  // NOLINT(google-build-using-namespace)

// A packet is what one iteration of a process sends on one connection.
struct PacketCounter {
  void count_message(const Message& message, Duration now) {
    if (message.type == MessageType::kHeartbeat || message.type == MessageType::kHeartbeatReply ||
        message.type == MessageType::kConfigPeer) {
      return;
    }
    Duration& send_time = send_times[{message.sender, message.receiver, message.lane}];
    ++message_counts[message.type];
    packet_counts[message.type] += std::exchange(send_time, now) != now ? 1 : 0;
  }

  std::map<std::tuple<NodeId, NodeId, Lane>, Duration> send_times;
  std::map<MessageType, double> message_counts;
  std::map<MessageType, double> packet_counts;  // By the type of the first message.
};

}  // namespace

int main(int argument_count, char** arguments) {
  ZoneOptions options;
  double share = 0.3;
  CLI::App program("Counts the packets of one rejoin and its catch-up, in a simulated zone");
  program.add_option("--servers", options.server_count)->check(CLI::Range(12, 10000));
  program.add_option("--share", share, "Of the servers, which crash")->check(CLI::Range(0.01, 0.5));
  CLI11_PARSE(program, argument_count, arguments);

  World world(1);
  const TraceLog trace_log(world, false);
  CapacityZone zone(world, options);
  RedundancyMonitor redundancy(zone);
  world.run_for(3s);
  OpenLoop load(zone, {.requests_per_server = 100, .zipf_exponent = 0});
  std::vector<NodeId> servers = zone.list_nodes(Role::kStorage);
  servers.resize(std::max(1.0, share * options.server_count));
  load.start_arrivals();
  for (const NodeId server : servers) {
    zone.stop_node(server);
  }
  world.run_for(4s);
  load.set_load_factor(0);
  world.run_for(3s);

  PacketCounter counter;
  redundancy.reset_report();
  zone.get_network().set_send_observer(
      [&](const Message& message) { counter.count_message(message, world.get_time()); });
  for (const NodeId server : servers) {
    zone.start_node(server);
  }
  const Duration start_time = world.get_time();
  const bool has_healed =
      world.run_until([&] { return redundancy.get_degraded_count() == 0; }, 5min);
  zone.get_network().set_send_observer(nullptr);

  const auto change_count = static_cast<double>(redundancy.get_report().change_count);
  double packet_count = 0;
  fmt::print("type messages_per_change packets_per_change\n");
  for (const auto& [type, count] : counter.message_counts) {
    packet_count += counter.packet_counts[type];
    fmt::print("{:>4} {:>19.2f} {:>18.2f}\n", std::to_underlying(type), count / change_count,
               counter.packet_counts[type] / change_count);
  }
  fmt::print("{} changes in {:.1f} s, {:.1f} packets each\n", change_count,
             to_seconds(world.get_time() - start_time), packet_count / change_count);
  return has_healed ? 0 : 1;
}
