#pragma once

#include <span>

#include "base/token_bucket.h"
#include "config/zone.h"

namespace catena::config {

// Decides which servers are reachable, slow, half-connected or flapping. It removes nobody from a
// chain: that also takes a volume whose I/O waits (chain_planner.h).
class FailureDetector {
 public:
  explicit FailureDetector(Zone& zone);

  // `delay` is how late the leader's timers and queued messages currently are.
  void check_servers(Duration delay);

  void handle_heartbeat(ServerState& server, proto::Heartbeat heartbeat);
  void handle_registered(ServerState& server);
  void handle_connection_closed(ServerState& server);
  // `reporter` is a server, or kNone for a gateway or an operator request.
  void handle_stall_report(NodeId reporter, VolumeState& volume,
                           const proto::StalledVolume& report);
  // Takes effect once it has been repeated for the failure timeout and the delays below.
  void handle_link_failure(NodeId reporter, NodeId peer);
  // Returns how much longer than usual a reachable server may be silent. It is positive after many
  // servers or links have failed or returned, because reconnecting overloads the others (I9).
  [[nodiscard]] Duration get_disturbance_delay() const;
  // The same for one server. It is positive while its round trips or those of the zone are long,
  // because a saturated host or link loses packets.
  [[nodiscard]] Duration get_congestion_delay(const ServerState& server) const;

  // Returns the one of `servers` whose removal best repairs the failed links among them, or kNone
  // if there are none. Never returns `required`. Later servers are preferred.
  [[nodiscard]] NodeId find_half_connected_server(std::span<const NodeId> servers, NodeId required);
  // Returns the servers that recently could not reach `server`, or that it could not reach.
  [[nodiscard]] ServerList list_unlinked_servers(NodeId server) const;

  // Keeps `server` from joining chains, for longer after each recent eviction. `reason` must be a
  // string literal.
  void evict_server(ServerState& server, std::string_view reason);
  // Evicts `server` if its disk is slow while those of the other `members` are not, within the
  // zone's rate limit. Returns whether it should leave their chain.
  bool evict_if_slow(ServerState& server, std::span<const NodeId> members);

 private:
  void set_liveness(ServerState& server, Liveness liveness);
  [[nodiscard]] Duration get_timeout(const ServerState& server) const;
  [[nodiscard]] bool is_silent(const ServerState& server, TimePoint time) const;
  // The server's heartbeat timeout ends `advance` earlier than usual, or later if that is negative.
  void check_server(ServerState& server, TimePoint now, Duration advance);
  bool admit_evaluation(const VolumeState& volume, TimePoint now);
  bool admit_slow_disk_eviction(const ServerState& server);
  void update_links(NodeId reporter, const VolumeState& volume, const proto::StalledVolume& report);
  void count_disturbance();
  void count_failure(ServerState& server);
  void start_hold_down(ServerState& server, int exponent, std::string_view reason);

  Zone& zone_;
  Duration recent_delay_{};
  Duration median_response_congestion_{};
  Duration median_hop_congestion_{};
  TokenBucket evaluation_tokens_;
  TokenBucket eviction_tokens_;
  std::string slow_rack_;  // Of the last eviction that took a token.
  TimePoint slow_rack_end_time_ = kDistantPast;
  TokenBucket stability_tokens_;  // Lacks one token for each recent disturbance.
};

// Returns whether more than two of the recent heartbeats of `server` was late.
bool is_congested(const ServerState& server);

// Keeps `server` out of the urgent chain changes of `volume` for a few seconds.
void avoid_server(Zone& zone, VolumeState& volume, NodeId server);

}  // namespace catena::config
