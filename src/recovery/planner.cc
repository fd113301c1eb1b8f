#include "recovery/planner.h"

#include <algorithm>
#include <tuple>

#include "base/probe.h"
#include "recovery/damage.h"
#include "recovery/merge.h"
#include "wire/grant.h"

namespace catena::recovery {
namespace {

// A temporary member starts above the reserve, so that it can take writes for a while.
constexpr std::uint64_t kTemporaryFloorPercent = kSpaceReservePercent + 1;
// After a server's return, the sizes of the replicas may be outdated for this long.
constexpr Duration kUsageReportDelay = 10s;

bool contains(const ReplicaList& list, const Replica& replica) {
  return std::ranges::find(list, &replica) != list.end();
}

template <typename Predicate>
ReplicaList select_replicas(const Volume& volume, Predicate predicate) {
  ReplicaList selected;
  for (const Replica& replica : volume.replicas) {
    if (predicate(replica)) {
      selected.push_back(&replica);
    }
  }
  return selected;
}

// Returns the space that the server's ledger had for a temporary member at its last heartbeat.
std::uint64_t get_free_bytes(const Server& server) {
  const ServerView& view = server.view;
  return subtract_saturating(view.capacity_bytes, view.used_bytes + view.reserved_bytes +
                                                      view.pending_bytes +
                                                      server.get_floor_bytes(kSpaceReservePercent));
}

// Returns the space that `server` needs to prepare an epoch. A former member may have the records.
std::uint64_t get_joining_bytes(const Volume& volume, const Server& server,
                                const SpaceDemand& demand) {
  const Replica* replica = volume.find_replica(server.index);
  return replica != nullptr && replica->role == ReplicaRole::kRetained ? 0
                                                                       : demand.uncommitted_bytes;
}

// A chain change without this evidence would only leave a replica on one more server.
bool has_space_for_write(const Volume& volume, const Server& server, const SpaceDemand& demand) {
  return get_free_bytes(server) >=
         std::max<std::uint64_t>(get_joining_bytes(volume, server, demand) + demand.write_bytes,
                                 kBlockSize);
}

bool has_space_to_rejoin(const Zone& zone, const Volume& volume, const Replica& replica) {
  const Server& server = zone.get_server(replica.server);
  return subtract_saturating(server.get_headroom(volume.get_floor_percent(replica)),
                             server.view.pending_bytes) >= volume.get_allocation_bytes(replica);
}

bool is_present_holder(const Zone& zone, const Replica& replica) {
  return replica.role == ReplicaRole::kRetained && zone.is_present(replica);
}

bool is_available_holder(const Zone& zone, const Replica& replica) {
  return is_present_holder(zone, replica) && zone.now >= replica.exclusion_end;
}

// Whether `replica` is retained and its server can take part in a chain change.
bool can_take_writes(const Zone& zone, const Volume& volume, const Replica& replica) {
  return is_present_holder(zone, replica) && !zone.is_at_gap_limit(volume, replica) &&
         !volume.is_preserved(replica) &&
         zone.get_server(replica.server).has_slots(volume.count_missing_slots(&replica), true);
}

bool is_joinable(const Zone& zone, const Volume& volume, const Replica& replica) {
  return can_take_writes(zone, volume, replica) &&
         !zone.get_server(replica.server).view.is_held_down;
}

bool can_rejoin(const Zone& zone, const Volume& volume, const Replica& replica) {
  return zone.settings.is_replica_reuse_enabled && !replica.is_temporary &&
         !volume.is_join_deferred(replica) && is_joinable(zone, volume, replica) &&
         zone.now >= replica.exclusion_end && has_space_to_rejoin(zone, volume, replica);
}

// Whether `replica` cannot rejoin yet, but can once its server has executed the deletions and trims
// that it has missed.
bool is_waiting_for_space(const Zone& zone, const Volume& volume, const Replica& replica) {
  if (!zone.settings.is_replica_reuse_enabled || !lacks_space_to_rejoin(zone, volume, replica)) {
    return false;
  }
  const Server& server = zone.get_server(replica.server);
  if (zone.now < server.outage_end_time + kUsageReportDelay) {
    return true;
  }
  // Its used_bytes omit the space that its lost map pages hold, which no deletion or trim frees.
  if (replica.damage) {
    return false;
  }
  std::uint64_t live_bytes = 0;
  for (const VolumeId id : server.volumes) {
    const Volume& other_volume = *zone.find_volume(id);
    const Replica& other = *other_volume.find_replica(server.index);
    if (other.is_member() || is_available_holder(zone, other)) {
      live_bytes += std::min(other.used_bytes, other_volume.used_bytes);
    }
  }
  return server.get_headroom(kSpaceReservePercent,
                             subtract_saturating(server.view.used_bytes, live_bytes)) >=
         volume.get_allocation_bytes(replica);
}

// Sorts by the bytes left to copy. Only a replica that was dropped as a full member may displace a
// partial member, so two partial replicas cannot displace each other in turn.
void sort_by_remaining_bytes(const Volume& volume, ReplicaList& replicas) {
  std::ranges::sort(replicas, {}, [&](const Replica* replica) {
    return std::tuple(!volume.is_full(*replica),
                      !replica->is_member() && !replica->is_recorded_full,
                      volume.get_remaining_bytes(*replica), replica);
  });
}

ReplicaList choose_targets(const Zone& zone, const Volume& volume) {
  ReplicaList targets = select_replicas(volume, [&](const Replica& replica) {
    if (zone.is_leaving(replica)) {
      return false;
    }
    if (!replica.is_member()) {
      return can_rejoin(zone, volume, replica);
    }
    return zone.is_present(replica) && !replica.is_temporary &&
           (volume.is_full(replica) || zone.now >= replica.exclusion_end);
  });
  sort_by_remaining_bytes(volume, targets);
  targets.resize(std::min(targets.size(), kCopyCount));
  return targets;
}

ReplicaList find_awaited_replicas(const Zone& zone, const Volume& volume) {
  return select_replicas(volume, [&](const Replica& replica) {
    const Server& server = zone.get_server(replica.server);
    const bool is_retained = replica.role == ReplicaRole::kRetained;
    if ((!replica.is_member() && !is_retained) || replica.is_temporary ||
        zone.is_destroyed(replica) || zone.is_leaving(replica) || volume.is_preserved(replica)) {
      return false;
    }
    return !server.is_overdue &&
           (!server.view.is_reachable ||
            (is_retained && server.view.is_held_down && !server.is_overdue_while_held_down));
  });
}

// With no full member, the reachable holders join, so that backfill can merge them.
void add_holders_to_merge(const Zone& zone, const Volume& volume, ReplicaList& members,
                          std::span<const NodeId> excluded) {
  ReplicaList holders = select_replicas(volume, [&](const Replica& replica) {
    // Also a held-down one, since the volume may serve no reads without it.
    return is_available_holder(zone, replica) && !volume.is_join_deferred(replica) &&
           !zone.is_at_gap_limit(volume, replica) && !contains(members, replica) &&
           std::ranges::count(excluded, zone.get_server(replica.server).view.id) == 0;
  });
  sort_by_remaining_bytes(volume, holders);
  for (const Replica* holder : holders) {
    add_merge_member(volume, members, *holder, zone.settings.limits.max_merge_member_count);
  }
}

// Returns how many other full members the leaving `replica` waits for. A server that is filling up
// cannot keep its replica until the awaited ones have returned.
std::size_t count_required_copies(const Replica& replica, const VolumePlan& plan) {
  return replica.is_discarded() || (replica.is_moving_for_space() && !plan.awaited.empty())
             ? kMinMemberCount
             : kCopyCount;
}

// Whether `replica` catches up although its server is draining, because nothing can replace it.
bool is_irreplaceable(const Zone& zone, const Volume& volume, const Replica& replica) {
  if (!volume.is_new_copy_blocked || !zone.get_server(replica.server).view.is_draining) {
    return false;
  }
  return replica.is_member() ? zone.is_present(replica) && !replica.is_temporary &&
                                   zone.now >= replica.exclusion_end
                             : can_rejoin(zone, volume, replica);
}

ReplicaList choose_members(const Zone& zone, const Volume& volume, const VolumePlan& plan) {
  if (volume.copy_count == 0) {
    ReplicaList members = select_replicas(volume, [&](const Replica& replica) {
      return replica.is_member() && zone.is_present(replica);
    });
    if (!members.empty()) {
      add_holders_to_merge(zone, volume, members, {});
    }
    return members;
  }
  ReplicaList members = plan.targets;
  auto full_count = static_cast<std::size_t>(std::ranges::count_if(
      members, [&](const Replica* replica) { return volume.is_full(*replica); }));
  ReplicaList leaving = select_replicas(volume, [&](const Replica& replica) {
    return volume.is_full(replica) && zone.is_present(replica) && !contains(members, replica);
  });
  // Of several that leave, a discarded one goes first, then the one whose replacement is full.
  std::ranges::sort(leaving, {}, [&](const Replica* replica) {
    const Replica* successor =
        replica->move ? volume.find_replica(replica->move->destination) : nullptr;
    return std::tuple(replica->is_discarded(), successor != nullptr && volume.is_full(*successor),
                      replica);
  });
  for (const Replica* replica : leaving) {
    if (full_count < count_required_copies(*replica, plan)) {
      members.push_back(replica);
      ++full_count;
    }
  }
  for (const Replica& replica : volume.replicas) {
    if (members.size() < kCopyCount && is_irreplaceable(zone, volume, replica) &&
        !contains(members, replica)) {
      members.push_back(&replica);
    }
  }
  for (const Replica& replica : volume.replicas) {
    const bool is_available = replica.is_member() && zone.is_present(replica);
    if (members.size() < kMinMemberCount && is_available && !contains(members, replica)) {
      members.push_back(&replica);
    }
  }
  return members;
}

std::optional<ChangeReason> choose_change(const Volume& volume, const VolumePlan& plan) {
  if (plan.members.size() < kMinMemberCount) {
    return std::nullopt;
  }
  if (!std::ranges::all_of(plan.members, &Replica::is_member)) {
    return ChangeReason::kRejoin;
  }
  bool has_absent_member = false;
  for (const Replica& replica : volume.replicas) {
    if (!replica.is_member() || contains(plan.members, replica)) {
      continue;
    }
    if (!contains(plan.awaited, replica) || plan.targets.size() == kCopyCount) {
      return ChangeReason::kDropMember;
    }
    has_absent_member = true;
  }
  const auto is_active = [&](const Replica* member) { return volume.is_active(*member); };
  const bool has_inactive_member = !std::ranges::all_of(plan.members, is_active);
  // An idle chain waits for its absent member, unless that would delay a backfill, or the next
  // restart might leave no witness that can change the chain without it.
  const bool has_partial_member = plan.members.size() > volume.copy_count;
  const bool needs_running_witness =
      has_inactive_member && std::ranges::any_of(plan.members, is_active);
  if (has_absent_member && !has_partial_member && !needs_running_witness) {
    return std::nullopt;
  }
  const bool is_head_partial = volume.copy_count > 0 && !volume.is_full(volume.replicas.front());
  const bool needs_reactivation =
      is_head_partial || volume.needs_reordering() || has_inactive_member;
  return needs_reactivation ? std::optional(ChangeReason::kReactivate) : std::nullopt;
}

// Whether the members together hold everything, but the backfills that merge them keep failing.
bool is_merge_stuck(const Zone& zone, const Volume& volume, const VolumePlan& plan) {
  if (plan.members.empty()) {
    return false;
  }
  const bool has_destination =
      volume.is_merge_short_of_space
          ? zone.now >= find_member_with_most_space(zone, volume, plan.members).exclusion_end
          : !plan.targets.empty();
  if (has_destination) {
    return false;
  }
  bool has_failed = false;
  for (const Replica* member : plan.members) {
    if (!volume.is_active(*member)) {
      return false;
    }
    has_failed = has_failed || zone.now < member->exclusion_end;
  }
  return has_failed && find_uncovered_indexes(volume, plan.members).empty();
}

std::size_t count_new_copies(const Zone& zone, const Volume& volume, const VolumePlan& plan) {
  if (volume.copy_count == 0) {
    return is_merge_stuck(zone, volume, plan) ? 1 : 0;
  }
  if (std::ranges::any_of(volume.replicas, &Replica::is_discarded)) {
    return 0;
  }
  const std::size_t deficit =
      subtract_saturating(kCopyCount, plan.targets.size() + plan.awaited.size());
  const bool is_single_copy_overdue =
      plan.targets.size() == 1 && volume.copy_count == 1 &&
      std::ranges::all_of(plan.awaited, [&](const Replica* replica) {
        return zone.get_server(replica->server).is_overdue_for_single_copy;
      });
  // A replica is deleted only beside two full members.
  const bool needs_second_copy = is_single_copy_overdue || (volume.is_moving_for_space() &&
                                                            plan.targets.size() < kMinMemberCount);
  return std::max<std::size_t>(deficit, needs_second_copy ? 1 : 0);
}

// Implements the condition for deleting a replica of a live volume: two members of the active
// epoch have reported that they are full. A former copy is kept until all three have.
ReplicaList choose_deletions(const Zone& zone, const Volume& volume, const VolumePlan& plan) {
  const auto confirmed_count =
      static_cast<std::size_t>(std::ranges::count_if(plan.members, [&](const Replica* member) {
        return volume.is_active(*member) && volume.is_full(*member);
      }));
  if (confirmed_count < kMinMemberCount || plan.change) {
    return {};
  }
  return select_replicas(volume, [&](const Replica& replica) {
    if (replica.is_member() || replica.role == ReplicaRole::kDeleting ||
        zone.is_destroyed(replica) || volume.is_preserved(replica)) {
      return false;
    }
    if (replica.role == ReplicaRole::kRetained && is_needed_for_repair(zone, volume, replica)) {
      return false;
    }
    if (replica.is_temporary || replica.role == ReplicaRole::kUnrecorded ||
        count_required_copies(replica, plan) == kMinMemberCount) {
      return true;
    }
    if (contains(plan.awaited, replica) && plan.targets.size() < kCopyCount) {
      return false;
    }
    // A reachable replica that is not a target holds space that the volume's new copy may need.
    // Once that copy runs, it is kept: the copy may find damage that only this replica can repair.
    const bool is_superseded = zone.is_present(replica) && plan.backfills.empty() &&
                               (!replica.is_recorded_full || plan.targets.size() < kCopyCount) &&
                               !zone.get_server(replica.server).view.is_held_down &&
                               !zone.is_leaving(replica);
    return confirmed_count >= kCopyCount ||
           (is_superseded && !is_waiting_for_space(zone, volume, replica));
  });
}

// Every member may have damage that no read has found. Has the former copies wait for a scrub.
void require_verification(const Zone& zone, const Volume& volume, VolumePlan& plan) {
  const auto postponed = std::ranges::remove_if(plan.deletions, &Replica::is_former_copy);
  if (!postponed.empty()) {
    plan.deletions.erase(postponed.begin(), postponed.end());
    plan.verification = *std::ranges::max_element(plan.members, {}, [&](const Replica* member) {
      return volume.is_active(*member) && volume.is_full(*member) && zone.is_present(*member);
    });
  }
}

// Returns a server with space for `demand` as a last resort for a second member, or null.
// Waiting I/O goes before the space that copies have yet to reserve, and a replica that has no
// space to catch up, or whose copy has kept failing, may still take new writes. So may a server
// that is held down, draining or in maintenance.
const Server* find_last_resort_server(const Zone& zone, const Placement& placement,
                                      const PlacementRequest& request, const SpaceDemand& demand) {
  const auto get_rank = [&](const Server& server) {
    const Replica* replica = request.volume->find_replica(server.index);
    return std::tuple(!has_space_for_write(*request.volume, server, demand),
                      server.view.is_held_down, !server.accepts_new_replicas(),
                      replica != nullptr && zone.now < replica->exclusion_end,
                      placement.count_conflicts(server, request.peers), ~get_free_bytes(server));
  };
  const Server* best_server = nullptr;
  for (const Server& server : zone.get_servers()) {
    const Replica* replica = request.volume->find_replica(server.index);
    const bool can_return = replica != nullptr &&
                            can_take_writes(zone, *request.volume, *replica) &&
                            std::ranges::count(request.peers, server.index) == 0 &&
                            std::ranges::count(request.excluded, server.view.id) == 0;
    if ((can_return || placement.is_admissible(server, request)) &&
        get_free_bytes(server) >= get_joining_bytes(*request.volume, server, demand) &&
        (best_server == nullptr || get_rank(server) < get_rank(*best_server))) {
      best_server = &server;
    }
  }
  if (best_server == nullptr || has_space_for_write(*request.volume, *best_server, demand)) {
    return best_server;
  }
  // Reads and trims allocate nothing, so a full server restores them if the chain lacks a member.
  const ReplicaList active_members = select_replicas(*request.volume, [&](const Replica& replica) {
    return request.volume->is_active(replica) && zone.is_present(replica);
  });
  return active_members.size() < kMinMemberCount ? best_server : nullptr;
}

}  // namespace

bool lacks_space_to_rejoin(const Zone& zone, const Volume& volume, const Replica& replica) {
  return !replica.is_temporary && is_available_holder(zone, replica) &&
         !has_space_to_rejoin(zone, volume, replica);
}

const Replica& find_member_with_most_space(const Zone& zone, const Volume& volume,
                                           const ReplicaList& members) {
  return **std::ranges::max_element(members, {}, [&](const Replica* member) {
    return zone.get_usable_space(volume, member->server, kSpaceReservePercent);
  });
}

ReplicaList find_backfill_sources(const Zone& zone, const Volume& volume,
                                  const Replica& destination) {
  return select_replicas(volume, [&](const Replica& source) {
    // A replica at the gap limit exchanges blocks without joining, even if no chain can be formed.
    const bool is_usable =
        !zone.is_at_gap_limit(volume, destination) && !zone.is_at_gap_limit(volume, source)
            ? volume.is_active(source)
            : source.is_member() || source.role == ReplicaRole::kRetained;
    if (&source == &destination || !is_usable || !zone.is_present(source)) {
      return false;
    }
    if (volume.copy_count > 0) {
      return volume.is_full(source);
    }
    IntervalSet covered = destination.gaps;
    covered.remove_all(find_uncovered_indexes(volume, {&source}));
    return !covered.empty();
  });
}

ReplicaList find_backfills_at_gap_limit(const Zone& zone, const Volume& volume) {
  const auto is_needed = [&](const Replica& replica) {
    // It can be deleted only beside two copies, so until then it keeps its server from joining.
    if (replica.role == ReplicaRole::kUnrecorded) {
      return volume.copy_count == 1 && zone.is_present(replica) &&
             zone.now >= replica.exclusion_end && !volume.is_preserved(replica) &&
             (volume.is_new_copy_blocked ||
              std::ranges::count_if(volume.replicas, [&](const Replica& other) {
                return other.is_member() && zone.is_present(other);
              }) == 1);
    }
    return (replica.is_member() ? zone.is_present(replica) : is_available_holder(zone, replica)) &&
           volume.copy_count < (replica.is_temporary ? kMinMemberCount : kCopyCount);
  };
  return select_replicas(volume, [&](const Replica& replica) {
    return zone.is_at_gap_limit(volume, replica) && is_needed(replica) &&
           !find_backfill_sources(zone, volume, replica).empty();
  });
}

VolumePlan plan_volume(const Zone& zone, const Volume& volume) {
  VolumePlan plan;
  plan.targets = choose_targets(zone, volume);
  plan.awaited = find_awaited_replicas(zone, volume);
  plan.members = choose_members(zone, volume, plan);
  if (volume.copy_count == 0 && !plan.members.empty()) {
    // A target for which the merge has no room must not keep its members from being filled.
    const auto excluded = std::ranges::remove_if(
        plan.targets, [&](const Replica* target) { return !contains(plan.members, *target); });
    plan.targets.erase(excluded.begin(), excluded.end());
  }
  plan.change = choose_change(volume, plan);
  plan.new_copy_count = count_new_copies(zone, volume, plan);

  for (const Replica* member : plan.members) {
    // To regain a full member, a leaving one is filled too, and if no target succeeds, the one
    // with the most space.
    const bool is_merge_destination =
        volume.copy_count == 0 &&
        (zone.is_leaving(*member) ||
         ((plan.targets.empty() || volume.is_merge_short_of_space) &&
          member == &find_member_with_most_space(zone, volume, plan.members)));
    const bool is_destination = contains(plan.targets, *member) || is_merge_destination ||
                                is_irreplaceable(zone, volume, *member);
    if (is_destination && volume.is_active(*member) && !volume.is_full(*member) &&
        !find_backfill_sources(zone, volume, *member).empty()) {
      plan.backfills.push_back(member);
    }
  }
  std::ranges::copy(find_backfills_at_gap_limit(zone, volume), std::back_inserter(plan.backfills));
  if (volume.copy_count == 0 && plan.new_copy_count > 0 &&
      plan.members.size() >= zone.settings.limits.max_merge_member_count &&
      (plan.change || !remove_redundant_member(volume, plan.members))) {
    plan.new_copy_count = 0;
  }
  plan.deletions = choose_deletions(zone, volume, plan);
  if (!volume.is_verified && volume.used_bytes != 0) {
    require_verification(zone, volume, plan);
  }
  return plan;
}

PlacementRequest make_new_copy_request(const Volume& volume, const VolumePlan& plan) {
  PlacementRequest request{.volume = &volume, .bytes = volume.used_bytes, .is_backfilled = true};
  for (const ReplicaList* list : {&plan.targets, &plan.awaited}) {
    for (const Replica* replica : *list) {
      request.peers.push_back(replica->server);
    }
  }
  return request;
}

PlannedChain make_chain(const Zone& zone, const Volume& volume, ReplicaList members) {
  std::ranges::sort(members, {}, [&](const Replica* replica) {
    const Reordering reordering = volume.needs_reordering() ? volume.reordering : Reordering{};
    return std::tuple(!volume.is_full(*replica), replica->is_temporary,
                      replica->server != reordering.head, replica->server == reordering.tail,
                      replica);
  });
  PlannedChain chain;
  for (const Replica* member : members) {
    chain.push_back({zone.get_server(member->server).view.id, member->is_temporary});
  }
  return chain;
}

Result<PlannedChain> plan_urgent_chain(const Zone& zone, const Placement& placement,
                                       const Volume& volume, std::span<const NodeId> survivors,
                                       std::span<const NodeId> excluded,
                                       const SpaceDemand& demand) {
  const auto is_listed = [&](std::span<const NodeId> nodes, const Replica& replica) {
    return std::ranges::count(nodes, zone.get_server(replica.server).view.id) > 0;
  };
  ReplicaList members = select_replicas(volume, [&](const Replica& replica) {
    return replica.is_member() && is_listed(survivors, replica);
  });
  const bool is_new_volume = volume.epoch == 0;
  if (!is_new_volume && std::ranges::none_of(members, [&](const Replica* member) {
        return volume.is_full(*member);
      })) {
    count_probe("recovery.merge_holders");
    add_holders_to_merge(zone, volume, members, excluded);
  }
  for (const Replica& replica : volume.replicas) {
    if (members.size() < kMinMemberCount && can_rejoin(zone, volume, replica) &&
        !contains(members, replica) && !is_listed(excluded, replica)) {
      members.push_back(&replica);
    }
  }

  PlannedChain chain = make_chain(zone, volume, members);
  PlacementRequest request{.volume = &volume, .excluded = excluded, .is_empty_at_first = true};
  for (const Replica* member : members) {
    request.peers.push_back(member->server);
  }
  request.filter = [&](const Server& server) {
    return has_space_for_write(volume, server, demand);
  };
  const bool may_add =
      is_new_volume || (zone.settings.is_temporary_member_enabled && !chain.empty());
  while (may_add && chain.size() < (is_new_volume ? kCopyCount : kMinMemberCount)) {
    request.floor_percent = kTemporaryFloorPercent;
    ServerIndex server = placement.choose_server(request);
    if (server == kNoServer) {
      request.floor_percent = kSpaceReservePercent;
      server = placement.choose_server(request);
    }
    if (server == kNoServer) {
      break;
    }
    count_probe("recovery.add_urgent_member");
    request.peers.push_back(server);
    chain.push_back({zone.get_server(server).view.id, !is_new_volume});
  }
  if (may_add && !is_new_volume && chain.size() < kMinMemberCount) {
    request.is_last_resort = true;
    if (const Server* server = find_last_resort_server(zone, placement, request, demand)) {
      count_probe("recovery.last_resort_member");
      chain.push_back({server->view.id, true});
    }
  }
  if (chain.size() < kMinMemberCount) {
    return make_error(ErrorCode::kUnavailable,
                      "{} of the {} members that a chain needs are reachable, and no other server "
                      "can take its writes",
                      chain.size(), kMinMemberCount);
  }
  return chain;
}

}  // namespace catena::recovery
