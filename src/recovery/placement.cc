#include "recovery/placement.h"

#include <algorithm>
#include <iterator>

#include "wire/codec.h"
#include "wire/grant.h"

namespace catena::recovery {
namespace {

constexpr std::size_t kSampleCount = 8;
constexpr double kExtraLinkCost = 0.25;
constexpr double kMemberRatioCost = 0.5;  // Thin volumes are empty when they are placed.

bool is_available(const Server& server, const PlacementRequest& request) {
  if (request.is_last_resort) {
    return server.is_up();
  }
  return request.volume != nullptr && request.volume->copy_count < kCopyCount
             ? accepts_missing_copies(server)
             : server.accepts_new_replicas();
}

}  // namespace

bool accepts_missing_copies(const Server& server) {
  return server.is_up() && !server.view.is_draining && !server.view.is_held_down;
}

Result<PlannedChain> Placement::place_volume() const {
  PlacementRequest request{.floor_percent = kSpaceReservePercent, .is_empty_at_first = true};
  while (request.peers.size() < kCopyCount) {
    const ServerIndex server = choose_server(request);
    if (server != kNoServer) {
      request.peers.push_back(server);
      continue;
    }
    const auto available_count = static_cast<std::size_t>(
        std::ranges::count_if(zone_.get_servers(), &Server::accepts_new_replicas));
    if (available_count < kCopyCount) {
      return make_error(ErrorCode::kUnavailable,
                        "a volume needs {} servers, but only {} are available", kCopyCount,
                        available_count);
    }
    return make_error(ErrorCode::kNoSpace,
                      "a volume needs {} servers above the {}% space reserve and below their "
                      "replica limit, but only {} are; {} servers are at their replica limit",
                      kCopyCount, kSpaceReservePercent, request.peers.size(),
                      std::ranges::count(zone_.get_servers(), false, &Server::has_replica_slot));
  }

  ServerList& servers = request.peers;
  std::swap(servers.front(), *std::ranges::min_element(servers, {}, [&](ServerIndex index) {
              return zone_.get_server(index).head_count;
            }));
  if (zone_.get_server(servers[1]).tail_count < zone_.get_server(servers[2]).tail_count) {
    std::swap(servers[1], servers[2]);
  }
  PlannedChain chain;
  for (const ServerIndex index : servers) {
    chain.push_back({.server = zone_.get_server(index).view.id});
  }
  return chain;
}

ServerIndex Placement::choose_server(const PlacementRequest& request) const {
  ServerIndex best_server = kNoServer;
  Cost best_cost;
  const auto consider_server = [&](const Server& server) {
    if (!is_eligible(server, request)) {
      return;
    }
    if (const Cost cost = get_cost(server, request); best_server == kNoServer || cost < best_cost) {
      best_cost = cost;
      best_server = server.index;
    }
  };
  if (zone_.get_servers().size() > 2 * kSampleCount) {
    for (const ServerIndex index : sample_candidates(request)) {
      consider_server(zone_.get_server(index));
    }
    if (best_server != kNoServer && !best_cost.is_in_maintenance && !best_cost.is_busy &&
        has_best_spread(zone_.get_server(best_server), request.peers)) {
      return best_server;
    }
  }
  std::ranges::for_each(zone_.get_servers(), consider_server);
  return best_server;
}

// Returns random servers, neighbors of the first peer, and the neighbors that the first two peers
// have in common.
std::vector<ServerIndex> Placement::sample_candidates(const PlacementRequest& request) const {
  const ServerList& peers = request.peers;
  // The volume count tells apart the new volumes of one instant.
  std::uint64_t state = seed_;
  for (const std::uint64_t input :
       {request.volume != nullptr ? std::uint64_t{request.volume->id}
                                  : zone_.get_counts().volume_count,
        static_cast<std::uint64_t>(zone_.now.time_since_epoch().count()), peers.size()}) {
    state = hash_volume_id(state ^ input);
  }
  const auto draw_server = [&] {
    return (hash_volume_id(++state) >> 32U) % zone_.get_servers().size();
  };
  std::vector<ServerIndex> candidates;
  candidates.reserve(4 * kSampleCount);
  for (std::size_t count = 0; count < kSampleCount; ++count) {
    candidates.push_back(draw_server());
  }
  if (peers.empty()) {
    return candidates;
  }
  const auto& neighbors = zone_.get_server(peers[0]).neighbors;
  for (std::size_t count = 0; count < kSampleCount && !neighbors.empty(); ++count) {
    const auto neighbor = neighbors.lower_bound(draw_server());
    candidates.push_back((neighbor == neighbors.end() ? neighbors.begin() : neighbor)->first);
  }
  if (peers.size() > 1) {
    std::vector<std::pair<ServerIndex, std::uint32_t>> common;
    const auto get_server = [](const auto& entry) { return entry.first; };
    std::ranges::set_intersection(neighbors, zone_.get_server(peers[1]).neighbors,
                                  std::back_inserter(common), {}, get_server, get_server);
    std::ranges::transform(common, std::back_inserter(candidates), get_server);
  }
  return candidates;
}

bool Placement::is_eligible(const Server& server, const PlacementRequest& request) const {
  const std::uint64_t space =
      request.is_backfilled
          ? zone_.get_usable_space(*request.volume, server.index, request.floor_percent)
          : server.get_headroom(request.floor_percent);
  const bool is_reserved_for_other =
      server.reservation_volume != 0 && request.bytes > 0 &&
      (request.volume == nullptr || request.volume->id != server.reservation_volume);
  return space >= std::max<std::uint64_t>(request.bytes, kBlockSize) && !is_reserved_for_other &&
         (request.bytes == 0 || zone_.now >= server.refusal_end) &&
         is_admissible(server, request) && (!request.filter || request.filter(server));
}

bool Placement::is_admissible(const Server& server, const PlacementRequest& request) const {
  if (!is_available(server, request) || std::ranges::count(request.peers, server.index) > 0 ||
      std::ranges::count(request.excluded, server.view.id) > 0) {
    return false;
  }
  const Replica* replica =
      request.volume != nullptr ? request.volume->find_replica(server.index) : nullptr;
  // Only a volume that lacks a copy may use the reserve of slots.
  if (request.volume != nullptr && !server.has_slots(request.volume->count_missing_slots(replica),
                                                     request.volume->copy_count < kCopyCount)) {
    return false;
  }
  if (replica == nullptr) {
    return server.has_replica_slot();
  }
  // A copy joins a working chain, whose log grows.
  const bool needs_new_gap =
      request.is_backfilled ||
      std::ranges::any_of(request.volume->replicas, [&](const Replica& other) {
        return other.is_member() && zone_.is_present(other) &&
               other.last_index > replica->last_index;
      });
  // The gaps of a destroyed replica are those of an unrecorded one on the server's new disk.
  return !(needs_new_gap && zone_.is_at_gap_limit(*request.volume, *replica)) &&
         (zone_.is_destroyed(*replica) ||
          (zone_.now >= replica->exclusion_end &&
           (replica->is_temporary || replica->role == ReplicaRole::kUnrecorded)));
}

bool Placement::is_busy(const Server& server, std::uint8_t urgency) const {
  const double window_bytes =
      static_cast<double>(zone_.settings.server_bandwidth) * to_seconds(kAdmissionWindow);
  auto bytes = static_cast<double>(server.inbound_bytes);
  if (bytes > window_bytes && urgency < kCopyCount && zone_.settings.is_priority_enabled) {
    for (const VolumeId id : server.volumes) {
      const Volume& volume = *zone_.find_volume(id);
      if (volume.get_urgency(volume.copy_count) > urgency) {
        bytes -= static_cast<double>(volume.find_replica(server.index)->inbound_bytes);
      }
    }
  }
  return bytes > window_bytes;
}

Conflicts Placement::count_conflicts(const Server& server, const ServerList& peers) const {
  Conflicts conflicts{};
  for (const ServerIndex peer : peers) {
    for (std::size_t level = 0; level < kLevelCount; ++level) {
      conflicts[level] += zone_.get_server(peer).location[level] == server.location[level] ? 1 : 0;
    }
  }
  return conflicts;
}

bool Placement::has_best_spread(const Server& server, const ServerList& peers) const {
  return count_conflicts(server, peers) <=
         zone_.get_topology().get_unavoidable_conflicts(peers.size());
}

Placement::Cost Placement::get_cost(const Server& server, const PlacementRequest& request) const {
  // New volumes and temporary members add no growth until they are written. A forecast would
  // therefore send all of one batch to the server that has grown least.
  const double growth_bytes = request.is_empty_at_first ? 0 : server.get_growth_bytes(zone_.now);
  double load =
      server.get_usage(growth_bytes) + (kMemberRatioCost * zone_.get_member_ratio(server));
  // An added server is the emptiest for long, and new volumes are often the busiest. The cost
  // yields only to the avoidance of servers that are nearly full.
  if (request.volume == nullptr && zone_.exceeds_recent_share(server)) {
    load += kMemberRatioCost + kHighUsage;
  }
  // A server that uses its reserve of slots refuses the snapshots of all its volumes.
  if (request.volume != nullptr &&
      !server.has_slots(
          request.volume->count_missing_slots(request.volume->find_replica(server.index)), false)) {
    load += kMemberRatioCost + kHighUsage;
  }
  for (const ServerIndex index : request.peers) {
    const Server& peer = zone_.get_server(index);
    const double fullness =
        static_cast<double>(std::max(peer.neighbors.size(), server.neighbors.size())) /
        static_cast<double>(zone_.settings.max_neighbors);
    if (fullness >= 1 && !peer.neighbors.contains(server.index)) {
      load += kExtraLinkCost * fullness;
    }
  }
  return {server.view.is_in_maintenance, count_conflicts(server, request.peers),
          request.bytes > 0 && is_busy(server), load};
}

}  // namespace catena::recovery
