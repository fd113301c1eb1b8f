#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "config/catalog/host_groups.h"
#include "config/catalog/snapshot_index.h"
#include "config/catalog/tenants.h"
#include "config/catalog/volume_names.h"
#include "config/catalog/volume_records.h"
#include "config/common/config_options.h"
#include "config/common/types.h"
#include "config/metadata/committer.h"
#include "config/metadata/metadata_state.h"
#include "recovery/settings.h"

namespace catena::config {

enum class LeaderPhase : std::uint8_t {
  kEmpty,      // The store is new or lost. Only a bootstrap or a rebuild changes anything.
  kVerifying,  // The store might have been rolled back. Nothing is committed or commanded.
  kStarting,   // The term is being committed.
  kActive,
  kRolledBack,  // Only a rebuild changes anything.
};

// What follows a change of a volume's record. A later value includes the earlier ones.
enum class VolumeWrite : std::uint8_t {
  kNone,        // The record is unchanged.
  kDeferred,    // The change is committed with the next write of the record, if there is one.
  kBackground,  // See CommitPriority.
  kPrompt,
  kForMembers,  // The members are sent the committed record.
};

// The records of one leadership, including the changes that are not committed yet. Nothing else
// writes to the metadata store or can modify a record. Changes are committed in call order.
class Catalog {
 public:
  // Runs inside the call that caused it.
  class Listener {
   public:
    virtual ~Listener() = default;
    // `server` is valid for as long as the catalog.
    virtual void handle_new_server(const ServerEntry& server) = 0;
    virtual void handle_host_group_change(NodeId server) = 0;
    virtual void handle_mode_change(NodeId server) = 0;
    // `is_written` is false if the change is not queued for a commit.
    virtual void handle_volume_change(VolumeId id, bool is_written) = 0;
  };

  template <typename Return, typename Record>
  using Editor = absl::FunctionRef<Return(Record&)>;

  // Loads `committed_state` without calling `listener`.
  Catalog(EventLoop& loop, MetadataStore& store, const MetadataState& committed_state,
          const ConfigOptions& config_options, Listener& listener,
          Committer::Listener commit_listener);

  [[nodiscard]] TimePoint get_time() const { return loop_.get_time(); }
  std::uint64_t get_random() { return loop_.get_random(); }

  // The leadership.

  [[nodiscard]] LeaderPhase get_phase() const { return phase_; }
  // Starts to commit. The phase is kStarting until confirm_term reports the first commit.
  void start_term();
  void confirm_term() { phase_ = LeaderPhase::kActive; }
  // Drops the queued changes and their callbacks, and commits the flag.
  void mark_rolled_back();
  // See Committer for these.
  void call_after_commit(Callback callback) { committer_.call_after_commit(std::move(callback)); }
  void run_step(absl::FunctionRef<void()> step) { committer_.run_step(step); }
  bool renew_authority() { return committer_.renew_authority(); }
  std::uint64_t allocate_revision() { return committer_.allocate_revision(); }
  [[nodiscard]] bool is_commit_stalled() const { return committer_.is_stalled(); }
  [[nodiscard]] std::size_t get_queue_length() const { return committer_.get_queue_length(); }

  // The cluster record. It is part of every commit, and only write_cluster causes one.

  [[nodiscard]] const proto::ClusterRecord& get_cluster() const { return committer_.get_cluster(); }
  void change_cluster(Editor<void, proto::ClusterRecord> edit) { edit(committer_.get_cluster()); }
  void write_cluster() { committer_.write_cluster(); }
  [[nodiscard]] RecoverySettings get_settings() const;
  [[nodiscard]] Format get_format() const { return committer_.get_format(); }  // Maybe uncommitted.
  void raise_format(Format format) { committer_.raise_format(format); }
  [[nodiscard]] bool is_format_3_enabled() const { return committed.get_format() >= Format::k3; }
  [[nodiscard]] bool is_format_4_enabled() const { return committed.get_format() >= Format::k4; }

  // Servers. In kRolledBack their changes are not committed.

