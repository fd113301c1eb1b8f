#pragma once

#include <span>

#include "base/token_bucket.h"
#include "config/catalog/zone.h"
#include "config/liveness/slow_server_detector.h"

namespace catena::config {

// Decides which servers are reachable, slow or half-connected. It removes nobody from a chain: that
// also takes a volume whose I/O waits (chain_planner.h).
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
  // Takes effect once it has been repeated for the failure timeout and twice the noise delay.
  void handle_link_failure(NodeId reporter, NodeId peer);
  [[nodiscard]] bool is_silent(const ServerState& server, TimePoint time) const;
  LagJudge& get_lag_judge() { return lag_judge_; }
  // Returns how much longer than usual a reachable server may be silent, because much of the zone
  // has lagged recently (I9).
  [[nodiscard]] Duration get_noise_delay() const { return lag_judge_.get_noise_delay(); }

  // Returns the one of `servers` whose removal best repairs the failed links among them, or kNone
  // if there are none. Never returns `required`. Later servers are preferred.
  [[nodiscard]] NodeId find_half_connected_server(std::span<const NodeId> servers,
                                                  NodeId required) const;
  // Returns the servers that recently could not reach `server`, or that it could not reach.
  [[nodiscard]] ServerList list_unlinked_servers(NodeId server) const;
  // Returns the number of its links that were recently reported as failed, confirmed or not.
  [[nodiscard]] std::size_t count_reported_links(const ServerState& server) const;

  // Penalizes a server that is reachable but keeps a chain from working.
  void evict_server(ServerState& server, std::string reason);

 private:
  void set_liveness(ServerState& server, Liveness liveness);
  bool admit_evaluation(const VolumeState& volume, TimePoint now);
  void update_links(NodeId reporter, const VolumeState& volume, const proto::StalledVolume& report);

  Zone& zone_;
  LagJudge lag_judge_;
  TimePoint check_time_;
  Duration recent_delay_{};
  Duration heartbeat_delay_{};  // The median of the servers' peaks.
  TokenBucket evaluation_tokens_;
};

// Keeps `server` out of the urgent chain changes of `volume` for a few seconds.
void avoid_server(Zone& zone, VolumeState& volume, NodeId server);

}  // namespace catena::config
