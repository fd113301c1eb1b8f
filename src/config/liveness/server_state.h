#pragma once

#include <map>
#include <string>

#include "config/common/types.h"
#include "config/metadata/records.pb.h"

// What the leader has heard from and about one server. A new leader learns it again.

namespace catena::config {

// A server counts as started twice while a replaced process of it returns this often.
inline constexpr Duration kDuplicateProcessWindow = 10s;

enum class Liveness : std::uint8_t {
  kUnknown,  // The leader or the server's process is new, and the registration is not overdue.
  kReachable,
  kUnreachable,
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
  std::uint64_t previous_incarnation = 0;
  // The first and the last time in a series at which a replaced process has returned.
  TimePoint first_duplicate_time = kDistantPast;
  TimePoint last_duplicate_time = kDistantPast;
  bool is_registered = false;  // With the incarnation of `heartbeat`.
  bool is_connection_closed = false;

  Liveness liveness = Liveness::kUnreachable;
  TimePoint liveness_time = kDistantPast;  // When `liveness` last changed.
  TimePoint heartbeat_time = kDistantPast;
  TimePoint failure_time = kDistantPast;
  Duration peak_heartbeat_delay{0};  // To the leader and back. It decays.
  std::map<NodeId, LinkFailure> link_failures;

  // See slow_server_detector.h.
  Duration lag{0};
  TimePoint lag_start_time = kNever;
  bool is_slow = false;    // It leaves each chain that has requests and two other copies.
  bool is_tested = false;  // It is held down after it was slow.
  double work_rate = 0;    // Of Heartbeat.work_count, per second.
  double usual_work_rate = 0;
  TimePoint load_explanation_time = kDistantPast;  // When its work last explained its lag.
  TimePoint heartbeat_request_time = kDistantPast;

  // See penalty.h.
  double penalty = 0;
  bool is_held_down = false;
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
inline bool is_unknown(const ServerState& server) { return server.liveness == Liveness::kUnknown; }
inline bool is_reachable(const ServerState& server) {
  return server.liveness == Liveness::kReachable;
}
inline bool is_unreachable(const ServerState& server) {
  return server.liveness == Liveness::kUnreachable;
}
// Returns whether observers other than the leader have confirmed a lag or a failure of `server`.
inline bool is_suspected(const ServerState& server) { return server.is_slow; }
inline bool is_held_down(const ServerState& server) { return server.is_held_down; }

// Returns whether the leader can send `server` commands and expect reports.
inline bool is_commandable(const ServerState& server) {
  return server.liveness == Liveness::kReachable && !is_disk_lost(server, server.record.disk_id());
}

}  // namespace catena::config
