#pragma once

#include <string>
#include <utility>

#include "sim/runtime/network.h"
#include "sim/runtime/transport.h"
#include "sim/runtime/world.h"

namespace catena::sim {

// The loop and the transport of one run of a process:
//
//   World world(seed);
//   Network network(world);
//   Process process(network, node, "storage-1:1");
//   Server server(process.get_loop(), process.get_transport());
//   ASSERT_TRUE(world.run_until([&] { return server.is_ready(); }, 5s));
//
// To restart it, call crash or lose_power, destroy the objects that use it, and create a new one.
class Process {
 public:
  // Listens at `address`, which is any unique string, unless that is empty.
  Process(Network& network, NodeId node, std::string address = "", double clock_rate = 1)
      : loop_(network.get_world(), clock_rate),
        transport_(network, loop_, node, std::move(address)) {}
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  ~Process() { crash(); }

  SimulatedLoop& get_loop() { return loop_; }
  SimulatedTransport& get_transport() { return transport_; }

  // Like SIGKILL: peers see their connections close, and new ones are refused.
  void crash() {
    transport_.stop(false);
    loop_.stop();
  }

  // Peers receive nothing, and notice only through timeouts.
  void lose_power() {
    transport_.stop(true);
    loop_.stop();
  }

 private:
  SimulatedLoop loop_;
  SimulatedTransport transport_;
};

}  // namespace catena::sim
