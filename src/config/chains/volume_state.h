#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/backoff.h"
#include "base/interval_set.h"
#include "change/coordinator.h"
#include "config/chains/volume_phase.h"
#include "config/metadata/records.pb.h"
#include "recovery/types.h"

// What the leader knows about servers, volumes and tenants. Only the `record` fields are
// committed; a new leader learns the rest from the servers.

namespace catena::config {

using ServerList = absl::InlinedVector<NodeId, 6>;

inline constexpr TimePoint kNever = TimePoint::max();
// Earlier than any clock reading, and far enough from the minimum for subtraction.
inline constexpr TimePoint kDistantPast = TimePoint(Duration::min() / 4);

// A server counts as started twice while a replaced process of it returns this often.
inline constexpr Duration kDuplicateProcessMemory = 10s;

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
  NodeId id = NodeId::kNone;
  proto::ServerRecord record;
  proto::Heartbeat heartbeat;  // The latest, without its stalled volumes.
  std::string host_group;      // Equal for the servers of one host. See assign_host_groups.
  std::uint64_t previous_incarnation = 0;
  // The first and the last time in a series at which a replaced process has returned.
  TimePoint first_duplicate_time = kDistantPast;
  TimePoint last_duplicate_time = kDistantPast;
  bool is_registered = false;       // With the incarnation of `heartbeat`.
  bool is_inventory_stale = false;  // Registered, and asked to register again.
  std::uint64_t sent_revision = 0;  // With the last commands of this leader; 0 before the first.
  IntervalSet sent_server_numbers;  // To its current process.
  bool is_connection_closed = false;

  Liveness liveness = Liveness::kUnreachable;
  TimePoint liveness_time = kDistantPast;  // When `liveness` last changed.
  TimePoint heartbeat_time = kDistantPast;
  TimePoint report_time = kDistantPast;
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
  TimePoint excuse_time = kDistantPast;  // When its work last explained its lag.
  TimePoint heartbeat_request_time = kDistantPast;

  // Of the latest series of failed joins in which it was the suspected end of the link.
  TimePoint first_join_failure_time = kDistantPast;
  TimePoint last_join_failure_time = kDistantPast;

  // See penalty.h.
  double penalty = 0;
  bool is_held_down = false;
  TimePoint hold_down_end = kDistantPast;
  std::string hold_down_reason;
  std::string_view drain_blocker;

  std::uint64_t inventory_digest = 0;  // Of the replicas that it has reported.
  std::uint64_t digest_difference = 0;
  TimePoint digest_mismatch_time = kNever;
  bool has_unknown_replica = false;
  TimePoint credit_reclaim_time = kDistantPast;
  absl::btree_set<VolumeId> volumes;       // Those whose state names this server.
  std::uint64_t inactive_chain_count = 0;  // Of which it is a member that does not serve.
  std::string commands;                    // A serialized ServerCommands that is not sent yet.
  bool has_commands = false;
};

// The latest ReplicaStatus of the server's current process.
struct ReplicaState {
  NodeId server = NodeId::kNone;
  bool is_full = false;
  bool has_damage = false;
  Epoch prepared_epoch = 0;  // 0 if the replica does not exist.
  Epoch sealed_epoch = 0;
  Epoch active_epoch = 0;
  std::uint64_t record_revision = 0;
  std::uint64_t attachment_sequence = 0;
  std::uint64_t used_bytes = 0;
  std::uint64_t missing_bytes = 0;
  std::uint64_t sequence = 0;
};

// A proposed epoch that is not committed yet.
struct ChainChange {
  ChangeCoordinator coordinator;
  PlannedChain members;
  TimePoint phase_start_time;
  bool is_delegated = false;  // The head runs it, so it has no reports and only one phase.
  bool is_salvage = false;
  std::optional<proto::DataLoss> data_loss;  // Recorded with the activation.
  TimePoint commit_query_time = kNever;      // Of the first. See commit_query.h.
  std::vector<NodeId> answered_gateways;
};

// Guest I/O that waits in the last active epoch.
struct Stall {
  TimePoint start_time = kNever;
  TimePoint report_time = kDistantPast;
  TimePoint evaluation_time = kDistantPast;  // Reports with nothing new cause none earlier.
  std::uint32_t waiting_request_count = 0;   // The highest that was reported.
  Duration link_delay{};                     // The longest that was reported.
  bool is_reported_by_member = false;
  std::vector<NodeId> suspects;  // Named as unreachable by a reporter.
};

struct AvoidedServer {
  NodeId server = NodeId::kNone;
  TimePoint end_time;
};

enum class VolumePriority : std::uint8_t { kChanging, kStalled, kBackground, kNotQueued };

using StatusesByServer = std::map<NodeId, proto::ReplicaStatus>;

struct VolumeState {
  VolumeId id = 0;
  VolumePhase phase = VolumePhase::kCommitting;
  std::unique_ptr<ChainChange> change;  // Exactly in kChanging.
  VolumePriority queued_priority = VolumePriority::kNotQueued;
  Stall stall;

  proto::VolumeRecord record;            // Includes the changes that are not committed yet.
  std::uint64_t committed_revision = 0;  // Of the last record that was committed.
  absl::InlinedVector<ReplicaState, 3> replicas;
  ServerList indexed_servers;   // Those whose `volumes` contains this one.
  ServerList inactive_members;  // Those whose inactive_chain_count includes this volume.
  int indexed_retained_count = 0;
  int indexed_delete_order_count = 0;

  std::unique_ptr<proto::ChainDecision> decision;  // Reported, and not adopted yet.
  Epoch proposed_epoch = 0;                        // The highest of this leadership.
  bool is_sealed = false;                          // A change of the last active epoch was started.
  TimePoint activation_time = kDistantPast;
  TimePoint retry_time = kDistantPast;  // No change starts earlier.
  Backoff retry_backoff{50ms, 2s};
  std::vector<AvoidedServer> avoided_servers;  // They made a change or the chain fail.
  NodeId confirmed_witness = NodeId::kNone;    // For the last active epoch.
  TimePoint status_request_time = kDistantPast;
  std::weak_ptr<StatusesByServer> status_collector;  // Gets every status while a salvage runs.

  std::pair<Epoch, LogIndex> session_position;  // Of the replica that reported `session_gateways`.
  absl::InlinedVector<NodeId, 2> session_gateways;
  bool has_evicted_client = false;               // See ReplicaStatus.
  std::optional<std::uint32_t> session_version;  // Absent until a replica has reported.
  TimePoint session_version_time;                // Of its first report.
  bool is_session_version_undated = false;       // That was the first report to this leader.

  TimePoint resend_time = kDistantPast;  // Of the unanswered commands.
  Backoff resend_backoff{1s, 4s};
  TimePoint wakeup_time = kNever;
};

struct TenantState {
  proto::TenantRecord record;
  std::uint64_t provisioned_bytes = 0;
  std::uint64_t volume_count = 0;
};

using TenantStates = std::map<std::string, TenantState, std::less<>>;

// Why a volume cannot change its chain.
struct Blocker {
  std::string reason;
  std::string command;
  bool is_predicted = false;  // No change has failed, so it lasts only as long as the prediction.
};

}  // namespace catena::config
