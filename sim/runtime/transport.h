#pragma once

#include <array>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/backoff.h"
#include "io/transport.h"
#include "sim/runtime/network.h"

namespace catena::sim {

// The connections of one simulated process, with the semantics of TCP.
class SimulatedTransport final : public Transport {
 public:
  // Listens at `address` unless it is empty.
  SimulatedTransport(Network& network, SimulatedLoop& loop, NodeId node, std::string address);
  SimulatedTransport(const SimulatedTransport&) = delete;
  SimulatedTransport& operator=(const SimulatedTransport&) = delete;
  ~SimulatedTransport() override { stop(false); }

  void set_handler(TransportHandler* handler) override { handler_ = handler; }
  void set_address(NodeId peer, std::string_view address) override;
  void send(NodeId peer, Lane lane, MessageType type, ByteSpan header, const Buffer& first = {},
            const Buffer& second = {}) override;
  bool connect(NodeId peer, Lane lane) override;
  void reset_connection_backoff(NodeId peer) override;
  void disconnect(NodeId peer) override;
  [[nodiscard]] std::size_t get_queued_bytes(NodeId peer, Lane lane) const override;

  // Resets the connections with `peer` on `lane`. Both ends are notified.
  void reset_connections(NodeId peer, Lane lane);
  // Closes every connection and stops listening. If `is_silent`, as in a power loss, peers notice
  // only through timeouts.
  void stop(bool is_silent);

 private:
  struct Socket;
  using SocketPointer = std::shared_ptr<Socket>;

  struct Channel {
    // Messages are sent on the first socket. There are more after simultaneous connects.
    std::vector<SocketPointer> sockets;
    Backoff backoff{10ms, 1s};
    Duration next_attempt_time{0};
  };
  struct Peer {
    std::string address;
    std::array<Channel, kLaneCount> channels;
  };

  Channel& get_channel(NodeId peer, Lane lane);
  // Returns null if there is neither a connection nor an address.
  const SocketPointer* open_socket(NodeId peer, Lane lane);
  SocketPointer add_socket(NodeId peer, Lane lane, bool is_accepted);
  void schedule_dial(const SocketPointer& socket, Duration earliest_time);
  void attempt_connection(const SocketPointer& socket, Duration deadline);
  void accept_connection(const SocketPointer& remote);
  void transmit(const SocketPointer& socket);
  void retransmit(const SocketPointer& socket);
  void retransmit_lost_message(const SocketPointer& socket);
  static void deliver(Socket& sender);
  void close_socket(SocketPointer socket, bool is_silent);
  // Closes `socket` at `world_time` and then notifies the handler.
  void fail_socket(const SocketPointer& socket, Duration world_time);

  Network& network_;
  World& world_;
  SimulatedLoop& loop_;
  NodeId node_;
  std::string address_;
  TransportHandler* handler_ = nullptr;
  bool is_stopped_ = false;
  std::map<NodeId, Peer> peers_;
};

}  // namespace catena::sim