  [[nodiscard]] const std::map<NodeId, ServerEntry>& get_servers() const { return servers_; }
  // Adds a blank record, without writing it, unless `id` is known.
  void add_server(NodeId id) { get_or_add_server(id); }
  // Writes the record if `edit` has changed it.
  void change_server(NodeId id, Editor<void, proto::ServerRecord> edit);
  // `drain_reason` is empty if an operator has chosen `mode`.
  void set_server_mode(NodeId id, proto::ServerRecord::Mode mode,
                       std::string_view drain_reason = {});

  // Volumes. A reference to a record is valid until erase_volume. In kRolledBack their changes are
  // not committed.

  [[nodiscard]] const proto::VolumeRecord& get_volume(VolumeId id) const {
    return volumes_.at(id)->record;
  }
  [[nodiscard]] const proto::VolumeRecord* find_volume(VolumeId id) const;
  void prefetch_volume(VolumeId id) const { volumes_.prefetch(id); }
  VolumeId allocate_volume_id();  // See volume_ids.h.
  // Adds `record`, whose spec has a new id, without writing it.
  const proto::VolumeRecord& add_volume(proto::VolumeRecord record);
  // `edit` returns what its change requires, and so does this. The names, the tenants' totals and
  // the sets below follow the record.
  VolumeWrite change_volume(VolumeId id, Editor<VolumeWrite, proto::VolumeRecord> edit);
  void change_volume(VolumeId id, VolumeWrite write, Editor<void, proto::VolumeRecord> edit);
  // Writes the deferred changes, if any, with a new revision.
  void write_volume(VolumeId id, VolumeWrite write);
  // Requires a deleted volume.
  void erase_volume(VolumeId id);

  [[nodiscard]] const absl::btree_set<VolumeId>& get_creating_volumes() const {
    return creating_volumes_;
  }
  [[nodiscard]] const absl::btree_set<VolumeId>& get_incomplete_volumes() const {
    return incomplete_volumes_;
  }

  // Names, in volume_names.cc.

  // Excludes deleted volumes.
  [[nodiscard]] const VolumeNames& get_volume_names() const { return volume_names_; }
  // Gives `spec` the free `name`, and continues that name's history in it.
  void assign_name(proto::VolumeSpec& spec, const std::string& name) const;
  // Precedes the deletion. A gateway that is cut off from the config service can use the chain
  // under its name until one of `last_members` has deleted its replica, so the name stays reserved
  // until then. Also records the name's history for its next volume.
  void reserve_name(VolumeId id, const ServerList& last_members);
  // Renames a hidden volume, all of whose members know that it is hidden, and records the history.
  void release_hidden_name(VolumeId id);
  // Gives the volume the free `name`. A gateway that has missed this can open the volume under its
  // former name, so that stays reserved until release_former_name.
  void rename_volume(VolumeId id, const std::string& name);
  // The reserved former names, each with the credentials revision that includes the renaming.
  [[nodiscard]] const auto& get_former_names() const { return former_names_; }
  void release_former_name(const std::string& name);
  // Returns whether a deposed leader may still answer lookups.
  [[nodiscard]] bool may_predecessor_answer() const;
  // Returns false while a deposed leader may answer lookups, or a deleted or renamed volume
  // reserves `name`. Fails once a reservation has lasted for long since `wait_start_time`.
  Result<bool> is_name_released(const std::string& name, TimePoint wait_start_time);
  // Returns whether an earlier volume, or for a tenant's history name a tenant, may have had
  // `name`.
  [[nodiscard]] bool may_be_reused(const std::string& name) const;

  // Snapshots and clones, in snapshot_index.cc.

  [[nodiscard]] const SnapshotIndex& get_snapshots() const { return snapshots_; }
  // Ignores an outdated summary. Returns whether its table is newer than the known one.
  bool update_snapshot_summary(VolumeId id, Epoch epoch, const proto::SnapshotSummary& summary);
  // Returns the volumes that were loaded as hidden, or have lost a clone, since the last call.
  std::vector<VolumeId> take_cleanup_candidates();
  void set_flattening_wait(VolumeId id, std::string reason);

  // Tenants.

  [[nodiscard]] const TenantStates& get_tenants() const { return tenants_; }
  void write_tenant(const proto::TenantRecord& record);
  void erase_tenant(const std::string& name);
  // By the credential's identity.
  [[nodiscard]] const auto& get_revocations() const { return revocations_; }
  void write_revocation(const std::string& identity, const std::string& tenant);

