#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>
#include <deque>
#include <limits>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/arithmetic.h"
#include "base/interval_set.h"
#include "recovery/growth_rate.h"
#include "recovery/settings.h"
#include "recovery/topology.h"
#include "recovery/types.h"
#include "wire/grant.h"
#include "wire/rollback.h"

namespace catena::recovery {

using ServerIndex = std::uint32_t;
using RackIndex = DomainIndex;
inline constexpr ServerIndex kNoServer = std::numeric_limits<ServerIndex>::max();

// The growth of volumes is forecast this far ahead. That covers the reports and chain changes of a
// move, and an election with its pause of grants.
inline constexpr Duration kGrowthHorizon = 10s;

struct Server {
  ServerView view;
  ServerIndex index = kNoServer;
  Location location{};
  TimePoint reachability_time;  // When view.is_reachable last changed.
  // Set when it becomes unreachable, and until it may join chains again. A crash loop is therefore
  // one outage.
  std::optional<TimePoint> outage_start_time;
  TimePoint outage_end_time;
  Duration last_outage_duration{};
  bool is_overdue = false;  // Its outage has outlasted its hold-down.
  bool is_overdue_for_single_copy = false;
  std::optional<TimePoint> held_down_time;  // Since when it is both reachable and held down.
  bool is_overdue_while_held_down = false;  // That has lasted as long as an overdue outage.

  std::uint64_t inbound_bytes = 0;  // What its partial and joining members have yet to allocate.
  std::uint64_t missed_bytes = 0;   // What its retained replicas will allocate when they rejoin.
  GrowthRate growth;                // Of its full members.
  std::uint32_t member_count = 0;
  std::uint32_t head_count = 0;
  std::uint32_t tail_count = 0;
  absl::btree_map<ServerIndex, std::uint32_t> neighbors;  // To the number of shared chains.
  absl::btree_set<VolumeId> volumes;                      // Those with a Replica on this server.
  // The server is the authority on its space. After it refuses a copy, it gets no new one until
  // this time.
  TimePoint refusal_end;
  bool is_space_expected = true;    // See SpaceOutlook.
  VolumeId reservation_volume = 0;  // If not 0, the server is being emptied to take this volume.

  [[nodiscard]] RackIndex get_rack() const { return location[kRackLevel]; }
  [[nodiscard]] DomainIndex get_host() const { return location[kHostLevel]; }
  [[nodiscard]] bool is_up() const { return view.is_reachable && !view.is_lost; }
  [[nodiscard]] bool accepts_new_replicas() const {
    return is_up() && !view.is_draining && !view.is_in_maintenance && !view.is_held_down;
  }
  [[nodiscard]] bool has_replica_slot() const {
    return view.max_replica_count == 0 || volumes.size() < view.max_replica_count;
  }
  [[nodiscard]] bool has_slots(std::uint64_t count, bool may_use_reserve) const {
    return view.slot_count == 0 || count == 0 ||
           view.used_slot_count + count <=
               (may_use_reserve ? add_slot_reserve(view.slot_count) : view.slot_count);
  }
  [[nodiscard]] std::uint64_t get_floor_bytes(std::uint64_t floor_percent) const {
    return ((view.capacity_bytes * floor_percent) + 99) / 100;
  }
  // Returns the used, inbound and added bytes as a fraction of the capacity.
  [[nodiscard]] double get_usage(double added_bytes = 0) const {
    return (static_cast<double>(view.used_bytes + inbound_bytes) + added_bytes) /
           static_cast<double>(std::max<std::uint64_t>(view.capacity_bytes, 1));
  }
  [[nodiscard]] double get_growth_bytes(TimePoint now) const {
    return growth.get_rate(now) * to_seconds(kGrowthHorizon);
  }
  [[nodiscard]] bool is_full() const {
    return is_up() && view.used_bytes + get_floor_bytes(kSpaceReservePercent) > view.capacity_bytes;
  }
  // Returns the bytes that can be allocated, after inbound_bytes, before the floor is reached.
  [[nodiscard]] std::uint64_t get_headroom(std::uint64_t floor_percent,
                                           std::uint64_t released_bytes = 0) const {
    return subtract_saturating(view.capacity_bytes + std::min(released_bytes, view.used_bytes),
                               view.used_bytes + inbound_bytes + get_floor_bytes(floor_percent));
  }
};

enum class ReplicaRole : std::uint8_t { kMember, kRetained, kDeleting, kUnrecorded };

// See proto::ReplicaDamage.
struct ReplicaDamage {
  IntervalSet blocks;
  std::vector<NodeId> asked_servers;
  std::vector<NodeId> unreadable_servers;
  std::uint64_t repair_bytes = 0;
};

enum class MoveKind : std::uint8_t {
  kBalance,
  kRelief,   // Tenants are about to fill the replica's server.
  kDiscard,  // The replica is a third copy and leaves before it is replaced, or not at all.
};

// The replacement of a working replica by a new copy.
struct Move {
  ServerIndex destination = kNoServer;  // kNoServer leaves the choice to the placement.
  std::uint8_t urgency = kCopyCount;    // That of a volume with this many copies.
  MoveKind kind = MoveKind::kBalance;
  TimePoint due_time = TimePoint::min();  // Until then its space counts as freed.
};

struct Replica {
  ServerIndex server = kNoServer;
  ReplicaRole role = ReplicaRole::kUnrecorded;
  bool is_temporary = false;
  bool is_recorded_full = false;
  bool is_joining = false;  // The destination of a new copy whose chain change is in progress.
  bool has_status = false;
  std::uint64_t disk_id = 0;
  TimePoint exclusion_end;  // Until then its deletion is pending, or its copy has kept failing.
  std::optional<RejoinTimes> rejoin_times;
  std::uint64_t inbound_bytes = 0;  // Its share of Server::inbound_bytes.
  std::uint64_t missed_bytes = 0;   // Its share of Server::missed_bytes.
  std::optional<Move> move;
  GrowthRate growth;

