#pragma once

#include <span>

#include "config/liveness/automatic_drain.h"
#include "config/liveness/outage_detector.h"
#include "config/liveness/server_table.h"
#include "config/liveness/slow_server_detector.h"

namespace catena::config {

// Decides which servers are reachable, slow or half-connected. It removes nobody from a chain: that
// also takes a volume whose I/O waits (chains/chain_planner.h). It knows every server of the
// catalog, and each method that takes an id requires such a server unless it says otherwise.
class ServerHealth {
 public:
  // Calls neither `listener` nor `drain_host`.
  ServerHealth(EventLoop& loop, Transport& transport, const Catalog& catalog,
               HealthListener& listener, AutomaticDrain::Host& drain_host);

  // Both follow the catalog. A new server is unreachable.
  void add_server(const ServerEntry& entry) { table_.add_server(entry); }
  void handle_mode_change(NodeId id);

  // `delay` is how late the leader's timers and heartbeats currently are, and `backlog_delay` how
  // long other messages of servers wait.
  void check_servers(Duration delay, Duration backlog_delay = 0ns);
  void handle_heartbeat(NodeId id, proto::Heartbeat heartbeat);
  // A follower has just heard `id`, which may be any node, with `clock` in its heartbeat.
  void handle_relayed_heartbeat(NodeId id, Duration clock);
  void handle_pong(NodeId id) { outage_detector_.record_pong(table_.get_server(id)); }
  // The server registers without a store.
  void mark_disk_failed(NodeId id) { table_.get_server(id).heartbeat.set_is_disk_failed(true); }
  void handle_registered(NodeId id);
  // Makes the server unreachable until it registers again, without calling the listener.
  void discard_registration(NodeId id);
  void handle_connection_closed(NodeId id);
  // `observer` is any server or gateway.
  void handle_health_report(NodeId observer, proto::HealthReport report) {
    outage_detector_.handle_report(report);
    slow_server_detector_.handle_report(observer, std::move(report));
  }
  // Takes effect once it has been repeated for the failure timeout and twice the noise delay.
  // `stall_start_time` is that of the chain that waits for the link, or kDistantPast.
  void handle_link_failure(NodeId reporter, NodeId peer, TimePoint stall_start_time);
  void handle_working_link(NodeId reporter, NodeId peer);
  // Penalizes a server that is reachable but keeps a chain from working.
  void evict_server(NodeId id, std::string reason);
  // Makes the server send a heartbeat at once.
  void request_heartbeat(NodeId id) { table_.poll_server(table_.get_server(id)); }

  [[nodiscard]] const std::map<NodeId, ServerState>& get_servers() const { return table_.servers; }
  [[nodiscard]] const ServerState& get_server(NodeId id) const { return table_.get_server(id); }
  // Returns null for an unknown server.
  [[nodiscard]] const ServerState* find_server(NodeId id) const;
  // Returns the configured one plus the leader's own delays.
  [[nodiscard]] Duration get_failure_timeout() const { return table_.failure_timeout; }
  // Returns the decaying peak of how late the leader has been.
  [[nodiscard]] Duration get_own_delay() const { return recent_delay_; }
  // Returns whether the heartbeats of `server` have timed out, and no overload explains that.
  [[nodiscard]] bool is_silent(const ServerState& server, TimePoint time) const {
    return outage_detector_.is_silent(server, time - table_.overload_delay);
  }
  // Returns how much longer than usual a reachable server may be silent, because much of the zone
  // has lagged recently (I9).
  [[nodiscard]] Duration get_noise_delay() const { return slow_server_detector_.get_noise_delay(); }
  [[nodiscard]] proto::HealthPolicy make_policy(NodeId observer) const {
    return slow_server_detector_.make_policy(observer);
  }
  // Returns the one of `servers` whose removal best repairs the failed links among them, or kNone
  // if there are none. Never returns `required`. Of two ends with equally many failed links, one of
  // `gateway_suspects` is preferred, and otherwise the later.
  [[nodiscard]] NodeId find_half_connected_server(
      std::span<const NodeId> servers, NodeId required,
      std::span<const NodeId> gateway_suspects = {}) const;
  // Returns the servers that recently could not reach `server`, or that it could not reach.
  [[nodiscard]] ServerList list_unlinked_servers(NodeId server) const;
  // Returns the number of its links that were recently reported as failed, confirmed or not.
  [[nodiscard]] std::size_t count_reported_links(const ServerState& server) const;

 private:
  void mark_unreachable(ServerState& server, std::string_view cause);

  ServerTable table_;
  OutageDetector outage_detector_{table_};
  SlowServerDetector slow_server_detector_{table_};
  AutomaticDrain automatic_drain_;
  TimePoint check_time_ = table_.get_time();
  Duration recent_delay_{};
};

}  // namespace catena::config
