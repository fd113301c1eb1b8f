#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/backoff.h"
#include "change/coordinator.h"
#include "config/catalog/volume_records.h"
#include "config/chains/volume_phase.h"
#include "config/common/types.h"
#include "config/metadata/records.pb.h"
#include "recovery/types.h"

// What the leader knows about the chain of one volume. Only the record is committed; a new leader
// learns the rest from the servers.

namespace catena::config {

// The latest ReplicaStatus of the server's current process.
struct ReplicaState {
  NodeId server = NodeId::kNone;
  bool is_full = false;
  bool has_damage = false;
  bool has_dropped_records = false;
  bool has_uncommitted_records = false;
  proto::Freshness freshness = proto::FRESHNESS_UNKNOWN;
  LogIndex last_index = 0;
  Epoch prepared_epoch = 0;  // 0 if the replica does not exist.
  Epoch sealed_epoch = 0;
  Epoch active_epoch = 0;
  Epoch closed_epoch = 0;
  std::uint64_t record_revision = 0;
  std::uint64_t attachment_sequence = 0;
  std::uint64_t used_bytes = 0;
  std::uint64_t snapshot_only_bytes = 0;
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
  NodeId salvage_source = NodeId::kNone;     // If the operator has chosen it.
  std::optional<proto::DataLoss> data_loss;  // Recorded with the activation.
  TimePoint commit_query_time = kNever;      // Of the first. See commit_query.h.
  std::vector<NodeId> answered_gateways;
  std::optional<proto::Freshness> freshness_limit;  // See find_freshness_limit.
};

// The last change that this leader has delegated. The head may finish it even if it is abandoned.
struct Delegation {
  Epoch previous_epoch = 0;
  ServerList members;
};

// See volume_closure.h.
struct Closure {
  Epoch previous_epoch = 0;      // The last active one.
  Epoch epoch = 0;               // Of the seals. It is never prepared.
  TimePoint stop_time = kNever;  // When the leader first knew that the chain commits nothing.
};

// Guest I/O that waits in the last active epoch.
struct Stall {
  TimePoint start_time = kNever;
  TimePoint report_time = kDistantPast;
  TimePoint evaluation_time = kDistantPast;  // Reports with nothing new cause none earlier.
  std::uint32_t waiting_request_count = 0;   // The highest that was reported.
  Duration link_delay{};                     // The longest that was reported.
  SpaceDemand demand;                        // As last reported.
  bool is_reported_by_member = false;
  std::vector<NodeId> suspects;          // Named as unreachable by a reporter.
  std::vector<NodeId> gateway_suspects;  // Those that a gateway has named.
};

struct AvoidedServer {
  NodeId server = NodeId::kNone;
  TimePoint end_time;
  Duration duration{};
};

enum class VolumePriority : std::uint8_t { kChanging, kStalled, kBackground, kNotQueued };

using StatusesByServer = std::map<NodeId, proto::ReplicaStatus>;

struct VolumeState {
  const proto::VolumeRecord& record;  // The catalog's, with the changes that are not committed yet.
  VolumeId id = 0;
  VolumePhase phase = VolumePhase::kCommitting;
  std::unique_ptr<ChainChange> change;  // Exactly in kChanging.
  VolumePriority queued_priority = VolumePriority::kNotQueued;
  Stall stall;

  std::uint64_t committed_revision = 0;  // Of the last record that was committed.
  absl::InlinedVector<ReplicaState, 3> replicas;
  ServerList indexed_servers;   // Those whose inventory contains this one.
  ServerList inactive_members;  // Those whose inactive_chain_count includes this volume.
  int indexed_retained_count = 0;
  int indexed_delete_order_count = 0;
  Epoch digested_epoch = 0;  // With which the epoch_digest of each of the next includes it.
  ServerList digested_members;
  bool is_irregular = false;  // See ChainTable::get_irregular_volumes.

  std::unique_ptr<proto::ChainDecision> decision;  // Reported, and not adopted yet.
  std::unique_ptr<Delegation> delegation;
  std::unique_ptr<Closure> closure;
  Epoch proposed_epoch = 0;  // The highest of this leadership.
  bool is_sealed = false;    // A change of the last active epoch was started.
  TimePoint activation_time = kDistantPast;
  TimePoint retry_time = kDistantPast;  // No change starts earlier.
  Backoff retry_backoff{50ms, 2s};
  std::vector<AvoidedServer> avoided_servers;  // They made a change or the chain fail.
  NodeId confirmed_witness = NodeId::kNone;    // For the last active epoch.
  Confirmation confirmation = Confirmation::kNone;
  TimePoint status_request_time = kDistantPast;
  std::vector<std::weak_ptr<StatusesByServer>> status_collectors;  // See collect_statuses.

  std::pair<Epoch, LogIndex> session_position;  // Of the replica that reported `session_gateways`.
  absl::InlinedVector<NodeId, 2> session_gateways;
  NodeId owner_gateway = NodeId::kNone;  // None without an owner.
  std::uint32_t owner_process_id = 0;
  std::uint64_t written_bytes = 0;
  std::uint64_t attachment_sequence = 0;
  // When one of those two was last seen to change, which outdates the clients that only read.
  TimePoint outdating_time = kDistantPast;
  absl::InlinedVector<NodeId, 2> reader_gateways;  // This and the next two: see ReplicaStatus.
  bool has_unlisted_readers = false;
  bool is_reader_list_full = false;
  std::uint64_t newest_reader_number = 0;
  absl::InlinedVector<NodeId, 2> export_gateways;  // See ReplicaStatus.
  // When a certain member has last sent a status, and when one has sent one that was sure to
  // include every committed record. See list_certain_members.
  TimePoint member_report_time = kDistantPast;
  TimePoint client_report_time = kDistantPast;
  TimePoint reader_time = kDistantPast;  // When the readers were last seen to change.

  TimePoint resend_time = kDistantPast;  // Of the unanswered commands.
  Backoff resend_backoff{1s, 4s};
  TimePoint wakeup_time = kNever;
};

inline const ReplicaState* find_replica(const VolumeState& volume, NodeId server) {
  const auto* replica = std::ranges::find(volume.replicas, server, &ReplicaState::server);
  return replica == volume.replicas.end() ? nullptr : replica;
}

// Returns a map that gets each later status of `volume` for as long as it exists.
inline std::shared_ptr<const StatusesByServer> collect_statuses(VolumeState& volume) {
  const auto statuses = std::make_shared<StatusesByServer>();
  volume.status_collectors.push_back(statuses);
  return statuses;
}

// Returns whether the members may serve another epoch than the record has, or lack a rollback.
inline bool is_unsettled(const VolumeState& volume) {
  return volume.phase != VolumePhase::kSettled || volume.record.is_rebuilt() ||
         volume.record.has_freshness_limit();
}

// Returns the highest that a member has reported.
inline std::uint64_t get_used_bytes(const VolumeState& volume) {
  std::uint64_t used_bytes = 0;
  for (const ReplicaState& replica : volume.replicas) {
    if (find_member(volume.record.volume(), replica.server) != nullptr) {
      used_bytes = std::max(used_bytes, replica.used_bytes);
    }
  }
  return used_bytes;
}

}  // namespace catena::config
