#include "gateway/connection_keeper.h"

#include <utility>

namespace catena {

void ConnectionKeeper::keep_connection(NodeId server) {
  const auto entry = check_rounds_.find(server);
  if ((entry != check_rounds_.end() && round_ < entry->second) ||
      !queued_servers_.insert(server).second) {
    return;
  }
  queue_.push_back(server);
  if (!timer_.is_running()) {
    timer_.start(0ns, [this] { check_batch(); });
  }
}

void ConnectionKeeper::handle_message(NodeId server) {
  if (const auto entry = check_rounds_.find(server); entry != check_rounds_.end()) {
    entry->second = round_ + kRoundsPerCheck;
  }
}

void ConnectionKeeper::check_batch() {
  for (std::size_t count = 0; count < kBatchSize && !queue_.empty(); ++count, queue_.pop_front()) {
    const NodeId server = queue_.front();
    queued_servers_.erase(server);
    if (transport_.connect(server, Lane::kData)) {
      // Each server has its own phase, which spreads the checks over the rounds.
      check_rounds_[server] =
          round_ + kRoundsPerCheck - ((std::to_underlying(server) + round_) % kRoundsPerCheck);
    } else {
      check_rounds_.erase(server);
    }
  }
  if (!queue_.empty()) {
    timer_.start(kBatchInterval, [this] { check_batch(); });
  }
}

}  // namespace catena
