#include "storage/peer_monitor.h"

#include "wire/message_type.h"

namespace catena {

bool PeerMonitor::update(const std::set<NodeId>& peers, TimePoint now) {
  std::erase_if(peers_, [&peers](const auto& entry) { return !peers.contains(entry.first); });
  bool has_new_failure = false;
  for (const NodeId node : peers) {
    Peer& peer = peers_[node];
    if (now < peer.interval_end) {
      continue;
    }
    peer.interval_end = now + (failure_timeout_ / kIntervalsPerTimeout);
    const bool had_timed_out = peer.silence.has_timed_out();
    if (peer.silence.start_interval()) {
      transport_.send(node, Lane::kControl, MessageType::kPing, {});
    }
    has_new_failure |= peer.silence.has_timed_out() && !had_timed_out;
  }
  return has_new_failure;
}

void PeerMonitor::handle_message(NodeId sender, Lane lane) {
  // Backfill repeats its requests without an answer, which would hide a one-way partition.
  if (const auto entry = peers_.find(sender); entry != peers_.end() && lane != Lane::kBulk) {
    entry->second.silence.reset();
  }
}

bool PeerMonitor::is_unreachable(NodeId peer) const {
  const auto entry = peers_.find(peer);
  return entry != peers_.end() && entry->second.silence.has_timed_out();
}

}  // namespace catena
