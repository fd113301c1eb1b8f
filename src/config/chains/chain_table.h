#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <array>
#include <map>

#include "config/catalog/catalog.h"
#include "config/chains/chain_actions.h"
#include "config/chains/exclusion.h"
#include "config/chains/volume_queue.h"
#include "config/chains/volume_state.h"
#include "config/gateways/gateway_directory.h"
#include "config/liveness/server_health.h"
#include "recovery/scheduler.h"

namespace catena::config {

// A leader sends grants for this long after the start of its last successful commit.
inline constexpr Duration kGrantAuthorityDuration = kAuthorityDuration;

// What one server has reported of its replicas, and which chains name it.
struct ServerInventory {
  absl::btree_set<VolumeId> volumes;       // Those whose state names this server.
  std::uint64_t inactive_chain_count = 0;  // Of which it is a member that does not serve.
  TimePoint report_time = kDistantPast;
  std::uint64_t epoch_digest = 0;  // Of the records that name it as a member. See ExclusionNotice.

  std::uint64_t digest = 0;  // Of the replicas that it has reported.
  std::uint64_t digest_difference = 0;
  TimePoint digest_mismatch_time = kNever;
  bool is_stale = false;  // It is registered, and asked to register again.
  bool has_unknown_replica = false;
  TimePoint credit_reclaim_time = kDistantPast;

  // Of the latest series of failed joins in which it was the suspected end of the link.
  TimePoint first_join_failure_time = kDistantPast;
  TimePoint last_join_failure_time = kDistantPast;
  // Of the first of them since it was a member in a completed change.
  TimePoint persistent_join_failure_time = TimePoint::max();
};

// What ChainController reads and changes. All of it must outlive the controller.
struct ChainDependencies {
  EventLoop& loop;
  Catalog& catalog;
  const ServerHealth& health;
  const GatewayDirectory& gateways;
  ChainActions& actions;
  ServiceCounters& counters;
};

// The state of ChainController. Only the functions of this directory get a mutable reference, and
// a const one gives no access to anything mutable.
class ChainTable {
 public:
  // Loads the servers and volumes of the catalog.
  ChainTable(const ChainDependencies& dependencies, VolumeQueue::Handler volume_handler);

  [[nodiscard]] TimePoint get_time() const { return catalog.get_time(); }
  [[nodiscard]] Duration get_failure_timeout() const { return health.get_failure_timeout(); }
  EventLoop& get_loop() { return dependencies_.loop; }
  Catalog& get_mutable_catalog() { return dependencies_.catalog; }
  ChainActions& get_actions() { return dependencies_.actions; }
  ServiceCounters& get_counters() { return dependencies_.counters; }

  // Requires a known server, as is every one that a volume names.
  [[nodiscard]] const ServerState& get_server(NodeId id) const { return health.get_server(id); }
  ServerInventory& get_inventory(NodeId server) { return inventories_[server]; }
  [[nodiscard]] const ServerInventory& get_inventory(NodeId server) const;
  // Passes the state of `server` to the scheduler.
  void publish_server(const ServerState& server);

  VolumeState* find_volume(VolumeId id);
  [[nodiscard]] const VolumeState* find_volume(VolumeId id) const;
  VolumeState& get_volume(VolumeId id) { return *volumes_.at(id); }
  [[nodiscard]] const VolumeState& get_volume(VolumeId id) const { return *volumes_.at(id); }
  void prefetch_volume(VolumeId id) const { volumes_.prefetch(id); }
  // Both change the catalog too. The new record is not written.
  VolumeState& add_volume(proto::VolumeRecord record);
  void erase_volume(VolumeState& volume);

  // See Catalog for these.
  template <typename... Arguments>
  auto change_volume(const VolumeState& volume, Arguments&&... arguments) {
    return get_mutable_catalog().change_volume(volume.id, std::forward<Arguments>(arguments)...);
  }
  void write_volume(const VolumeState& volume, VolumeWrite write) {
    get_mutable_catalog().write_volume(volume.id, write);
  }

  // Aborts on an invalid transition. Tells the scheduler whether it may decide about the volume.
  void set_phase(VolumeState& volume, VolumePhase next_phase);
  [[nodiscard]] std::uint64_t count_volumes(VolumePhase phase) const {
    return phase_counts_[std::to_underlying(phase)];
  }
  // Updates the inventories and the counts after the servers that `volume` names have changed.
  void index_volume(VolumeState& volume);
  [[nodiscard]] std::uint64_t count_retained_replicas() const { return retained_replica_count_; }
  [[nodiscard]] std::uint64_t count_delete_orders() const { return delete_order_count_; }
  // Returns those that are not settled, have a replica beside the members, or may lack an epoch.
  [[nodiscard]] const absl::btree_set<VolumeId>& get_irregular_volumes() const {
    return irregular_volumes_;
  }

  // Returns an epoch above every one that was proposed for any volume, and below every later one.
  Epoch allocate_zone_epoch();
  // Requires an epoch of this term.
  void record_proposed_epoch(Epoch epoch);
  [[nodiscard]] Epoch get_zone_epoch() const { return zone_epoch_; }

  void request_status(NodeId server, VolumeId volume);

  const Catalog& catalog;
  const ConfigOptions& options;
  const ServerHealth& health;
  const GatewayDirectory& gateways;

  RecoveryScheduler scheduler;
  VolumeQueue queue;
  Exclusion exclusion;
  std::map<VolumeId, Blocker> blockers;
  bool needs_new_term = false;  // A volume has used up the epochs of this term.

 private:
  VolumeState& add_state(VolumeId id, VolumePhase phase);
  void replace_index(VolumeState& volume, ServerList servers, const proto::Volume& record);
  void update_epoch_digests(VolumeState& volume, const proto::Volume& record);
  void update_irregular_volumes(VolumeState& volume);

  ChainDependencies dependencies_;
  // Neither is iterated: they have no fixed order.
  absl::flat_hash_map<VolumeId, std::unique_ptr<VolumeState>> volumes_;
  absl::node_hash_map<NodeId, ServerInventory> inventories_;
  std::array<std::uint64_t, kVolumePhaseCount> phase_counts_{};
  std::uint64_t retained_replica_count_ = 0;
  std::uint64_t delete_order_count_ = 0;
  absl::btree_set<VolumeId> irregular_volumes_;
  Epoch zone_epoch_ = catalog.term * kEpochsPerTerm;  // The last that was allocated.
  Epoch highest_epoch_ = zone_epoch_;
};

Result<VolumeState*> find_named_volume(ChainTable& chains, const std::string& name);
Result<const VolumeState*> find_named_volume(const ChainTable& chains, const std::string& name);

// Returns an epoch that is at least every one that was proposed for `volume`.
Epoch get_highest_epoch(const ChainTable& chains, const VolumeState& volume);

}  // namespace catena::config
