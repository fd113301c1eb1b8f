#include "gateway/server_monitor.h"

#include "wire/message_type.h"

namespace catena {
namespace {

constexpr Duration kInterval = 200ms;
// A silent server is remembered for longer, because a new request must not wait for it again.
constexpr int kSilentExpiryCount = 10s / kInterval;
constexpr int kAnsweringExpiryCount = 1s / kInterval;

}  // namespace

void ServerMonitor::suspect_server(NodeId server) {
  suspects_[server].intervals_since_query = 0;
  if (!ping_timer_.is_running()) {
    ping_timer_.start(0ns, [this] { send_pings(); });
  }
}

bool ServerMonitor::handle_connection_closed(NodeId server) {
  if (!suspects_.contains(server)) {
    suspect_server(server);
  }
  return !std::exchange(suspects_[server].is_closed, true);
}

bool ServerMonitor::is_unreachable(NodeId server) {
  const auto entry = suspects_.find(server);
  if (entry == suspects_.end() ||
      (!entry->second.is_closed && !entry->second.silence.has_timed_out())) {
    return false;
  }
  entry->second.intervals_since_query = 0;
  return true;
}

void ServerMonitor::send_pings() {
  absl::erase_if(suspects_, [](const auto& entry) {
    const Suspect& suspect = entry.second;
    const bool has_answered = !suspect.is_closed && suspect.silence.has_answered();
    return suspect.intervals_since_query >
           (has_answered ? kAnsweringExpiryCount : kSilentExpiryCount);
  });
  for (auto& [server, suspect] : suspects_) {
    // Each ping of a closed server is a connection attempt, which only a waiting volume justifies.
    const bool is_needed =
        suspect.intervals_since_query++ < kIntervalsPerTimeout || !suspect.is_closed;
    const bool is_due =
        suspect.is_closed ? suspect.silence.start_interval(0) : suspect.silence.start_interval();
    if (is_due && is_needed) {
      // The data connection exists already. Opening another to every server of a large fault would
      // occupy this thread with handshakes.
      transport_.send(server, Lane::kData, MessageType::kPing, {});
    }
  }
  if (!suspects_.empty()) {
    ping_timer_.start(kInterval, [this] { send_pings(); });
  }
}

}  // namespace catena
