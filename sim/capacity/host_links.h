#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <limits>

#include "sim/runtime/network.h"

namespace catena::sim {

struct LinkOptions {
  double bytes_per_second = 1.25e9;  // In each direction.
  Duration max_queue_delay = 20ms;   // A packet that would wait longer is dropped.
  Duration delay{0};                 // Of sent packets.
  double loss_probability = 0;       // Of each sent packet.
  std::size_t max_message_size = std::numeric_limits<std::size_t>::max();  // Both directions.
  bool drops_sent_packets = false;
  bool drops_received_packets = false;
};

// The link between one host and a switch without limits.
struct HostLink {
  LinkOptions options;
  // If not 0, the path to and from each other host delivers its packets in bursts, with
  // heavy-tailed intervals of at least this.
  Duration min_path_delay{0};
  Duration send_end_time{0};
  Duration receive_end_time{0};
  std::uint64_t received_bytes = 0;
};

// Returns a Pareto-distributed duration from `minimum` to 300 times that. One in 1,000 exceeds 100
// times `minimum`.
Duration draw_heavy_tailed_delay(Random& random, Duration minimum);

// Drop-tail queues for both directions of each host's link. The nodes of a host share its link.
class HostLinks final : public LinkModel {
 public:
  explicit HostLinks(World& world) : world_(world) {}

  HostLink& add_link(const LinkOptions& options) { return links_.emplace_back(options); }
  void attach_node(NodeId node, HostLink& link) { node_links_[node] = &link; }
  [[nodiscard]] HostLink& get_link(NodeId node) const { return *node_links_.at(node); }

  std::optional<Duration> transmit_message(NodeId sender, NodeId receiver,
                                           std::size_t byte_count) override;
  [[nodiscard]] bool is_blocked(NodeId sender, NodeId receiver) const override;

 private:
  Duration draw_path_delay(const HostLink& source, const HostLink& destination);

  World& world_;
  std::deque<HostLink> links_;
  absl::flat_hash_map<NodeId, HostLink*> node_links_;
  absl::flat_hash_map<std::pair<const HostLink*, const HostLink*>, Duration> burst_times_;
};

}  // namespace catena::sim
