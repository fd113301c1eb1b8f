#include "storage/peer_monitor.h"

#include "wire/message_type.h"

namespace catena {
namespace {

constexpr int kPingsPerTimeout = 4;

}  // namespace

bool PeerMonitor::update(const std::set<NodeId>& peers, TimePoint now) {
  std::erase_if(peers_, [&peers](const auto& entry) { return !peers.contains(entry.first); });
  bool has_new_failure = false;
  for (const NodeId node : peers) {
    Peer& peer = peers_[node];
    if (now >= peer.next_ping_time) {
      peer.next_ping_time = now + (failure_timeout_ / kPingsPerTimeout);
      has_new_failure |= peer.unanswered_count == kPingsPerTimeout;
      ++peer.unanswered_count;
      transport_.send(node, Lane::kControl, MessageType::kPing, {});
    }
  }
  return has_new_failure;
}

void PeerMonitor::handle_pong(NodeId peer) {
  if (const auto entry = peers_.find(peer); entry != peers_.end()) {
    entry->second.unanswered_count = 0;
  }
}

bool PeerMonitor::is_unreachable(NodeId peer) const {
  const auto entry = peers_.find(peer);
  return entry != peers_.end() && entry->second.unanswered_count > kPingsPerTimeout;
}

}  // namespace catena
