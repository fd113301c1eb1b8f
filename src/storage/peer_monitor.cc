#include "storage/peer_monitor.h"

#include "wire/message_type.h"

namespace catena {
namespace {

constexpr int kIntervalsPerTimeout = 4;
// Only a closed connection loses a ping, so one per timeout suffices. It leaves half of the timeout
// for other traffic to arrive, and the other half for its answer.
constexpr int kPingIntervalIndex = kIntervalsPerTimeout / 2;

}  // namespace

bool PeerMonitor::update(const std::set<NodeId>& peers, TimePoint now) {
  std::erase_if(peers_, [&peers](const auto& entry) { return !peers.contains(entry.first); });
  bool has_new_failure = false;
  for (const NodeId node : peers) {
    Peer& peer = peers_[node];
    if (now < peer.interval_end) {
      continue;
    }
    peer.interval_end = now + (failure_timeout_ / kIntervalsPerTimeout);
    has_new_failure |= peer.silent_interval_count == kIntervalsPerTimeout;
    if (peer.silent_interval_count++ % kIntervalsPerTimeout == kPingIntervalIndex) {
      transport_.send(node, Lane::kControl, MessageType::kPing, {});
    }
  }
  return has_new_failure;
}

void PeerMonitor::handle_message(NodeId sender, Lane lane) {
  // Backfill repeats its requests without an answer, which would hide a one-way partition.
  if (const auto entry = peers_.find(sender); entry != peers_.end() && lane != Lane::kBulk) {
    entry->second.silent_interval_count = 0;
  }
}

bool PeerMonitor::is_unreachable(NodeId peer) const {
  const auto entry = peers_.find(peer);
  return entry != peers_.end() && entry->second.silent_interval_count > kIntervalsPerTimeout;
}

}  // namespace catena