  // API tokens, in tokens.cc.

  [[nodiscard]] const TokenRecords& get_tokens() const { return tokens_; }
  void write_token(const std::string& sha256, const proto::TokenRecord& record);
  void revoke_tokens(absl::FunctionRef<bool(const admin::TokenInfo&)> is_selected);

  // The records that are read from `committed`.

  void write_gateway(NodeId id, const std::string& host, CommitPriority priority);
  void erase_gateway(NodeId id) { committer_.erase(make_gateway_key(id)); }
  void write_stamps(const proto::StampsRecord& record);
  void erase_stamps() { committer_.erase(std::string(kStampsKey)); }
  void write_exclusion(const proto::ExclusionRecord& record) {
    committer_.write(std::string(kExclusionKey), record);
  }
  void erase_exclusion() { committer_.erase(std::string(kExclusionKey)); }
  void write_usage(const admin::TenantUsage& usage);
  void write_request(std::string_view name, const proto::RequestRecord& record);
  // See Committer::write_outcome.
  void write_request_outcome(std::string_view name, const proto::RequestRecord& record) {
    committer_.write_outcome(make_request_key(name), record);
  }
  void erase_request(std::string_view name) { committer_.erase(make_request_key(name)); }
  // Makes `ids` tracked. Each of their live volumes must have an earlier record.
  void write_id_range(Interval ids);
  void erase_id_range(VolumeId first_id) { committer_.erase(make_id_range_key(first_id)); }

  // A rebuild, which requires kRolledBack. Only the next leader loads the volumes that it writes.

  void write_rebuilt_servers();
  void write_rebuilt_volume(VolumeId id, const proto::VolumeRecord& record);
  void erase_rebuilt_volume(VolumeId id);

  const MetadataState& committed;
  const ConfigOptions& options;
  const std::uint64_t term;
  const TimePoint start_time;

 private:
  // What the names, the totals and the sets hold of a volume that is not deleted.
  struct Listing {
    std::string name;
    std::string tenant;
    std::uint64_t size_bytes = 0;
    bool is_creating = false;
  };
  struct VolumeEntry {
    proto::VolumeRecord record;
    std::optional<Listing> listing;
  };
  struct NameReservation {
    VolumeId volume = 0;
    TimePoint release_time = kNever;
  };

  ServerEntry& get_or_add_server(NodeId id);
  void write_server(const proto::ServerRecord& record);
  void load_volume(VolumeId id, const proto::VolumeRecord& record);
  void update_listing(VolumeId id, VolumeEntry& entry);
  void index_snapshots(VolumeId id, const proto::Volume& volume);
  void record_name_history(const proto::VolumeSpec& spec, std::uint64_t rename_revision);
  void start_id_range();
  void require_rebuild() const;

  EventLoop& loop_;
  Listener& listener_;
  Committer committer_;
  LeaderPhase phase_ =
      is_store_empty(committed.get_cluster()) ? LeaderPhase::kEmpty : LeaderPhase::kVerifying;

  std::map<NodeId, ServerEntry> servers_;
  // Never iterated: it has no fixed order.
  absl::flat_hash_map<VolumeId, std::unique_ptr<VolumeEntry>> volumes_;
  absl::btree_set<VolumeId> creating_volumes_;
  absl::btree_set<VolumeId> incomplete_volumes_;
  bool has_id_range_ = false;  // This leadership has assigned a volume id.

  SnapshotIndex snapshots_;
  VolumeNames volume_names_;
  absl::btree_map<std::string, NameReservation> reserved_names_;  // Of deleted volumes.
  std::map<std::string, proto::NameRecord> deleted_names_ = committed.get_deleted_names();
  std::map<std::string, std::uint64_t> former_names_ = list_former_names(committed);

  TenantStates tenants_ = load_tenants(committed);
  std::map<std::string, proto::RevocationRecord> revocations_ = committed.get_revocations();
  TokenRecords tokens_ = committed.get_tokens();
};

// Returns the configured recovery settings with the overrides in `cluster`.
RecoverySettings merge_settings(const ConfigOptions& options, const proto::ClusterRecord& cluster);

}  // namespace catena::config