  std::uint64_t sequence = 0;
  Epoch prepared_epoch = 0;
  Epoch active_epoch = 0;
  Epoch known_epoch = 0;  // See LogPosition.
  LogIndex commit_index = 0;
  LogIndex last_index = 0;
  std::uint64_t used_bytes = 0;
  std::uint64_t written_bytes = 0;
  std::uint64_t missing_bytes = 0;
  std::uint64_t snapshot_bytes = 0;  // The part of used_bytes that no overwrite replaces.
  std::uint32_t snapshot_count = 0;  // With the hidden ones.
  IntervalSet gaps;
  std::shared_ptr<const ReplicaDamage> damage;  // Null if none is known.

  [[nodiscard]] LogPosition get_log_position() const {
    return {prepared_epoch, known_epoch, commit_index};
  }
  [[nodiscard]] bool is_member() const { return role == ReplicaRole::kMember; }
  // Whether it lacks the start of the log, as a new copy or a temporary member does.
  [[nodiscard]] bool is_new() const { return gaps.contains(1); }
  // Whether it is retained and may have the only intact copy of a block that was written long ago.
  [[nodiscard]] bool is_former_copy() const {
    return role == ReplicaRole::kRetained &&
           (has_status ? used_bytes != 0 && !is_new() : !is_temporary);
  }
  [[nodiscard]] bool is_moving_for_space() const { return move && move->kind == MoveKind::kRelief; }
  // Whether its space is about to be freed.
  [[nodiscard]] bool is_departing(TimePoint now) const {
    return role == ReplicaRole::kDeleting || (move && now < move->due_time);
  }
  [[nodiscard]] bool is_discarded() const { return move && move->kind == MoveKind::kDiscard; }
};

// A request to change the order of a chain.
struct Reordering {
  Epoch epoch = 0;  // It is void in any other epoch.
  ServerIndex head = kNoServer;
  ServerIndex tail = kNoServer;
};

struct Volume {
  VolumeId id = 0;
  Epoch epoch = 0;
  std::uint64_t size_bytes = 0;
  bool has_parent = false;
  absl::InlinedVector<Replica, kCopyCount> replicas;  // One per server; members first, in order.
  TimePoint epoch_time;                               // When this leader learned of `epoch`.
  Rollbacks rollbacks;
  Epoch accepted_loss_epoch = 0;  // See wire/rollback.h for both.
  Epoch accepted_possible_loss_epoch = 0;
  TimePoint status_request_time = TimePoint::min();
  bool is_changing = false;
  TimePoint change_time;  // When is_changing was last set.
  Epoch epoch_before_change = 0;
  bool is_dirty = false;
  bool is_unsettled = false;
  Reordering reordering;
  std::uint32_t new_copy_count = 0;  // Started since the volume was last healthy.
  TimePoint next_new_copy_time;
  // A backfill has run out of space since the volume lost its last full member. Its size is unknown
  // then, so the merge goes to the server with the most space.
  bool is_merge_short_of_space = false;
  // A new copy or a scrub has read every block since the volume last had no surplus replica.
  bool is_verified = false;
  bool is_new_copy_blocked = false;  // No server had space at the last attempt.

  // Derived by Zone.
  bool is_healthy = false;
  std::uint8_t copy_count = 0;  // Full members on reachable servers.
  Spread spread{};              // Of those copies.
  std::uint8_t temporary_count = 0;
  std::uint64_t uncopied_bytes = 0;  // Upper bound, until it has three copies that stay.
  std::uint64_t used_bytes = 0;
  std::uint64_t written_bytes = 0;

