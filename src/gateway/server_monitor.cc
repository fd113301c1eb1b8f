#include "gateway/server_monitor.h"

#include "wire/message_type.h"

namespace catena {
namespace {

constexpr Duration kPingInterval = 200ms;
constexpr int kUnreachablePingCount = 1s / kPingInterval;
constexpr int kExpiryPingCount = 10s / kPingInterval;

}  // namespace

void ServerMonitor::suspect_server(NodeId server) {
  suspects_[server].pings_since_query = 0;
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
  if (entry == suspects_.end()) {
    return false;
  }
  Suspect& suspect = entry->second;
  suspect.pings_since_query = 0;
  return suspect.is_closed || suspect.unanswered_ping_count > kUnreachablePingCount;
}

void ServerMonitor::send_pings() {
  absl::erase_if(suspects_, [](const auto& entry) {
    return entry.second.pings_since_query > kExpiryPingCount;
  });
  for (auto& [server, suspect] : suspects_) {
    ++suspect.unanswered_ping_count;
    ++suspect.pings_since_query;
    // The data connection exists already. Opening another to every server of a large fault would
    // occupy this thread with handshakes.
    transport_.send(server, Lane::kData, MessageType::kPing, {});
  }
  if (!suspects_.empty()) {
    ping_timer_.start(kPingInterval, [this] { send_pings(); });
  }
}

}  // namespace catena
