#include "recovery/zone.h"

#include <algorithm>
#include <numeric>
#include <span>
#include <tuple>
#include <utility>

#include "base/check.h"
#include "base/prefetch.h"
#include "wire/codec.h"
#include "wire/grant.h"

namespace catena::recovery {
namespace {

// A server that fails again sooner, as during its catch-up, continues its last outage.
constexpr Duration kMinStableDuration = 1min;

auto get_state(const ServerView& view) {
  return std::tie(view.disk_id, view.is_reachable, view.is_lost, view.is_draining,
                  view.is_in_maintenance, view.is_held_down, view.row, view.rack, view.host);
}

std::uint64_t get_usable_capacity(const ServerView& view) {
  return view.is_lost || view.is_draining ? 0 : view.capacity_bytes;
}

void apply_status(Replica& replica, const proto::ReplicaStatus& status) {
  replica.has_status = true;
  replica.sequence = status.sequence();
  replica.prepared_epoch = status.prepared_epoch();
  replica.active_epoch = status.active_epoch();
  replica.known_epoch = get_log_position(status).known_epoch;
  replica.commit_index = status.commit_index();
  replica.last_index = status.last_index();
  replica.used_bytes = status.used_bytes();
  replica.written_bytes = status.written_bytes();
  replica.missing_bytes = status.missing_bytes();
  replica.snapshot_bytes = status.snapshots().snapshot_bytes();
  replica.snapshot_count =
      status.snapshots().snapshot_count() + status.snapshots().hidden_ids_size();
  replica.gaps = {};
  for (const proto::IndexInterval& gap : status.gaps()) {
    replica.gaps.add({gap.begin(), gap.end()});
  }
  replica.damage.reset();
  if (status.has_damage()) {
    ReplicaDamage damage{.blocks = decode_intervals(status.damage().blocks()),
                         .repair_bytes = status.damage().repair_bytes()};
    for (const std::uint32_t server : status.damage().asked_servers()) {
      damage.asked_servers.push_back(NodeId{server});
    }
    for (const std::uint32_t server : status.damage().unreadable_servers()) {
      damage.unreadable_servers.push_back(NodeId{server});
    }
    replica.damage = std::make_shared<ReplicaDamage>(std::move(damage));
  }
}

bool is_obsolete(const Replica& replica) {
  return replica.role == ReplicaRole::kUnrecorded && !replica.is_joining &&
         replica.prepared_epoch == 0;
}

}  // namespace

const Replica* Volume::find_replica(ServerIndex server) const {
  const auto* found = std::ranges::find(replicas, server, &Replica::server);
  return found == replicas.end() ? nullptr : found;
}

Replica* Volume::find_replica(ServerIndex server) {
  auto* found = std::ranges::find(replicas, server, &Replica::server);
  return found == replicas.end() ? nullptr : found;
}

bool Volume::is_full(const Replica& replica) const {
  if (!replica.is_member()) {
    return false;
  }
  return replica.has_status ? replica.prepared_epoch >= epoch && replica.gaps.empty()
                            : replica.is_recorded_full;
}

std::uint8_t Volume::get_urgency(std::size_t copies) const {
  std::uint8_t urgency = std::min(copies, kCopyCount);
  for (const Replica& replica : replicas) {
    urgency = replica.move ? std::min(urgency, replica.move->urgency) : urgency;
  }
  return urgency;
}

double Volume::get_growth_bytes(const Replica& replica, TimePoint now) const {
  return replica.is_member() ? std::min(replica.growth.get_rate(now) * to_seconds(kGrowthHorizon),
                                        static_cast<double>(subtract_saturating(
                                            get_max_bytes(replica), replica.used_bytes)))
                             : 0;
}

std::uint64_t Volume::count_missing_slots(const Replica* replica) const {
  const auto* newest = std::ranges::max_element(replicas, {}, &Replica::commit_index);
  const std::uint64_t snapshot_count = newest == replicas.end() ? 0 : newest->snapshot_count;
  return replica == nullptr ? 1 + snapshot_count
                            : subtract_saturating(snapshot_count, replica->snapshot_count);
}

std::uint64_t Volume::get_remaining_bytes(const Replica& replica) const {
  if (is_full(replica)) {
    return 0;
  }
  std::uint64_t bytes = replica.missing_bytes;
  if (!is_active(replica)) {
    bytes += subtract_saturating(written_bytes, replica.written_bytes);
  }
  return std::clamp(bytes, get_allocation_bytes(replica), used_bytes);
}

std::uint64_t Volume::get_floor_percent(const Replica& replica) const {
  const bool is_catch_up = replica.role == ReplicaRole::kRetained || replica.rejoin_times ||
                           (is_active(replica) && !replica.is_new());
  const bool is_new_copy = !is_catch_up && get_allocation_bytes(replica) > used_bytes / 2;
  return is_new_copy && copy_count > 1 ? kNewCopyFloorPercent : kSpaceReservePercent;
}

Zone::Zone(const RecoverySettings& initial_settings, TimePoint start_time)
    : settings(resolve_recovery_settings(initial_settings)), now(start_time) {}

void Zone::update_server(const ServerView& view) {
  Server& server = servers_[find_or_add_server(view.id)];
  const bool is_state_changed = get_state(server.view) != get_state(view);
  if (server.view.is_reachable != view.is_reachable) {
    server.reachability_time = now;
  }
  if (!view.is_reachable && !server.outage_start_time) {
    if (now - server.outage_end_time >= std::min(kMinStableDuration, settings.replace_delay)) {
      server.last_outage_duration = 0s;
    }
    server.outage_start_time = now - server.last_outage_duration;
  } else if (view.is_reachable && !view.is_held_down && server.outage_start_time) {
    const Duration duration = now - *server.outage_start_time;
    const bool may_be_crash_loop =
        !view.is_in_maintenance && duration - server.last_outage_duration < settings.replace_delay;
    server.outage_end_time = now;
    server.last_outage_duration = may_be_crash_loop ? duration : 0s;
    server.outage_start_time.reset();
    server.is_overdue = false;
    server.is_overdue_for_single_copy = false;
  }
  server.held_down_time = view.is_reachable && view.is_held_down
                              ? std::optional(server.held_down_time.value_or(now))
                              : std::nullopt;
  capacity_bytes_ += get_usable_capacity(view) - get_usable_capacity(server.view);
  if (!is_state_changed && server.view.capacity_bytes == view.capacity_bytes) {
    server.view = view;
    return;
  }
  const auto count_server = [&](int sign) {
    if (get_usable_capacity(server.view) > 0) {
      topology_.count_server(server.location, server.accepts_new_replicas(), sign);
    }
  };
  count_server(-1);
  server.view = view;
  server.location = topology_.get_location(view);
  count_server(1);
  if (is_state_changed) {
    recount_servers();
    ++topology_version_;
    refresh_volumes_of(server);
  }
}

void Zone::recount_servers() {
  std::vector<std::uint64_t> counts(topology_.get_rack_count());
  std::vector<std::uint64_t> host_counts(topology_.get_host_count());
  for (const Server& server : servers_) {
    counts[server.get_rack()] += server.view.is_lost ? 0 : 1;
    host_counts[server.get_host()] += server.view.is_lost ? 0 : 1;
  }
  server_count_ = std::reduce(counts.begin(), counts.end());
  max_rack_server_count_ = std::ranges::max(counts);
  max_host_server_count_ = std::ranges::max(host_counts);
}

void Zone::update_volume(const proto::Volume& record) {
  const VolumeId id = record.spec().id();
  if (record.is_deleted()) {
    if (Volume* volume = find_volume(id)) {
      remove_volume(*volume);
    }
    return;
  }
  const auto [entry, is_new] = volumes_.try_emplace(id);
  if (is_new) {
    entry->second = std::make_unique<Volume>();
    highest_volume_id_ = std::max(highest_volume_id_, id);
    volume_ids_.insert(volume_ids_.end(), id);
  }
  Volume& volume = *entry->second;
  if (!is_new) {
    count_chain(volume, -1);
    count_volume(volume, -1);
  }
  volume.id = id;
  volume.size_bytes = record.spec().size_bytes();
  volume.has_parent = record.spec().has_parent();
  if (std::exchange(volume.epoch, record.epoch()) != record.epoch()) {
    volume.epoch_time = now;
  }
  volume.rollbacks = record.rollbacks();
  volume.accepted_loss_epoch = get_accepted_loss_epoch(record);
  volume.accepted_possible_loss_epoch = get_accepted_possible_loss_epoch(record);
  replace_replicas(volume, record);
  for (Replica& replica : volume.replicas) {
    if (!replica.is_member() && replica.role != ReplicaRole::kRetained) {
      replica.move.reset();
    }
  }
  count_chain(volume, 1);
  count_volume(volume, 1);
  refresh_volume(volume);
}

void Zone::replace_replicas(Volume& volume, const proto::Volume& record) {
  const Volume previous = volume;
  volume.replicas.clear();
  const auto add_replica = [&](std::uint32_t node, ReplicaRole role, std::uint64_t disk_id,
                               bool is_full, bool is_temporary) {
    const ServerIndex server = find_or_add_server(NodeId{node});
    if (volume.find_replica(server) != nullptr) {
      return;
    }
    const Replica* known = previous.find_replica(server);
    if (auto& ids = servers_[server].volumes; known == nullptr) {
      ids.insert(ids.end(), volume.id);  // A new leader loads them in ascending order.
    }
    Replica& replica = volume.replicas.emplace_back(known != nullptr ? *known : Replica{server});
    const ReplicaRole previous_role = std::exchange(replica.role, role);
    if (previous_role == ReplicaRole::kRetained && role == ReplicaRole::kMember) {
      replica.rejoin_times = RejoinTimes{now};
    } else if (previous_role == ReplicaRole::kDeleting && role == ReplicaRole::kRetained) {
      replica.exclusion_end = {};  // A replica that cannot rejoin would be deleted again.
    }
    replica.disk_id = disk_id;
    replica.is_recorded_full = is_full;
    replica.is_temporary = is_temporary;
  };
  for (const proto::Member& member : record.members()) {
    add_replica(member.server(), ReplicaRole::kMember, member.disk_id(), member.is_full(),
                member.is_temporary());
  }
  for (const proto::DeleteOrder& order : record.delete_orders()) {
    add_replica(order.server(), ReplicaRole::kDeleting, 0, false, false);
  }
  for (const proto::RetainedReplica& retained : record.retained()) {
    add_replica(retained.server(), ReplicaRole::kRetained, retained.disk_id(), retained.was_full(),
                retained.was_temporary());
  }
  for (const Replica& replica : previous.replicas) {
    if (volume.find_replica(replica.server) != nullptr) {
      continue;
    }
    // A replica can leave the record and still exist, for example when its order is withdrawn.
    if (replica.role == ReplicaRole::kUnrecorded ||
        (replica.prepared_epoch != 0 && !servers_[replica.server].view.is_lost)) {
      Replica& kept = volume.replicas.emplace_back(replica);
      kept.role = ReplicaRole::kUnrecorded;
      kept.disk_id = 0;
    } else {
      servers_[replica.server].volumes.erase(volume.id);
    }
  }
}

void Zone::remove_volume(Volume& volume) {
  const VolumeId id = volume.id;
  count_chain(volume, -1);
  count_volume(volume, -1);
  for (const Replica& replica : volume.replicas) {
    servers_[replica.server].volumes.erase(id);
  }
  mark_dirty(volume);
  unsettled_volumes_.erase(id);
  volume_ids_.erase(id);
  volumes_.erase(id);
}

Volume& Zone::get_next_volume(VolumeId id) {
  const auto next = volume_ids_.upper_bound(id);
  return *find_volume(next != volume_ids_.end() ? *next : *volume_ids_.begin());
}

void Zone::update_replica(NodeId node, const proto::ReplicaStatus& status) {
  Volume* volume = find_volume(status.volume_id());
  if (volume == nullptr) {
    return;
  }
  Replica& replica = find_or_add_replica(*volume, find_or_add_server(node));
  if (status.sequence() >= replica.sequence) {
    // What a partial member gains is mostly backfill, which inbound_bytes has foreseen.
    if (replica.has_status && volume->is_full(replica) && status.prepared_epoch() != 0 &&
        status.used_bytes() != replica.used_bytes) {
      const double bytes =
          static_cast<double>(status.used_bytes()) - static_cast<double>(replica.used_bytes);
      replica.growth.add_bytes(bytes, now);
      servers_[replica.server].growth.add_bytes(std::max(bytes, 0.0), now);
    }
    const bool was_new = replica.is_new();
    apply_status(replica, status);
    volume->is_verified |= was_new && volume->is_full(replica);
    if (replica.rejoin_times && !replica.rejoin_times->catch_up_time && volume->is_full(replica)) {
      replica.rejoin_times->catch_up_time = now;
    }
    refresh_volume(*volume);
  }
}

void Zone::replace_inventory(
    NodeId node, const google::protobuf::RepeatedPtrField<proto::ReplicaStatus>& statuses) {
  const Server& server = servers_[find_or_add_server(node)];
  for (const VolumeId id : server.volumes) {
    apply_status(*find_volume(id)->find_replica(server.index), {});
  }
  for (const proto::ReplicaStatus& status : statuses) {
    if (Volume* volume = find_volume(status.volume_id())) {
      apply_status(find_or_add_replica(*volume, server.index), status);
    }
  }
  ++topology_version_;
  refresh_volumes_of(server);
}

void Zone::add_joining_replica(Volume& volume, ServerIndex server) {
  find_or_add_replica(volume, server).is_joining = true;
  refresh_volume(volume);
}

void Zone::set_changing(Volume& volume, bool is_changing) {
  volume.is_changing = is_changing;
  if (is_changing) {
    volume.change_time = now;
    volume.epoch_before_change = volume.epoch;
  } else {
    for (Replica& replica : volume.replicas) {
      replica.is_joining = false;
    }
  }
  refresh_volume(volume);
}

void Zone::refresh_volume(Volume& volume) {
  count_volume(volume, -1);
  for (auto* replica = volume.replicas.begin(); replica != volume.replicas.end();) {
    if (is_obsolete(*replica)) {
      servers_[replica->server].volumes.erase(volume.id);
      replica = volume.replicas.erase(replica);
    } else {
      ++replica;
    }
  }
  derive_volume_state(volume);
  volume.uncopied_bytes = sum_uncopied_bytes(volume);
  count_volume(volume, 1);

  const bool is_draining = std::ranges::any_of(volume.replicas, [&](const Replica& replica) {
    return servers_[replica.server].view.is_draining && !is_written_off(replica);
  });
  const bool is_rebalancing = volume.has_move() && volume.copy_count >= kCopyCount;
  const bool was_unsettled =
      std::exchange(volume.is_unsettled,
                    is_draining || (!volume.is_healthy && !is_rebalancing && volume.epoch != 0));
  if (volume.is_unsettled && !was_unsettled) {
    unsettled_volumes_.insert(unsettled_volumes_.end(), volume.id);
  } else if (!volume.is_unsettled && was_unsettled) {
    unsettled_volumes_.erase(volume.id);
  }
  mark_dirty(volume);
}

bool Zone::is_written_off(const Replica& replica) const {
  const Server& server = servers_[replica.server];
  return is_destroyed(replica) || server.is_overdue ||
         (server.view.is_draining && !server.view.is_reachable &&
          replica.role == ReplicaRole::kDeleting);
}

void Zone::derive_volume_state(Volume& volume) const {
  std::size_t active_copy_count = 0;
  std::size_t replica_count = 0;
  // A replica counts the blocks of its unreadable map pages, also those that were trimmed since.
  std::pair<bool, std::uint64_t> present_usage;  // Whether it is undamaged, and its bytes.
  absl::InlinedVector<Location, kMaxMemberCount> copy_locations;
  volume.temporary_count = 0;
  for (const Replica& replica : volume.replicas) {
    replica_count += replica.is_member() || !is_written_off(replica) ? 1 : 0;
    volume.temporary_count += replica.is_member() && replica.is_temporary ? 1 : 0;
    volume.written_bytes = std::max(volume.written_bytes, replica.written_bytes);
    if (volume.is_full(replica) && is_present(replica)) {
      copy_locations.push_back(servers_[replica.server].location);
      active_copy_count += volume.is_active(replica) && !replica.is_temporary ? 1 : 0;
      present_usage = std::max(present_usage, {replica.damage == nullptr, replica.used_bytes});
    }
  }
  volume.copy_count = copy_locations.size();
  volume.spread = get_spread(copy_locations);
  volume.is_healthy =
      volume.epoch != 0 && active_copy_count == kCopyCount && replica_count == kCopyCount;
  if (volume.is_healthy) {
    volume.new_copy_count = 0;
    volume.next_new_copy_time = {};
  }
  if (volume.copy_count > 0) {
    volume.used_bytes = present_usage.second;
    volume.is_merge_short_of_space = false;
  }
  volume.is_verified &=
      std::cmp_greater(std::ranges::count_if(volume.replicas, &Replica::is_member), kCopyCount) ||
      std::ranges::count(volume.replicas, ReplicaRole::kRetained, &Replica::role) != 0;
  for (Replica& replica : volume.replicas) {
    if (volume.copy_count == 0) {
      volume.used_bytes = std::max(volume.used_bytes, replica.used_bytes);
    }
    const bool is_filling = replica.is_joining || (replica.is_member() && !replica.is_temporary &&
                                                   !volume.is_full(replica) && is_present(replica));
    replica.inbound_bytes =
        is_filling && volume.copy_count > 0 ? volume.get_allocation_bytes(replica) : 0;
    const bool will_rejoin = replica.role == ReplicaRole::kRetained && !replica.is_temporary &&
                             !is_destroyed(replica) && !is_leaving(replica) &&
                             !volume.is_preserved(replica) && volume.copy_count < kCopyCount;
    replica.missed_bytes = will_rejoin ? volume.get_allocation_bytes(replica) : 0;
  }
}

bool Zone::needs_verification(const Volume& volume) const {
  const auto old_copy_count = std::ranges::count_if(volume.replicas, [&](const Replica& replica) {
    return !is_written_off(replica) &&
           (replica.is_former_copy() || (replica.is_member() && !replica.is_new()));
  });
  return !volume.is_verified && std::cmp_greater(old_copy_count, kCopyCount);
}

// Assumes that the reachable replicas that lack the least are kept, and that the others are new.
std::uint64_t Zone::sum_uncopied_bytes(const Volume& volume) const {
  absl::InlinedVector<std::uint64_t, kMaxMemberCount> sizes(kCopyCount, volume.used_bytes);
  bool has_source = false;
  for (const Replica& replica : volume.replicas) {
    has_source |= is_present(replica);
    if (is_present(replica) && replica.role != ReplicaRole::kDeleting && !is_leaving(replica) &&
        !volume.is_preserved(replica)) {
      // A new copy holds nothing outdated, whereas its missing_bytes count every overwrite.
      const bool is_new_copy = volume.is_active(replica) && replica.gaps.contains(1);
      sizes.push_back(is_new_copy && volume.copy_count > 0 ? volume.get_allocation_bytes(replica)
                                                           : volume.get_remaining_bytes(replica));
    }
  }
  std::ranges::sort(sizes);
  return has_source ? std::reduce(sizes.begin(), sizes.begin() + kCopyCount,
                                  needs_verification(volume) ? volume.used_bytes : 0)
                    : 0;
}

void Zone::refresh_volumes_of(const Server& server) {
  // refresh_volume may remove the volume from server.volumes.
  const std::vector ids(server.volumes.begin(), server.volumes.end());
  prefetch_volumes(ids);
  for (const VolumeId id : ids) {
    refresh_volume(*find_volume(id));
  }
}

void Zone::mark_dirty(Volume& volume) {
  if (!std::exchange(volume.is_dirty, true)) {
    dirty_volumes_.push_back(volume.id);
  }
}

VolumeId Zone::take_dirty_volume() {
  if (dirty_volumes_.empty()) {
    return 0;
  }
  const VolumeId id = dirty_volumes_.front();
  dirty_volumes_.pop_front();
  if (Volume* volume = find_volume(id)) {
    volume->is_dirty = false;
  }
  return id;
}

// The counters are unsigned, and adding a `sign` of -1 to them subtracts by wrapping around.
void Zone::count_chain(const Volume& volume, int sign) {
  const auto members = std::span(volume.replicas.begin(),
                                 std::ranges::find_if_not(volume.replicas, &Replica::is_member));
  if (members.empty()) {
    return;
  }
  servers_[members.front().server].head_count += sign;
  servers_[members.back().server].tail_count += sign;
  for (const Replica& member : members) {
    Server& server = servers_[member.server];
    CATENA_CHECK(sign > 0 || server.member_count != 0, "volume={} leaves {}, which has no member",
                 volume.id, server.view.id);
    server.member_count += sign;
    member_count_ += sign;
    for (const Replica& other : members) {
      if (&other == &member) {
        continue;
      }
      const auto link = server.neighbors.try_emplace(other.server).first;
      link->second += sign;
      if (link->second == 0) {
        server.neighbors.erase(link);
      }
    }
  }
}

void Zone::count_volume(const Volume& volume, int sign) {
  const auto factor = static_cast<std::uint64_t>(sign);
  counts_.volume_count += factor;
  counts_.healthy_volume_count += volume.is_healthy ? factor : 0;
  counts_.volume_counts_by_copies[std::min<std::size_t>(volume.copy_count, kCopyCount)] += factor;
  if (volume.epoch != 0) {
    topology_.count_volume(volume.spread, volume.copy_count, sign);
  }
  if (volume.copy_count == 0 && sign < 0) {
    volumes_without_copy_.erase(volume.id);
  } else if (volume.copy_count == 0 && volume.epoch != 0) {
    volumes_without_copy_.insert(volume.id);
  }
  counts_.remaining_bytes += factor * volume.uncopied_bytes;
  counts_.temporary_member_count += factor * volume.temporary_count;
  for (const Replica& replica : volume.replicas) {
    Server& server = servers_[replica.server];
    CATENA_CHECK(sign > 0 || (replica.inbound_bytes <= server.inbound_bytes &&
                              replica.missed_bytes <= server.missed_bytes),
                 "volume={} has inbound_bytes={} missed_bytes={}, but {} only {} and {}", volume.id,
                 replica.inbound_bytes, replica.missed_bytes, server.view.id, server.inbound_bytes,
                 server.missed_bytes);
    server.inbound_bytes += factor * replica.inbound_bytes;
    server.missed_bytes += factor * replica.missed_bytes;
  }
}

void Zone::prefetch_volumes(std::span<const VolumeId> ids) const {
  for (const VolumeId id : ids) {
    volumes_.prefetch(id);
  }
  for (const VolumeId id : ids) {
    if (const Volume* volume = find_volume(id)) {
      prefetch_objects(volume);
    }
  }
}

Volume* Zone::find_volume(VolumeId id) {
  const auto found = volumes_.find(id);
  return found == volumes_.end() ? nullptr : found->second.get();
}

const Volume* Zone::find_volume(VolumeId id) const {
  const auto found = volumes_.find(id);
  return found == volumes_.end() ? nullptr : found->second.get();
}

ServerIndex Zone::find_server(NodeId node) const {
  const auto found = server_indexes_.find(node);
  return found == server_indexes_.end() ? kNoServer : found->second;
}

ServerIndex Zone::find_or_add_server(NodeId node) {
  const auto [entry, is_new] = server_indexes_.try_emplace(node, servers_.size());
  if (is_new) {
    servers_.push_back({.view = {.id = node},
                        .index = entry->second,
                        .location = topology_.get_location({.id = node}),
                        .reachability_time = now,
                        .outage_start_time = now});
  }
  return entry->second;
}

Replica& Zone::find_or_add_replica(Volume& volume, ServerIndex server) {
  if (Replica* replica = volume.find_replica(server)) {
    return *replica;
  }
  servers_[server].volumes.insert(volume.id);
  return volume.replicas.emplace_back(Replica{server});
}

bool Zone::is_destroyed(const Replica& replica) const {
  const ServerView& view = servers_[replica.server].view;
  return view.is_lost ||
         (view.disk_id != 0 && replica.disk_id != 0 && view.disk_id != replica.disk_id);
}

std::vector<NodeId> Zone::list_preserved_replicas(const Volume& volume) const {
  std::vector<NodeId> nodes;
  for (const Replica& replica : volume.replicas) {
    if (volume.is_preserved(replica) && !is_destroyed(replica)) {
      nodes.push_back(servers_[replica.server].view.id);
    }
  }
  return nodes;
}

std::uint64_t Zone::get_usable_space(const Volume& volume, ServerIndex server,
                                     std::uint64_t floor_percent) const {
  const Replica* replica = volume.find_replica(server);
  const bool has_blocks = replica != nullptr && !is_destroyed(*replica);
  return servers_[server].get_headroom(floor_percent, has_blocks ? replica->used_bytes : 0);
}

double Zone::get_member_ratio(const Server& server, int added_member_count) const {
  const double share = static_cast<double>(server.view.capacity_bytes) /
                       static_cast<double>(std::max<std::uint64_t>(capacity_bytes_, 1));
  return (static_cast<double>(server.member_count) + added_member_count) /
         std::max(share * static_cast<double>(member_count_), 1.0);
}

// Volume ids are consecutive, except for jumps that only end the limit early.
bool Zone::exceeds_recent_share(const Server& server) const {
  constexpr std::size_t kBurstCount = 3;
  constexpr double kMaxShareFactor = 1.75;
  if (server.volumes.size() < kBurstCount) {
    return false;
  }
  const double share = static_cast<double>(kCopyCount * server.view.capacity_bytes) /
                       static_cast<double>(std::max<std::uint64_t>(capacity_bytes_, 1));
  const VolumeId first_id = *std::next(server.volumes.rbegin(), kBurstCount - 1);
  return kMaxShareFactor * share * static_cast<double>(highest_volume_id_ + 1 - first_id) <
         kBurstCount;
}

std::uint64_t Zone::get_total_headroom() const {
  std::uint64_t bytes = 0;
  for (const Server& server : servers_) {
    bytes += server.accepts_new_replicas() ? server.get_headroom(kNewCopyFloorPercent) : 0;
  }
  return bytes;
}

}  // namespace catena::recovery