  [[nodiscard]] const Replica* find_replica(ServerIndex server) const;
  [[nodiscard]] Replica* find_replica(ServerIndex server);
  [[nodiscard]] bool is_full(const Replica& replica) const;
  // A divergent replica is emptied when it joins, so it waits for a full member to copy from.
  [[nodiscard]] bool is_join_deferred(const Replica& replica) const {
    return (copy_count == 0 && is_divergent(replica)) || is_preserved(replica);
  }
  [[nodiscard]] bool is_divergent(const Replica& replica) const {
    return catena::is_divergent(replica.get_log_position(), rollbacks);
  }
  // Whether `replica` has, or may have, the only copy of writes whose loss nobody has accepted. It
  // is then neither emptied nor deleted.
  [[nodiscard]] bool is_preserved(const Replica& replica) const {
    if (replica.is_member()) {
      return false;
    }
    const LogPosition position = replica.get_log_position();
    if (const proto::Rollback* rollback = find_proven_rollback(position, rollbacks)) {
      return rollback->epoch() > accepted_loss_epoch;
    }
    const proto::Rollback* rollback =
        find_unverified_rollback(position, replica.last_index, rollbacks);
    return rollback != nullptr && rollback->epoch() > accepted_possible_loss_epoch;
  }
  [[nodiscard]] bool needs_reordering() const { return is_healthy && reordering.epoch == epoch; }
  // Lower is more urgent. `copies` is the number of copies that the volume counts as having.
  [[nodiscard]] std::uint8_t get_urgency(std::size_t copies) const;
  [[nodiscard]] bool has_move() const {
    return std::ranges::any_of(replicas,
                               [](const Replica& replica) { return replica.move.has_value(); });
  }
  [[nodiscard]] bool is_moving_for_space() const {
    return std::ranges::any_of(replicas, &Replica::is_moving_for_space);
  }
  // Returns the most that `replica` can use until the next snapshot.
  [[nodiscard]] std::uint64_t get_max_bytes(const Replica& replica) const {
    return size_bytes + replica.snapshot_bytes;
  }
  // Returns how many slots `replica`, which is null for a new one, takes when it joins.
  [[nodiscard]] std::uint64_t count_missing_slots(const Replica* replica) const;
  // Returns what tenants are expected to allocate on `replica` within kGrowthHorizon.
  [[nodiscard]] double get_growth_bytes(const Replica& replica, TimePoint now) const;
  [[nodiscard]] bool is_active(const Replica& replica) const {
    return replica.is_member() && replica.active_epoch == epoch;
  }
  // Returns the space that `replica` needs in order to become full.
  [[nodiscard]] std::uint64_t get_allocation_bytes(const Replica& replica) const {
    const std::uint64_t bytes = subtract_saturating(
        used_bytes, replica.used_bytes + (replica.damage ? replica.damage->repair_bytes : 0));
    // Without a full member, used_bytes may be that of a holder that has missed a trim.
    return copy_count == 0 && is_active(replica) ? std::min(bytes, replica.missing_bytes) : bytes;
  }
  // Returns an upper bound on the bytes that `replica` must receive in order to become full.
  [[nodiscard]] std::uint64_t get_remaining_bytes(const Replica& replica) const;
  // Returns the share of free space that the backfill of `replica` must leave.
  [[nodiscard]] std::uint64_t get_floor_percent(const Replica& replica) const;
};

// The scheduler's model of the servers and volumes, with the aggregates that its decisions need.
class Zone {
 public:
  Zone(const RecoverySettings& initial_settings, TimePoint start_time);

  RecoverySettings settings;  // Resolved.
  TimePoint now;              // Of the latest call that gave the time.

  void update_server(const ServerView& view);
  void update_volume(const proto::Volume& record);
  void update_replica(NodeId node, const proto::ReplicaStatus& status);
  void replace_inventory(NodeId node,
                         const google::protobuf::RepeatedPtrField<proto::ReplicaStatus>& statuses);
  void add_joining_replica(Volume& volume, ServerIndex server);
  void set_changing(Volume& volume, bool is_changing);
  // Recomputes the derived state of `volume` and queues it for planning.
  void refresh_volume(Volume& volume);
  void refresh_volumes_of(const Server& server);
  // Returns the next queued volume id, which may have been deleted, or 0.
  VolumeId take_dirty_volume();

  void prefetch_volumes(std::span<const VolumeId> ids) const;
  [[nodiscard]] Volume* find_volume(VolumeId id);
  [[nodiscard]] const Volume* find_volume(VolumeId id) const;
  [[nodiscard]] ServerIndex find_server(NodeId node) const;
  [[nodiscard]] std::deque<Server>& get_servers() { return servers_; }
  [[nodiscard]] const std::deque<Server>& get_servers() const { return servers_; }
  [[nodiscard]] Server& get_server(ServerIndex index) { return servers_[index]; }
  [[nodiscard]] const Server& get_server(ServerIndex index) const { return servers_[index]; }

