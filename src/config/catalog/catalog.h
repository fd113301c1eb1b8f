#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <array>
#include <map>
#include <string>

#include "config/catalog/format_gate.h"
#include "config/catalog/zone_state.h"
#include "config/chains/volume_queue.h"
#include "config/common/config_options.h"
#include "config/gateways/gateway_directory.h"
#include "config/gateways/guest_monitor.h"
#include "config/metadata/committer.h"
#include "config/metadata/metadata_state.h"
#include "io/transport.h"
#include "recovery/scheduler.h"
#include "wire/repeated_field.h"

namespace catena::config {

// An epoch is its leader's term times this, plus a counter.
inline constexpr Epoch kEpochsPerTerm = 1'000'000;

// A leader sends grants for this long after the start of its last successful commit.
inline constexpr Duration kGrantAuthorityDuration = kAuthorityDuration;

inline constexpr std::string_view kDefaultTenant = "default";  // Exists without a record.

struct ServiceCounters {
  std::uint64_t completed_chain_change_count = 0;
  std::uint64_t request_count = 0;
  std::uint64_t shed_request_count = 0;
};

// The parts of a config replica that outlast a leadership.
struct ReplicaContext {
  EventLoop& loop;
  Transport& transport;
  MetadataStore& store;
  const ConfigOptions& options;
  const MetadataState& committed;
  const GatewayDirectory& gateways;
  ServiceCounters& counters;
};

enum class LeaderPhase : std::uint8_t {
  kEmpty,      // The store is new or lost. Only a bootstrap or a rebuild changes anything.
  kVerifying,  // The store might have been rolled back. Nothing is committed or commanded.
  kStarting,   // The term is being committed.
  kActive,
  kRolledBack,  // Only a rebuild changes anything.
};

struct NameReservation {
  VolumeId volume = 0;
  TimePoint release_time = kNever;
};

// The state of one leadership, which the leader's components share.
struct Zone : ReplicaContext {
  Zone(const ReplicaContext& context, Committer::Listener commit_listener,
       VolumeQueue::Handler volume_handler);

  [[nodiscard]] TimePoint get_time() const { return loop.get_time(); }
  [[nodiscard]] bool is_format_3_enabled() const { return committed.get_format() >= Format::k3; }

  // Adds an unreachable server if `id` is unknown.
  ServerState& get_server(NodeId id);
  // Requires a known server, as is every one that a volume names.
  [[nodiscard]] const ServerState& get_server(NodeId id) const { return *server_index_.at(id); }
  VolumeState* find_volume(VolumeId id);
  VolumeState& get_volume(VolumeId id) { return *volumes.at(id); }
  [[nodiscard]] const VolumeState& get_volume(VolumeId id) const { return *volumes.at(id); }
  VolumeState& add_volume(VolumeId id, VolumePhase initial_phase = VolumePhase::kCommitting);
  // Aborts on an invalid transition. Tells the scheduler whether it may decide about the volume.
  void set_phase(VolumeState& volume, VolumePhase next_phase);
  [[nodiscard]] std::uint64_t count_volumes(VolumePhase volume_phase) const {
    return phase_counts_[std::to_underlying(volume_phase)];
  }
  // Adds the volume to the names and to its tenant's totals, or removes it from them.
  void list_volume(const VolumeState& volume);
  void unlist_volume(const VolumeState& volume);

  // Each queues the record for the next commit and updates what is derived from it.
  void write_server(ServerState& server);
  // `drain_reason` is empty if an operator has chosen `mode`.
  void set_server_mode(ServerState& server, proto::ServerRecord::Mode mode,
                       std::string_view drain_reason = {});
  void write_volume(VolumeState& volume, CommitPriority priority = CommitPriority::kPrompt);
  // As write_volume, and has the record delivered to the members.
  void write_volume_for_members(VolumeState& volume);
  void erase_volume(VolumeState& volume);

  // Updates ServerState::volumes and the counts after the servers that `volume` names have changed.
  void index_volume(VolumeState& volume);
  void publish_server(const ServerState& server);
  // Publishes `server` and has each of its volumes evaluated without delay.
  void handle_server_change(const ServerState& server);

