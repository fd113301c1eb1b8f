#include "gateway/connection_keeper.h"

#include <utility>

namespace catena {

void ConnectionKeeper::keep_connection(NodeId server) {
  const bool is_due = (std::to_underlying(server) + round_) % kRoundsPerCheck == 0;
  if ((!is_due && connected_servers_.contains(server)) || !queued_servers_.insert(server).second) {
    return;
  }
  queue_.push_back(server);
  if (!timer_.is_running()) {
    timer_.start(0ns, [this] { check_batch(); });
  }
}

void ConnectionKeeper::check_batch() {
  for (std::size_t count = 0; count < kBatchSize && !queue_.empty(); ++count, queue_.pop_front()) {
    const NodeId server = queue_.front();
    queued_servers_.erase(server);
    if (transport_.connect(server, Lane::kData)) {
      connected_servers_.insert(server);
    } else {
      connected_servers_.erase(server);
    }
  }
  if (!queue_.empty()) {
    timer_.start(kBatchInterval, [this] { check_batch(); });
  }
}

}  // namespace catena
