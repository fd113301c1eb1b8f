#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/arithmetic.h"
#include "config/common/types.h"
#include "config/metadata/records.pb.h"

// What the leader has heard from and about one server. A new leader learns it again.

namespace catena::config {

// A server counts as started twice while a replaced process of it returns this often.
inline constexpr Duration kDuplicateProcessWindow = 10s;

// See health_machine.h.
enum class HealthState : std::uint8_t {
  kUnknown,  // The leader or the server's process is new, and the registration is not overdue.
  kHealthy,
  kHeldDown,     // It joins no chain.
  kSlow,         // It also leaves each chain that has requests and two other copies.
  kUnreachable,  // For the leader. It stays in the chains that work.
  kFailed,       // For gateways or other servers too.
};

// Reports that two servers cannot reach each other although the leader hears both.
struct LinkFailure {
  NodeId last_reporter = NodeId::kNone;
  bool is_reported_by_both = false;  // The other end has not withdrawn its report either.
  TimePoint first_report_time = kDistantPast;
  TimePoint last_report_time = kDistantPast;
  TimePoint confirmation_time = kDistantPast;  // The last report that found the failure lasting.
};

struct ServerState {
  const proto::ServerRecord& record;  // Both are the catalog's.
  const std::string& host_group;
  NodeId id = NodeId::kNone;
  proto::Heartbeat heartbeat;  // The latest, without its stalled volumes.
  // The arrival time of each recent heartbeat minus its clock. The least converts the clock.
  std::vector<Duration> recent_clock_offsets;
  Duration clock_offset{0};
  std::uint64_t previous_incarnation = 0;
  // The first and the last time in a series at which a replaced process has returned.
  TimePoint first_duplicate_time = kDistantPast;
  TimePoint last_duplicate_time = kDistantPast;
  bool is_registered = false;  // With the incarnation of `heartbeat`.
  bool is_connection_closed = false;
  // The first server of its rack, or itself in a zone of fewer than three racks.
  NodeId domain = id;

  HealthState state = HealthState::kUnreachable;
  TimePoint liveness_time = kDistantPast;  // When it last became unknown, reachable or unreachable.
  TimePoint heartbeat_time = kDistantPast;
  TimePoint failure_time = kDistantPast;
  Duration peak_heartbeat_delay{0};  // To the leader and back. It decays.
  std::vector<Duration> recent_heartbeat_delays;
  Duration usual_heartbeat_delay{0};         // Their median.
  std::vector<Duration> recent_disk_delays;  // See Heartbeat.disk_delay_ns.
  Duration usual_disk_delay{0};              // Their median.
  std::map<NodeId, LinkFailure> link_failures;

  // See outage_detector.h.
  Duration observed_silence{0};  // The longest reported one that began after `heartbeat_time`.
  TimePoint poll_time = kDistantPast;  // Of the first poll after a heartbeat.
  TimePoint last_poll_time = kDistantPast;
  TimePoint late_answer_time = kDistantPast;
  TimePoint ping_time = kDistantPast;
  TimePoint pong_time = kDistantPast;
  TimePoint relay_time = kDistantPast;  // When a follower last reported a heartbeat.
  TimePoint send_time = kDistantPast;   // Of the latest message that any replica has heard.
  TimePoint long_silence_end_time = kDistantPast;  // Of one that ended without a verdict.
  Duration timeout_clock = Duration::min();        // The server's own clock when it last timed out.
  bool is_poll_pending = false;

  // See slow_server_detector.h.
  Duration lag{0};
  TimePoint lag_start_time = kNever;
  bool is_tested = false;  // Its hold-down began because it was slow.
  double work_rate = 0;    // Of Heartbeat.work_count, per second.
  double usual_work_rate = 0;
  TimePoint load_explanation_time = kDistantPast;  // When its work last explained its lag.
  Duration explained_lag{0};                       // At that time, if the work was unusual.

  // See penalty.h.
  double penalty = 0;
  TimePoint hold_down_end = kDistantPast;
  std::string hold_down_reason;
  std::string_view drain_blocker;
};

// Returns whether `server` is known to have a disk other than `disk_id`. The disk of a server that
// a rebuild has missed is unknown until it registers.
inline bool has_other_disk(const ServerState& server, std::uint64_t disk_id) {
  return server.record.disk_id() != 0 && server.record.disk_id() != disk_id;
}

// Returns whether the disk with `disk_id` was replaced, or `server` was removed.
inline bool is_disk_gone(const ServerState& server, std::uint64_t disk_id) {
  return has_other_disk(server, disk_id) || server.record.mode() == proto::ServerRecord::REMOVED;
}

// Returns whether the disk with `disk_id` is gone, or has failed in the current process.
inline bool is_disk_lost(const ServerState& server, std::uint64_t disk_id) {
  return is_disk_gone(server, disk_id) || server.heartbeat.is_disk_failed();
}

// Returns whether the leader has yet to hear the current process of `server`.
inline bool is_unknown(const ServerState& server) { return server.state == HealthState::kUnknown; }
// As of its last heartbeat. Version 0.3.0 reports only how many replicas fit.
inline std::uint64_t count_free_slots(const ServerState& server) {
  const proto::SpaceStatus& space = server.heartbeat.space();
  return space.slot_count() != 0
             ? subtract_saturating(space.slot_count(), space.used_slot_count())
             : subtract_saturating(space.max_replica_count(), server.heartbeat.replica_count());
}

inline bool is_unreachable(const ServerState& server) {
  return server.state == HealthState::kUnreachable || server.state == HealthState::kFailed;
}
inline bool is_reachable(const ServerState& server) {
  return !is_unknown(server) && !is_unreachable(server);
}
// Returns whether observers other than the leader have confirmed a lag or a failure of `server`.
inline bool is_suspected(const ServerState& server) {
  return server.state == HealthState::kSlow || server.state == HealthState::kFailed;
}
inline bool is_held_down(const ServerState& server) {
  return server.state == HealthState::kHeldDown || server.state == HealthState::kSlow;
}

// Returns whether the leader can send `server` commands and expect reports.
inline bool is_commandable(const ServerState& server) {
  return is_reachable(server) && !is_disk_lost(server, server.record.disk_id());
}

// Returns whether a volume with two fresh witnesses resumes without `server`.
inline bool is_skipped(const ServerState& server) {
  return server.record.is_skipped() && !is_commandable(server);
}

// Returns whether volumes may be waiting for `server`, and have not been told to skip it.
inline bool is_skippable(const ServerState& server) {
  return !is_commandable(server) && !server.record.is_skipped() && server.record.disk_id() != 0 &&
         server.record.mode() != proto::ServerRecord::REMOVED;
}

}  // namespace catena::config