  // Adds `commands` to the message that `server` is sent in the next iteration of the event loop.
  void queue_commands(ServerState& server, const proto::ServerCommands& commands);
  // The same for one element of the field of ServerCommands with `field_number`, without a copy.
  void queue_command(ServerState& server, int field_number,
                     const google::protobuf::MessageLite& command);
  void request_status(NodeId server, VolumeId volume);

  [[nodiscard]] RecoverySettings get_settings() const;

  const std::uint64_t term;
  const TimePoint start_time;
  LeaderPhase phase = LeaderPhase::kVerifying;
  Duration failure_timeout;  // The configured one plus the leader's own delays.
  Committer committer;
  RecoveryScheduler scheduler;

  std::map<NodeId, ServerState> servers;
  // Never iterated: it has no fixed order.
  absl::flat_hash_map<VolumeId, std::unique_ptr<VolumeState>> volumes;
  absl::btree_map<std::string, VolumeId> volume_names;           // Excludes deleted volumes.
  absl::btree_map<std::string, NameReservation> reserved_names;  // Of deleted volumes.
  std::map<std::string, proto::NameRecord> deleted_names = committed.get_deleted_names();
  TenantStates tenants;
  std::map<std::string, proto::RevocationRecord> revocations = committed.get_revocations();
  VolumeQueue queue;
  GuestMonitor guests;
  FormatGate format_gate{committed, options};

  std::map<VolumeId, Blocker> blockers;
  absl::btree_set<VolumeId> creating_volumes;
  absl::btree_set<VolumeId> incomplete_volumes;
  absl::btree_set<VolumeId> unknown_volumes;  // Have replicas with data, but a rebuild missed them.
  std::uint64_t retained_replica_count = 0;
  std::uint64_t delete_order_count = 0;
  // The earliest of the last rebuild and the first uses of the names that this leader has loaded.
  double earliest_unix_time = static_cast<double>(committed.get_cluster().rebuild_time());
  bool has_id_range = false;    // This leadership has assigned a volume id.
  bool needs_new_term = false;  // A volume has used up the epochs of this term.

 private:
  std::string& get_command_bytes(ServerState& server);
  void send_commands();

  absl::flat_hash_map<NodeId, ServerState*> server_index_;
  std::array<std::uint64_t, kVolumePhaseCount> phase_counts_{};
  std::vector<NodeId> commanded_servers_;
  Task send_task_;
};

// Returns the configured recovery settings with the overrides in `cluster`.
RecoverySettings merge_settings(const ConfigOptions& options, const proto::ClusterRecord& cluster);

// Returns the committed tenants and the default one, without their volumes.
TenantStates load_tenants(const MetadataState& committed);

// Returns whether the leader can send `server` commands and expect reports.
bool is_commandable(const ServerState& server);
// Returns whether `server` is known to have a disk other than `disk_id`. The disk of a server that
// a rebuild has missed is unknown until it registers.
bool has_other_disk(const ServerState& server, std::uint64_t disk_id);
// Returns whether the disk with `disk_id` was replaced, or `server` was removed.
bool is_disk_gone(const ServerState& server, std::uint64_t disk_id);
// Returns whether the disk with `disk_id` is gone, or has failed in the current process.
bool is_disk_lost(const ServerState& server, std::uint64_t disk_id);

const ReplicaState* find_replica(const VolumeState& volume, NodeId server);
const proto::Member* find_member(const proto::Volume& volume, NodeId server);
const proto::RetainedReplica* find_retained(const proto::Volume& volume, NodeId server);
bool has_delete_order(const proto::Volume& volume, NodeId server);
// The condition of I5 under which every other replica is redundant.
bool has_two_full_members(const proto::Volume& volume);
// Retains the replicas with a delete order again, or only that on `server`, because they may be
// needed. Returns whether there was an order.
bool withdraw_delete_orders(proto::Volume& volume, NodeId server = NodeId::kNone);

// Returns an epoch that is at least every one that was proposed for `volume`.
Epoch get_highest_epoch(const Zone& zone, const VolumeState& volume);

}  // namespace catena::config
