#pragma once

#include <map>
#include <set>

#include "base/silence_counter.h"
#include "io/event_loop.h"
#include "io/transport.h"

namespace catena {

// Tells which members of stalled chains are silent. Only silent peers get pings.
class PeerMonitor {
 public:
  PeerMonitor(Transport& transport, Duration failure_timeout)
      : transport_(transport), failure_timeout_(failure_timeout) {}

  // Pings those of `peers` that are due and forgets all others. Returns whether a peer has just
  // become unreachable.
  bool update(const std::set<NodeId>& peers, TimePoint now);
  void handle_message(NodeId sender, Lane lane);
  [[nodiscard]] bool is_unreachable(NodeId peer) const;

 private:
  static constexpr int kIntervalsPerTimeout = 4;

  struct Peer {
    TimePoint interval_end = TimePoint::min();
    SilenceCounter<kIntervalsPerTimeout> silence;
  };

  Transport& transport_;
  Duration failure_timeout_;
  std::map<NodeId, Peer> peers_;
};

}  // namespace catena