  // Whether the replica's disk has been replaced, or its server is lost.
  [[nodiscard]] bool is_destroyed(const Replica& replica) const;
  [[nodiscard]] bool is_present(const Replica& replica) const {
    return servers_[replica.server].view.is_reachable && !is_destroyed(replica);
  }
  // Whether the deletion of a former copy will wait for a scrub, unless a new copy is made.
  [[nodiscard]] bool needs_verification(const Volume& volume) const;
  // Returns the servers of those that still exist.
  [[nodiscard]] std::vector<NodeId> list_preserved_replicas(const Volume& volume) const;
  // Whether `replica` may refuse a new epoch, because it could not record what it has missed.
  [[nodiscard]] bool is_at_gap_limit(const Volume& volume, const Replica& replica) const {
    return !volume.is_active(replica) &&
           replica.gaps.get_intervals().size() >= settings.limits.max_gap_count &&
           !volume.is_divergent(replica);
  }
  [[nodiscard]] bool is_leaving(const Replica& replica) const {
    return servers_[replica.server].view.is_draining || replica.move;
  }
  // Returns the largest size that the replica of `volume` on `server` can reach above the floor.
  [[nodiscard]] std::uint64_t get_usable_space(const Volume& volume, ServerIndex server,
                                               std::uint64_t floor_percent) const;
  // Returns the member count of `server` relative to its share by capacity.
  [[nodiscard]] double get_member_ratio(const Server& server, int added_member_count = 0) const;
  // Returns whether one more new volume would give `server` about twice its share of the newest.
  [[nodiscard]] bool exceeds_recent_share(const Server& server) const;
  [[nodiscard]] std::uint64_t get_total_headroom() const;

  // Both count the servers that are not lost.
  [[nodiscard]] std::uint64_t get_server_count() const { return server_count_; }
  [[nodiscard]] std::uint64_t get_max_rack_server_count() const { return max_rack_server_count_; }
  [[nodiscard]] std::uint64_t get_max_host_server_count() const { return max_host_server_count_; }

  [[nodiscard]] const Topology& get_topology() const { return topology_; }
  [[nodiscard]] const absl::btree_set<VolumeId>& get_volume_ids() const { return volume_ids_; }
  // Returns the volume that follows `id` in a cycle through all. Requires a volume.
  [[nodiscard]] Volume& get_next_volume(VolumeId id);
  // Unhealthy or on a draining server, and not merely being rebalanced.
  [[nodiscard]] const absl::btree_set<VolumeId>& get_unsettled_volumes() const {
    return unsettled_volumes_;
  }
  [[nodiscard]] const absl::btree_set<VolumeId>& get_volumes_without_copy() const {
    return volumes_without_copy_;
  }
  // Rises when a server is added or its state, other than its space, changes.
  [[nodiscard]] std::uint64_t get_topology_version() const { return topology_version_; }
  // Only the volume and temporary member counts are set.
  [[nodiscard]] const RecoveryStatus& get_counts() const { return counts_; }

 private:
  ServerIndex find_or_add_server(NodeId node);
  Replica& find_or_add_replica(Volume& volume, ServerIndex server);
  void replace_replicas(Volume& volume, const proto::Volume& record);
  void remove_volume(Volume& volume);
  void recount_servers();
  void count_chain(const Volume& volume, int sign);
  void count_volume(const Volume& volume, int sign);
  // Whether nothing waits for `replica` once it has left the chain.
  [[nodiscard]] bool is_written_off(const Replica& replica) const;
  void derive_volume_state(Volume& volume) const;
  [[nodiscard]] std::uint64_t sum_uncopied_bytes(const Volume& volume) const;
  void mark_dirty(Volume& volume);

  std::deque<Server> servers_;
  absl::flat_hash_map<NodeId, ServerIndex> server_indexes_;
  Topology topology_;
  absl::flat_hash_map<VolumeId, std::unique_ptr<Volume>> volumes_;
  absl::btree_set<VolumeId> volume_ids_;
  absl::btree_set<VolumeId> unsettled_volumes_;
  absl::btree_set<VolumeId> volumes_without_copy_;
  std::deque<VolumeId> dirty_volumes_;
  RecoveryStatus counts_;
  std::uint64_t server_count_ = 0;
  std::uint64_t max_rack_server_count_ = 0;
  std::uint64_t max_host_server_count_ = 0;
  std::uint64_t member_count_ = 0;
  VolumeId highest_volume_id_ = 0;
  std::uint64_t capacity_bytes_ = 0;  // Of the servers that are neither lost nor draining.
  std::uint64_t topology_version_ = 0;
};

}  // namespace catena::recovery
