#include "recovery/damage.h"

#include <algorithm>

namespace catena::recovery {
namespace {

IntervalSet get_damaged_blocks(const Replica& replica) {
  return replica.damage ? replica.damage->blocks : IntervalSet();
}

}  // namespace

ReplicaList find_repair_sources(const Zone& zone, const Volume& volume,
                                const Replica& destination) {
  ReplicaList sources;
  if (!destination.damage || !volume.is_full(destination) || !volume.is_active(destination) ||
      !zone.is_present(destination)) {
    return sources;
  }
  for (const Replica& source : volume.replicas) {
    const bool is_member = volume.is_full(source) && volume.is_active(source);
    const bool is_retained = source.role == ReplicaRole::kRetained && source.prepared_epoch != 0;
    // A member is asked again until it reports the same damage, because its commit index may have
    // lagged, or it may have been repaired since.
    IntervalSet intact_blocks = destination.damage->blocks;
    intact_blocks.remove_all(get_damaged_blocks(source));
    if (&source != &destination && zone.is_present(source) && (is_member || is_retained) &&
        (may_need_replica(zone, destination, source) || (is_member && !intact_blocks.empty()))) {
      sources.push_back(&source);
    }
  }
  return sources;
}

bool may_need_replica(const Zone& zone, const Replica& member, const Replica& holder) {
  return member.damage && !(holder.has_status && holder.prepared_epoch == 0) &&
         std::ranges::count(member.damage->asked_servers, zone.get_server(holder.server).view.id) ==
             0;
}

VolumeDamage describe_damage(const Zone& zone, const Volume& volume) {
  VolumeDamage damage;
  std::optional<IntervalSet> lost_blocks;
  for (const Replica& replica : volume.replicas) {
    if (!volume.is_full(replica) || zone.is_destroyed(replica)) {
      continue;
    }
    const IntervalSet blocks = get_damaged_blocks(replica);
    lost_blocks = lost_blocks ? lost_blocks->intersect(blocks) : blocks;
    if (!blocks.empty()) {
      damage.members.emplace_back(zone.get_server(replica.server).view.id, blocks);
    }
    for (const Replica& holder : volume.replicas) {
      if (holder.role == ReplicaRole::kRetained && !zone.is_destroyed(holder) &&
          may_need_replica(zone, replica, holder)) {
        damage.unasked_server = zone.get_server(holder.server).view.id;
      }
    }
  }
  damage.lost_blocks = lost_blocks.value_or(IntervalSet());
  return damage;
}

}  // namespace catena::recovery
