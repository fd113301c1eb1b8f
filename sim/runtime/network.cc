#include "sim/runtime/network.h"

namespace catena::sim {

void Network::block_link(NodeId sender, NodeId receiver) {
  blocked_links_.emplace(sender, receiver);
}

void Network::partition(NodeId first, NodeId second) {
  block_link(first, second);
  block_link(second, first);
}

void Network::isolate(NodeId node) { isolated_nodes_.insert(node); }

void Network::unblock_link(NodeId sender, NodeId receiver) {
  blocked_links_.erase({sender, receiver});
}

void Network::heal() {
  blocked_links_.clear();
  isolated_nodes_.clear();
}

bool Network::is_blocked(NodeId sender, NodeId receiver) const {
  if (link_model_ != nullptr && link_model_->is_blocked(sender, receiver)) {
    return true;
  }
  if (!isolated_nodes_.empty() &&
      (isolated_nodes_.contains(sender) || isolated_nodes_.contains(receiver))) {
    return true;
  }
  return !blocked_links_.empty() && blocked_links_.contains({sender, receiver});
}

Duration Network::draw_latency() {
  Random& random = world_.get_random();
  if (options_.delay_probability > 0 && random.draw_chance(options_.delay_probability)) {
    return random.draw_duration(options_.minimum_latency, options_.maximum_delay);
  }
  return random.draw_duration(options_.minimum_latency, options_.maximum_latency);
}

}  // namespace catena::sim
