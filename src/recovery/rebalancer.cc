#include "recovery/rebalancer.h"

#include <algorithm>
#include <ranges>

#include "base/probe.h"
#include "recovery/planner.h"

namespace catena::recovery {
namespace {

// Pairs of servers that one call compares, and whose volumes it examines.
constexpr std::size_t kMaxPairCount = 50'000;
constexpr std::size_t kMaxAttemptCount = 256;
// Volumes that one call examines for shared domains, and for which it seeks another server.
constexpr std::size_t kMaxSpreadScanCount = 2000;
constexpr std::size_t kMaxConflictCount = 64;
constexpr std::size_t kMaxReservationAttemptCount = 16;
constexpr Duration kReservationRetryDelay = 10min;
constexpr double kLowMemberRatio = 0.85;

}  // namespace

void Rebalancer::balance_servers() {
  std::vector<const Server*> servers;
  for (const Server& server : zone_.get_servers()) {
    if (server.accepts_new_replicas() && server.view.capacity_bytes > 0 &&
        zone_.now >= server.reachability_time + kMinDestinationUptime) {
      servers.push_back(&server);
    }
  }
  std::ranges::stable_sort(servers, std::greater(), [&](const Server* server) {
    return moves_.get_projected_usage(*server) + (moves_.get_projected_ratio(*server) / 2);
  });
  std::vector<const Server*> full_servers;
  std::ranges::copy_if(servers, std::back_inserter(full_servers), [&](const Server* server) {
    return moves_.get_projected_usage(*server) > kHighUsage;
  });
  std::size_t attempt_count = 0;
  std::size_t pair_count = 0;
  for (auto destination = servers.rbegin();
       destination != servers.rend() && pair_count < kMaxPairCount; ++destination) {
    const auto needs_members = [&] {
      return moves_.get_projected_ratio(**destination, 1) <= kLowMemberRatio;
    };
    for (const Server* source : needs_members() ? servers : full_servers) {
      ++pair_count;
      if (source == *destination ||
          moves_.get_move_count((*destination)->index) >= kMaxServerMoveCount) {
        break;
      }
      const bool is_overfull =
          moves_.get_projected_usage(*source) >
          std::max(kHighUsage, moves_.get_projected_usage(**destination) + kMinUsageGap);
      const bool has_spare_members = needs_members() && moves_.get_projected_ratio(*source) > 1;
      if (moves_.get_move_count(source->index) >= kMaxServerMoveCount ||
          (!is_overfull && !has_spare_members)) {
        continue;
      }
      if (moves_.get_volume_count() >= kMaxMoveCount || ++attempt_count > kMaxAttemptCount) {
        return;
      }
      move_one_replica(*source, **destination);
    }
  }
}

// A move must not make the destination fuller than the source was, or reduce the spread.
bool Rebalancer::is_improvement(const Volume& volume, const Server& source,
                                const Server& destination) const {
  const auto bytes = static_cast<double>(volume.used_bytes);
  const double source_usage = moves_.get_projected_usage(source);
  const double usage = moves_.get_projected_usage(destination, bytes);
  const bool is_balanced = source_usage > kHighUsage
                               ? bytes > 0 && usage <= moves_.get_projected_usage(source, -bytes)
                               : usage <= source_usage + (kMinUsageGap / 10);
  if (!is_balanced || moves_.get_forecast_usage(destination, bytes) >= kHighUsage) {
    return false;
  }
  const PlacementRequest request = moves_.make_request(volume, source.index);
  return placement_.is_eligible(destination, request) &&
         placement_.count_conflicts(destination, request.peers) <=
             placement_.count_conflicts(source, request.peers);
}

// Of the first few candidates, moves the one that adds the fewest neighbors to the destination.
void Rebalancer::move_one_replica(const Server& source, const Server& destination) {
  constexpr std::size_t kMaxCandidateCount = 16;
  Volume* best_volume = nullptr;
  std::ptrdiff_t best_link_count = -1;
  std::size_t candidate_count = 0;
  for (const VolumeId id : source.volumes) {
    Volume& volume = *zone_.find_volume(id);
    if (!moves_.is_movable(volume, source.index) || !is_improvement(volume, source, destination)) {
      continue;
    }
    const std::ptrdiff_t link_count = std::ranges::count_if(
        moves_.make_request(volume, source.index).peers,
        [&](ServerIndex peer) { return destination.neighbors.contains(peer); });
    if (link_count > best_link_count) {
      best_link_count = link_count;
      best_volume = &volume;
    }
    if (++candidate_count == kMaxCandidateCount) {
      break;
    }
  }
  if (best_volume != nullptr) {
    start_move(*best_volume, source.index, destination.index);
  }
}

void Rebalancer::restore_spread() {
  const std::size_t id_count = zone_.get_volume_ids().size();
  std::size_t conflict_count = 0;
  for (std::size_t count = 0;
       count < std::min(id_count, kMaxSpreadScanCount) && conflict_count < kMaxConflictCount &&
       moves_.get_volume_count() < kMaxMoveCount;
       ++count) {
    Volume& volume = zone_.get_next_volume(spread_cursor_);
    spread_cursor_ = volume.id;
    conflict_count += separate_members(volume) ? 1 : 0;
  }
}

bool Rebalancer::separate_members(Volume& volume) {
  if (!volume.is_healthy || volume.spread >= zone_.get_topology().get_best_spread()) {
    return false;
  }
  for (const Replica& replica : volume.replicas | std::views::reverse) {
    const Server& source = zone_.get_server(replica.server);
    PlacementRequest request = moves_.make_request(volume, source.index);
    if (!moves_.is_movable(volume, source.index) ||
        placement_.has_best_spread(source, request.peers)) {
      continue;
    }
    const Conflicts conflicts = placement_.count_conflicts(source, request.peers);
    request.filter = [&](const Server& server) {
      return placement_.count_conflicts(server, request.peers) < conflicts &&
             moves_.can_receive(server, volume);
    };
    if (const ServerIndex index = placement_.choose_server(request); index != kNoServer) {
      count_probe("recovery.separate_members");
      start_move(volume, source.index, index);
    }
  }
  return true;
}

void Rebalancer::free_space_for_copies(const BlockedVolumes& blocked_volumes) {
  next_reservation_times_.resize(zone_.get_servers().size(), TimePoint::min());
  std::uint64_t reservation_bytes = 0;
  absl::btree_set<VolumeId> reservation_volumes;
  for (Server& server : zone_.get_servers()) {
    const auto blocked = blocked_volumes.find(server.reservation_volume);
    const Volume* volume =
        blocked != blocked_volumes.end() ? zone_.find_volume(blocked->first) : nullptr;
    // The server may have become a member of the volume, and would then be withheld from the
    // others.
    if (volume == nullptr ||
        !placement_.is_admissible(server,
                                  make_new_copy_request(*volume, plan_volume(zone_, *volume)))) {
      server.reservation_volume = 0;
      continue;
    }
    reservation_bytes += blocked->second;
    reservation_volumes.insert(blocked->first);
    empty_server(server, blocked->second);
  }
  // Moves only redistribute headroom. Half of it is assumed to be too fragmented to use.
  const std::uint64_t usable_bytes = zone_.get_total_headroom() / 2;
  auto blocked = blocked_volumes.upper_bound(blocked_cursor_);
  for (std::size_t count = 0;
       blocked != blocked_volumes.end() && count < kMaxReservationAttemptCount;
       ++blocked, ++count) {
    const auto [id, bytes] = *blocked;
    blocked_cursor_ = id;
    const Volume* volume = zone_.find_volume(id);
    if (volume != nullptr && !reservation_volumes.contains(id) &&
        moves_.get_volume_count() < kMaxMoveCount && reservation_bytes + bytes <= usable_bytes) {
      reserve_server(*volume, bytes);
      reservation_bytes += bytes;
    }
  }
  if (blocked == blocked_volumes.end()) {
    blocked_cursor_ = 0;
  }
}

void Rebalancer::reserve_server(const Volume& volume, std::uint64_t bytes) {
  const PlacementRequest request = make_new_copy_request(volume, plan_volume(zone_, volume));
  const auto get_rank = [&](const Server& server) {
    return std::pair(placement_.count_conflicts(server, request.peers),
                     ~server.get_headroom(kNewCopyFloorPercent));
  };
  Server* best_server = nullptr;
  for (Server& server : zone_.get_servers()) {
    const std::uint64_t usable_bytes =
        server.view.capacity_bytes - server.get_floor_bytes(kNewCopyFloorPercent);
    if (server.reservation_volume == 0 && usable_bytes >= bytes &&
        zone_.now >= next_reservation_times_[server.index] &&
        placement_.is_admissible(server, request) &&
        (best_server == nullptr || get_rank(server) < get_rank(*best_server))) {
      best_server = &server;
    }
  }
  if (best_server != nullptr && best_server->get_headroom(kNewCopyFloorPercent) < bytes) {
    count_probe("recovery.free_space_for_copies");
    best_server->reservation_volume = volume.id;
  }
}

// Gives up the server if no replica on it can move.
void Rebalancer::empty_server(Server& server, std::uint64_t needed_bytes) {
  const auto has_free_space = [&] {
    return moves_.get_projected_usage(server, static_cast<double>(needed_bytes)) < kHighUsage;
  };
  if (has_free_space() || moves_.get_move_count(server.index) >= kMaxServerMoveCount) {
    return;
  }
  std::vector<Volume*> volumes;
  for (const VolumeId id : server.volumes) {
    Volume* volume = zone_.find_volume(id);
    if (moves_.is_movable(*volume, server.index) && volume->used_bytes > 0) {
      volumes.push_back(volume);
    }
  }
  // The replicas below `needed_bytes` in descending order, then the others in ascending order.
  std::ranges::stable_sort(volumes, {}, [&](const Volume* volume) {
    const bool is_large = volume->used_bytes >= needed_bytes;
    return std::pair(is_large, is_large ? volume->used_bytes : ~volume->used_bytes);
  });
  for (Volume* volume : volumes) {
    if (has_free_space() || moves_.get_move_count(server.index) >= kMaxServerMoveCount) {
      return;
    }
    if (placement_.choose_server(moves_.make_request(*volume, server.index)) != kNoServer) {
      start_move(*volume, server.index, kNoServer);
    }
  }
  if (moves_.get_move_count(server.index) == 0) {
    server.reservation_volume = 0;
    next_reservation_times_[server.index] = zone_.now + kReservationRetryDelay;
  }
}

void Rebalancer::start_move(Volume& volume, ServerIndex source, ServerIndex destination) {
  const Volume* blocked = zone_.find_volume(zone_.get_server(source).reservation_volume);
  // A move that frees space is as urgent as the volume that needs it.
  moves_.start_move(volume, source,
                    {.destination = destination,
                     .urgency = blocked != nullptr ? blocked->get_urgency(blocked->copy_count)
                                                   : std::uint8_t{kCopyCount}});
}

}  // namespace catena::recovery
