#pragma once

#include <optional>
#include <vector>

#include "config/liveness/server_table.h"
#include "wire/health.pb.h"

namespace catena::config {

// Decides which servers have fallen silent, all of one fault in one verdict.
//
// Heartbeats alone take the failure timeout. But when observers lose servers in several failure
// domains, and those do not answer the leader's poll either, the leader polls every server. The
// ones that stay silent while the others answer at once are then known within a quarter of that
// time. A healthy zone is sent nothing. See journal/design/outage-verdict.md.
class OutageDetector {
 public:
  explicit OutageDetector(ServerTable& table) : table_(table) {}

  void handle_report(const proto::HealthReport& report);
  // Each `send_time` is that of a message of `server`, by the leader's clock.
  void record_answer(ServerState& server, TimePoint send_time) const;
  void record_relay(ServerState& server, TimePoint send_time) const;
  void record_pong(ServerState& server) const;
  // Call it periodically. The leader may read answers late by `own_delay`, and the zone's links may
  // delay them by `heartbeat_allowance`.
  void check_servers(Duration own_delay, Duration heartbeat_allowance);
  // Returns whether the heartbeats of `server` have timed out at `time`.
  [[nodiscard]] bool is_silent(const ServerState& server, TimePoint time) const;

 private:
  using ServerPointers = std::vector<ServerState*>;

  [[nodiscard]] Duration get_load_delay(const ServerState& server) const;
  [[nodiscard]] ServerPointers list_timed_out_servers() const;
  [[nodiscard]] ServerPointers list_unheard_servers(Duration min_silence) const;
  [[nodiscard]] std::optional<Duration> find_mass_silence(Duration heartbeat_allowance) const;
  void check_timeouts(Duration heartbeat_allowance);
  void check_polls(Duration own_delay, Duration heartbeat_allowance);
  bool confirm_by_ping(const ServerPointers& servers, TimePoint deadline);
  void declare_outage(const ServerPointers& servers, bool is_confirmed);

  ServerTable& table_;
  TimePoint first_check_time_ =
      kNever;                  // A new leader sends its polls once it has loaded its state.
  Duration peak_own_delay_{};  // Since servers were lost.
  TimePoint mass_verdict_time_ = kDistantPast;
  // From before the servers were lost.
  Duration previous_noise_{};
  Duration previous_allowance_{};
};

}  // namespace catena::config
