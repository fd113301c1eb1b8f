#pragma once

#include <map>
#include <set>

#include "io/event_loop.h"
#include "io/transport.h"

namespace catena {

// Pings the members of stalled chains and tells which of them are silent. Silence is counted in
// pings, not in time, so the timeout grows with this process's own scheduling delay.
class PeerMonitor {
 public:
  PeerMonitor(Transport& transport, Duration failure_timeout)
      : transport_(transport), failure_timeout_(failure_timeout) {}

  // Pings those of `peers` that are due and forgets all others. Returns whether a peer has just
  // become unreachable.
  bool update(const std::set<NodeId>& peers, TimePoint now);
  void handle_pong(NodeId peer);
  [[nodiscard]] bool is_unreachable(NodeId peer) const;

 private:
  struct Peer {
    TimePoint next_ping_time = TimePoint::min();
    int unanswered_count = 0;
  };

  Transport& transport_;
  Duration failure_timeout_;
  std::map<NodeId, Peer> peers_;
};

}  // namespace catena
