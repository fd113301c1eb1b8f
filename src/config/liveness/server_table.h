#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <span>

#include "config/catalog/catalog.h"
#include "config/liveness/server_state.h"
#include "io/transport.h"

namespace catena::config {

// Of the peaks of delays that the whole zone has had.
inline constexpr Duration kNoiseWindow = 7s;
// In failure timeouts: the longest delay that the zone's load can explain.
inline constexpr int kMaxLoadDelay = 4;
// Saturated links lose packets, so a timeout grows by this multiple of the heartbeats' delay.
inline constexpr int kHeartbeatDelayFactor = 4;
// A delay is unusual at this multiple of the usual one.
inline constexpr int kUnusualLagFactor = 3;
// A fault of at most this share of the zone is a local one.
inline constexpr std::size_t kLocalFaultDivisor = 8;

inline double get_decay(Duration elapsed, Duration window) {
  return std::exp(-to_seconds(elapsed) / to_seconds(window));
}

// For a duration that another node has reported.
inline Duration to_bounded_duration(std::uint64_t nanoseconds) {
  return Duration(std::min<std::uint64_t>(nanoseconds, Duration(24h).count()));
}

// Receives the verdicts of ServerHealth, inside the call that caused them.
class HealthListener {
 public:
  virtual ~HealthListener() = default;
  // The server's space or its eligibility for new chains may have changed.
  virtual void handle_server_update(const ServerState& server) = 0;
  // As handle_server_update, and its chains may have to change.
  virtual void handle_server_change(const ServerState& server) = 0;
  // `servers`, in ascending order, are all that one verdict has found silent. Each is unreachable,
  // and handle_server_change follows for each. `is_confirmed` says that gateways or other servers
  // have lost them too.
  virtual void handle_outage(std::span<const NodeId> /*servers*/, bool /*is_confirmed*/) {}
};

// The state that the parts of ServerHealth share.
struct ServerTable {
  [[nodiscard]] TimePoint get_time() const { return loop.get_time(); }

  ServerState& add_server(const ServerEntry& entry) {
    const NodeId id{entry.record.id()};
    ServerState server{.record = entry.record, .host_group = entry.host_group, .id = id};
    server.liveness_time = get_time();
    return *(index[id] = &servers.emplace(id, std::move(server)).first->second);
  }
  [[nodiscard]] ServerState& get_server(NodeId id) { return *index.at(id); }
  [[nodiscard]] const ServerState& get_server(NodeId id) const { return *index.at(id); }

  // The peak shows rare pauses, but may dip to the zone's although every heartbeat is late.
  [[nodiscard]] bool has_late_heartbeats(const ServerState& server) const {
    return server.peak_heartbeat_delay > kUnusualLagFactor * heartbeat_delay ||
           server.usual_heartbeat_delay > kUnusualLagFactor * usual_heartbeat_delay;
  }

  // Makes `server` send this leader a heartbeat at once.
  void poll_server(ServerState& server);

  EventLoop& loop;
  Transport& transport;
  const Catalog& catalog;
  HealthListener& listener;
  const ConfigOptions& options = catalog.options;
  // The configured one plus the leader's own delays.
  Duration failure_timeout = options.failure_timeout;
  Duration tolerance{};  // The least lag that makes a server slow.
  Duration noise{};      // The decaying peak of the lag that too many domains have for a verdict.
  // By how much the guests' usual latency would raise the tolerance beyond its maximum.
  Duration overload_delay{};
  Duration heartbeat_delay{};        // The median of the servers' peaks.
  Duration usual_heartbeat_delay{};  // The median of the servers' usual ones.
  absl::btree_set<NodeId> suspected_servers;
  bool is_policy_outdated = false;  // The gateways lack a change of those, or of the tolerance.
  std::map<NodeId, ServerState> servers;
  absl::flat_hash_map<NodeId, ServerState*> index;  // Of `servers`, for the lookups in a storm.
};

}  // namespace catena::config
