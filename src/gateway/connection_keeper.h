#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>

#include "io/transport.h"

namespace catena {

// Keeps data connections to servers open. Each check of an idle connection costs a packet and wakes
// its server, so a round checks only a share of the established ones
// (journal/bugs/idle-connection-probes.md).
class ConnectionKeeper {
 public:
  static constexpr Duration kRoundInterval = 1s;
  // A connection that only the server has lost is replaced long before an owner expires.
  static constexpr std::uint32_t kRoundsPerCheck = 10;

  explicit ConnectionKeeper(Transport& transport) : transport_(transport) {}

  void start_round() { ++round_; }
  // Call it in each round for every server that is needed.
  void keep_connection(NodeId server);
  void handle_connection_closed(NodeId server) { connected_servers_.erase(server); }

 private:
  Transport& transport_;
  std::uint32_t round_ = 0;
  absl::flat_hash_set<NodeId> connected_servers_;
};

}  // namespace catena
