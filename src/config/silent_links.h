#pragma once

#include <absl/container/btree_map.h>

#include <span>

#include "config/zone.h"

namespace catena::config {

// The pairs of servers of which one answers no probe of the other, although the leader hears both.
// Such a link has only one observer, so either end may be at fault.
class SilentLinks {
 public:
  void add_link(NodeId observer, NodeId peer, Duration silence);

  // Returns the other ends of the links of `server` that have been silent for `min_silence`.
  [[nodiscard]] ServerList list_peers(NodeId server, Duration min_silence) const;
  // Returns the one of `servers` whose removal best repairs the links among them that have been
  // silent for `min_silence`, or kNone if there are none. Never returns `required`.
  [[nodiscard]] NodeId find_faulty_end(const Zone& zone, std::span<const NodeId> servers,
                                       NodeId required, Duration min_silence) const;

 private:
  struct Link {
    Duration silence{};
    bool is_reported_by_peer = false;
  };

  absl::btree_map<NodeId, absl::btree_map<NodeId, Link>> links_;  // Under each of their ends.
};

}  // namespace catena::config
