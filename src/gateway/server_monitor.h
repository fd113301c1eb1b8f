#pragma once

#include <absl/container/btree_map.h>

#include "base/ids.h"
#include "base/silence_counter.h"
#include "io/event_loop.h"
#include "io/transport.h"

namespace catena {

// Tracks which storage servers this gateway cannot reach. Only suspected servers have state and get
// pings, so a healthy zone costs nothing.
class ServerMonitor {
 public:
  ServerMonitor(EventLoop& loop, Transport& transport) : transport_(transport), ping_timer_(loop) {}

  // Pings `server` whenever it is silent, until nobody has asked about it for a while.
  void suspect_server(NodeId server);
  void handle_message(NodeId server) {
    if (const auto entry = suspects_.find(server); entry != suspects_.end()) {
      entry->second = {.intervals_since_query = entry->second.intervals_since_query};
    }
  }
  // Returns false if the server's connection was already known to be closed.
  bool handle_connection_closed(NodeId server);

  bool is_unreachable(NodeId server);

 private:
  static constexpr int kIntervalsPerTimeout = 5;

  struct Suspect {
    SilenceCounter<kIntervalsPerTimeout> silence;
    int intervals_since_query = 0;
    bool is_closed = false;
  };

  void send_pings();

  Transport& transport_;
  absl::btree_map<NodeId, Suspect> suspects_;
  Timer ping_timer_;
};

}  // namespace catena
