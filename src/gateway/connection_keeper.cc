#include "gateway/connection_keeper.h"

#include <utility>

namespace catena {

void ConnectionKeeper::keep_connection(NodeId server) {
  const bool is_due = (std::to_underlying(server) + round_) % kRoundsPerCheck == 0;
  if (!is_due && connected_servers_.contains(server)) {
    return;
  }
  if (transport_.connect(server, Lane::kData)) {
    connected_servers_.insert(server);
  } else {
    connected_servers_.erase(server);
  }
}

}  // namespace catena
