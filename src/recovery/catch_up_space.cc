#include "recovery/catch_up_space.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <tuple>

#include "base/probe.h"

namespace catena::recovery {
namespace {

constexpr std::size_t kMaxServerCount = 32;  // Per call.
constexpr Duration kDiscardTimeout = 10s;
constexpr double kMaxUsage = 1 - (static_cast<double>(kSpaceReservePercent) / 100);

// Returns the bytes that catch-ups need on each server. A volume counts on the server that lacks
// least.
absl::btree_map<ServerIndex, double> sum_needed_bytes(const Zone& zone, const MoveTable& moves,
                                                      const BlockedVolumes& blocked_volumes) {
  absl::btree_map<ServerIndex, double> needed_bytes;
  for (const auto& [id, size] : blocked_volumes) {
    const Volume* volume = zone.find_volume(id);
    if (volume == nullptr || volume->copy_count != 1) {
      continue;
    }
    std::optional<std::tuple<double, ServerIndex, double>> best;
    for (const Replica& replica : volume->replicas) {
      const Server& server = zone.get_server(replica.server);
      if ((!replica.is_member() && replica.role != ReplicaRole::kRetained) ||
          replica.is_temporary || volume->is_full(replica) || !zone.is_present(replica) ||
          zone.is_leaving(replica)) {
        continue;
      }
      const auto bytes = static_cast<double>(
          subtract_saturating(volume->get_allocation_bytes(replica), replica.inbound_bytes));
      const auto known = needed_bytes.find(server.index);
      const std::tuple candidate(
          moves.get_projected_usage(server,
                                    bytes + (known != needed_bytes.end() ? known->second : 0)),
          server.index, bytes);
      best = std::min(best.value_or(candidate), candidate);
    }
    // A member needs no further bytes, but its server may lack those that it counts as inbound.
    if (best) {
      needed_bytes[std::get<1>(*best)] += std::get<2>(*best);
    }
  }
  return needed_bytes;
}

// Returns the smallest volume with three copies whose replica covers `bytes`, or else the largest.
Volume* choose_volume(Zone& zone, const Server& server, double bytes) {
  const auto get_rank = [&](const Volume& volume) {
    const double excess_bytes = static_cast<double>(volume.used_bytes) - bytes;
    return std::pair(excess_bytes < 0, std::abs(excess_bytes));
  };
  Volume* best_volume = nullptr;
  for (const VolumeId id : server.volumes) {
    Volume& volume = *zone.find_volume(id);
    if (volume.is_healthy && !volume.has_move() && volume.used_bytes > 0 &&
        volume.find_replica(server.index)->is_member() &&
        (best_volume == nullptr || get_rank(volume) < get_rank(*best_volume))) {
      best_volume = &volume;
    }
  }
  return best_volume;
}

}  // namespace

void free_space_for_catch_ups(Zone& zone, const Placement& placement, MoveTable& moves,
                              const BlockedVolumes& blocked_volumes) {
  std::size_t server_count = 0;
  for (const auto& [index, bytes] : sum_needed_bytes(zone, moves, blocked_volumes)) {
    const Server& server = zone.get_server(index);
    const std::size_t initial_move_count = moves.get_move_count(index);
    while (moves.get_move_count(index) < kMaxServerMoveCount) {
      const double excess_bytes = (moves.get_projected_usage(server, bytes) - kMaxUsage) *
                                  static_cast<double>(server.view.capacity_bytes);
      Volume* volume = excess_bytes >= 1 ? choose_volume(zone, server, excess_bytes) : nullptr;
      if (volume == nullptr) {
        break;
      }
      PlacementRequest request = moves.make_request(*volume, index);
      request.filter = [&](const Server& destination) {
        return moves.get_forecast_usage(destination, static_cast<double>(request.bytes)) <=
               kHighUsage;
      };
      const ServerIndex destination = placement.choose_server(request);
      const bool is_discarded = destination == kNoServer;
      count_probe(is_discarded ? "recovery.discard_third_copy" : "recovery.move_for_catch_up");
      moves.start_move(*volume, index,
                       {.destination = destination,
                        .urgency = 1,
                        .kind = is_discarded ? MoveKind::kDiscard : MoveKind::kBalance,
                        .due_time = is_discarded ? zone.now + kDiscardTimeout : TimePoint::min()});
    }
    if (moves.get_move_count(index) > initial_move_count && ++server_count == kMaxServerCount) {
      return;
    }
  }
}

}  // namespace catena::recovery
