#include "config/silent_links.h"

#include <algorithm>
#include <cmath>
#include <tuple>

#include "config/penalty.h"

namespace catena::config {

void SilentLinks::add_link(NodeId observer, NodeId peer, Duration silence) {
  Link& link = links_[peer][observer];
  link = {.silence = std::max(link.silence, silence), .is_reported_by_peer = true};
  Link& reverse_link = links_[observer][peer];
  reverse_link.silence = std::max(reverse_link.silence, silence);
}

ServerList SilentLinks::list_peers(NodeId server, Duration min_silence) const {
  ServerList peers;
  if (const auto entry = links_.find(server); entry != links_.end()) {
    for (const auto& [peer, link] : entry->second) {
      if (link.silence >= min_silence) {
        peers.push_back(peer);
      }
    }
  }
  return peers;
}

NodeId SilentLinks::find_faulty_end(const Zone& zone, std::span<const NodeId> servers,
                                    NodeId required, Duration min_silence) const {
  NodeId worst = NodeId::kNone;
  std::tuple<bool, std::ptrdiff_t, std::size_t, std::int64_t, bool> worst_rank;
  for (const NodeId id : servers) {
    const auto chain_link_count =
        std::ranges::count_if(list_peers(id, min_silence),
                              [&](NodeId peer) { return std::ranges::count(servers, peer) != 0; });
    if (id == required || chain_link_count == 0) {
      continue;
    }
    const ServerState& server = zone.get_server(id);
    const auto& links = links_.at(id);
    // Otherwise the two ends of a link would alternate, each with its own short hold-downs.
    const std::int64_t eviction_count = std::llround(server.penalty / (kEvictionPenalty + 1));
    // A server that hears nobody would have reported several links.
    const bool is_reported_by_peer = std::ranges::any_of(
        links, [](const auto& entry) { return entry.second.is_reported_by_peer; });
    if (const std::tuple rank(server.is_slow, chain_link_count, links.size(), eviction_count,
                              is_reported_by_peer);
        rank >= worst_rank) {
      worst = id;
      worst_rank = rank;
    }
  }
  return worst;
}

}  // namespace catena::config
