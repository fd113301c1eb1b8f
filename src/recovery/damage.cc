#include "recovery/damage.h"

#include <algorithm>

#include "wire/codec.h"

namespace catena::recovery {
namespace {

IntervalSet get_damaged_blocks(const Replica& replica) {
  return replica.damage ? replica.damage->blocks : IntervalSet();
}

// A list at its limit may have joined intervals, which include intact blocks.
IntervalSet get_certainly_damaged_blocks(const ReplicaDamage& damage) {
  if (damage.blocks.get_intervals().size() < kMaxDamagedIntervalCount) {
    return damage.blocks;
  }
  IntervalSet blocks;
  for (const Interval interval : damage.blocks.get_intervals()) {
    blocks.add({interval.begin, interval.begin + 1});
  }
  return blocks;
}

bool is_other_holder(const Zone& zone, const Replica& member, const Replica& replica) {
  return &replica != &member && (replica.is_member() || replica.role == ReplicaRole::kRetained) &&
         !zone.is_destroyed(replica) && !(replica.has_status && replica.prepared_epoch == 0);
}

// Such a holder may have the blocks, like an unreachable one. A full member is never given up for
// its errors, and reports when they have ended.
bool is_unreadable(const Zone& zone, const Volume& volume, const Replica& member,
                   const Replica& holder) {
  return !volume.is_full(holder) && std::ranges::count(member.damage->unreadable_servers,
                                                       zone.get_server(holder.server).view.id) != 0;
}

bool has_asked(const Zone& zone, const Volume& volume, const Replica& member,
               const Replica& holder) {
  return !is_unreadable(zone, volume, member, holder) &&
         std::ranges::count(member.damage->asked_servers, zone.get_server(holder.server).view.id) !=
             0;
}

}  // namespace

ReplicaList find_repair_sources(const Zone& zone, const Volume& volume,
                                const Replica& destination) {
  ReplicaList sources;
  if (!destination.damage || !volume.is_active(destination) || !zone.is_present(destination)) {
    return sources;
  }
  for (const Replica& source : volume.replicas) {
    // A full member is asked again until it reports the same damage, which may have been transient.
    IntervalSet intact_blocks = get_certainly_damaged_blocks(*destination.damage);
    intact_blocks.remove_all(get_damaged_blocks(source));
    if (is_other_holder(zone, destination, source) && zone.is_present(source) &&
        (!has_asked(zone, volume, destination, source) ||
         (volume.is_full(source) && !intact_blocks.empty()))) {
      sources.push_back(&source);
    }
  }
  return sources;
}

bool is_being_repaired(const Zone& zone, const Volume& volume, const Replica& member) {
  return !std::ranges::all_of(
      find_repair_sources(zone, volume, member),
      [&](const Replica* source) { return is_unreadable(zone, volume, member, *source); });
}

const Replica* find_unasked_holder(const Zone& zone, const Volume& volume, const Replica& member) {
  const auto* holder = std::ranges::find_if(volume.replicas, [&](const Replica& replica) {
    return member.damage && is_other_holder(zone, member, replica) &&
           !has_asked(zone, volume, member, replica);
  });
  return holder != volume.replicas.end() ? holder : nullptr;
}

bool is_needed_for_repair(const Zone& zone, const Volume& volume, const Replica& replica) {
  std::size_t intact_count = 0;
  bool has_unasked_holder = false;
  for (const Replica& member : volume.replicas) {
    // The other members may have the same damage without knowing it yet. This one asks `replica`
    // once it is active.
    if (member.is_member() && member.damage && zone.is_present(member) &&
        zone.is_present(replica) && is_other_holder(zone, member, replica) &&
        !has_asked(zone, volume, member, replica)) {
      return true;
    }
    if (!volume.is_full(member)) {
      continue;
    }
    if (find_unasked_holder(zone, volume, member) != nullptr) {
      has_unasked_holder = true;
    } else if (volume.is_active(member) && zone.is_present(member)) {
      ++intact_count;
    }
  }
  return has_unasked_holder && intact_count < kMinMemberCount;
}

bool may_hold_only_intact_block(const Zone& zone, const Volume& volume, ServerIndex server) {
  const Replica* holder = volume.find_replica(server);
  if (holder == nullptr) {
    return false;
  }
  std::optional<IntervalSet> common_blocks;
  bool is_candidate = false;
  for (const Replica& member : volume.replicas) {
    if (volume.is_full(member) && !zone.is_destroyed(member) && &member != holder) {
      const IntervalSet blocks = get_damaged_blocks(member);
      common_blocks = common_blocks ? common_blocks->intersect(blocks) : blocks;
      is_candidate |= member.damage && is_other_holder(zone, member, *holder) &&
                      (volume.is_full(*holder) || !has_asked(zone, volume, member, *holder));
    }
  }
  IntervalSet blocks = common_blocks.value_or(IntervalSet());
  blocks.remove_all(get_damaged_blocks(*holder));
  return is_candidate && !blocks.empty();
}

void allow_lost_blocks(const Zone& zone, const Volume& volume, const Replica& source,
                       proto::Grant& grant) {
  if (!source.damage || is_being_repaired(zone, volume, source)) {
    return;
  }
  grant.set_accepts_lost_blocks(true);
  if (find_unasked_holder(zone, volume, source) == nullptr) {
    *grant.mutable_unrepairable_blocks() = encode_intervals(source.damage->blocks);
  }
}

VolumeDamage describe_damage(const Zone& zone, const Volume& volume) {
  VolumeDamage damage;
  std::optional<IntervalSet> common_blocks;
  for (const Replica& replica : volume.replicas) {
    if (!volume.is_full(replica) || zone.is_destroyed(replica)) {
      continue;
    }
    const IntervalSet blocks = get_damaged_blocks(replica);
    common_blocks = common_blocks ? common_blocks->intersect(blocks) : blocks;
    if (!blocks.empty()) {
      damage.members.emplace_back(zone.get_server(replica.server).view.id, blocks);
    }
  }
  if (!common_blocks || common_blocks->empty()) {
    return damage;
  }
  // The full members have reported that they lack these blocks. Any other holder may have them.
  for (const Replica& member : volume.replicas) {
    if (!volume.is_full(member) || zone.is_destroyed(member)) {
      continue;
    }
    ReplicaList holders;
    for (const Replica& holder : volume.replicas) {
      if (!volume.is_full(holder) && is_other_holder(zone, member, holder) &&
          !has_asked(zone, volume, member, holder)) {
        holders.push_back(&holder);
      }
    }
    if (holders.empty()) {
      return {.members = std::move(damage.members), .lost_blocks = *common_blocks};
    }
    if (std::ranges::none_of(holders, [&](const auto* holder) {
          return zone.is_present(*holder) && !is_unreadable(zone, volume, member, *holder);
        })) {
      damage.unavailable_blocks = *common_blocks;
      damage.unasked_server = zone.get_server(holders.front()->server).view.id;
    }
  }
  return damage;
}

}  // namespace catena::recovery
