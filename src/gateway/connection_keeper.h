#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <deque>

#include "io/event_loop.h"
#include "io/transport.h"

namespace catena {

// Keeps data connections to servers open. Each check of an idle connection costs a packet and wakes
// its server, so a round checks only a share of those on which nothing has arrived
// (journal/bugs/idle-connection-probes.md). In a mass outage a round also dials hundreds of
// servers, so it runs in small batches.
class ConnectionKeeper {
 public:
  static constexpr Duration kRoundInterval = 1s;
  // A connection that only the server has lost is replaced long before an owner expires.
  static constexpr std::uint32_t kRoundsPerCheck = 10;

  static constexpr std::size_t kBatchSize = 4;
  static constexpr Duration kBatchInterval = 5ms;

  ConnectionKeeper(EventLoop& loop, Transport& transport) : transport_(transport), timer_(loop) {}

  void start_round() { ++round_; }
  // Call it in each round for every server that is needed.
  void keep_connection(NodeId server);
  // A message shows that the server has the connection, so it postpones the next check.
  void handle_message(NodeId server);
  void handle_connection_closed(NodeId server) { check_rounds_.erase(server); }

 private:
  void check_batch();

  Transport& transport_;
  std::uint32_t round_ = 0;
  absl::flat_hash_map<NodeId, std::uint32_t> check_rounds_;  // The next, of each connected server.
  std::deque<NodeId> queue_;
  absl::flat_hash_set<NodeId> queued_servers_;
  Timer timer_;
};

}  // namespace catena
