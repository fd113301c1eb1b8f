#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include <functional>
#include <optional>
#include <string>
#include <utility>

#include "io/transport.h"
#include "sim/runtime/world.h"

namespace catena::sim {

class SimulatedTransport;

struct NetworkOptions {
  Duration minimum_latency = 20us;
  Duration maximum_latency = 100us;
  // A delayed message also delays the later ones on its connection, but no other connection.
  double delay_probability = 0;
  Duration maximum_delay = 50ms;
  Duration maximum_handshake_delay{0};  // Added to the set-up of each connection.
  // Time after which an end closes a connection that carries nothing, or abandons an attempt.
  Duration connection_timeout = 3s;
};

struct Message {
  NodeId sender;
  NodeId receiver;
  Lane lane;
  MessageType type;
  Buffer body;
};

// Gives the links a capacity and gray faults.
class LinkModel {
 public:
  virtual ~LinkModel() = default;

  // Returns the queueing and transmission time of one message, or nullopt if a packet of it is
  // lost.
  virtual std::optional<Duration> transmit_message(NodeId sender, NodeId receiver,
                                                   std::size_t byte_count) = 0;
  [[nodiscard]] virtual bool is_blocked(NodeId sender, NodeId receiver) const = 0;
};

// The links between simulated processes. It must outlive them.
class Network {
 public:
  using Observer = std::function<void(const Message&)>;

  explicit Network(World& world, NetworkOptions options = {}) : world_(world), options_(options) {}

  World& get_world() { return world_; }
  NetworkOptions& get_options() { return options_; }

  // Stops the packets from `sender` to `receiver`. Established connections hold their messages
  // until the link works again or they time out, and no new connection is made in either direction.
  void block_link(NodeId sender, NodeId receiver);
  // Blocks both directions between the two nodes.
  void partition(NodeId first, NodeId second);
  // Blocks every link from and to `node`.
  void isolate(NodeId node);
  void unblock_link(NodeId sender, NodeId receiver);
  void heal();
  [[nodiscard]] bool is_blocked(NodeId sender, NodeId receiver) const;

  // `model` must outlive this network. Without one, links have no limit.
  void set_link_model(LinkModel* model) { link_model_ = model; }

  // The first sees each message inside Transport::send, the second just before its handler.
  void set_send_observer(Observer observer) { send_observer_ = std::move(observer); }
  void set_delivery_observer(Observer observer) { delivery_observer_ = std::move(observer); }

 private:
  friend class SimulatedTransport;

  Duration draw_latency();

  World& world_;
  NetworkOptions options_;
  LinkModel* link_model_ = nullptr;
  absl::flat_hash_set<std::pair<NodeId, NodeId>> blocked_links_;
  absl::flat_hash_set<NodeId> isolated_nodes_;
  // An address without an entry refuses connections. A null entry is a host without power.
  absl::btree_map<std::string, SimulatedTransport*> listeners_;
  Observer send_observer_;
  Observer delivery_observer_;
};

}  // namespace catena::sim
