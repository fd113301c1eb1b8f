#include "recovery/move_table.h"

#include <algorithm>

#include "base/probe.h"

namespace catena::recovery {
namespace {

// After one move for each copy, a volume that makes its servers fail cannot be moved through the
// zone faster than this.
constexpr Duration kMoveInterval = 10min;

}  // namespace

void MoveTable::update() {
  absl::erase_if(rate_limit_times_, [&](const auto& entry) { return entry.second <= zone_.now; });
  absl::erase_if(volume_ids_, [&](VolumeId id) {
    const Volume* volume = zone_.find_volume(id);
    return volume == nullptr || !volume->has_move();
  });
  projections_.assign(zone_.get_servers().size(), {});
  for (const VolumeId id : volume_ids_) {
    Volume& volume = *zone_.find_volume(id);
    const auto is_void = [&](const Replica& replica) {
      return replica.move && replica.is_discarded() &&
             (zone_.now >= replica.move->due_time || volume.copy_count < kMinMemberCount);
    };
    if (auto* replica = std::ranges::find_if(volume.replicas, is_void);
        replica != volume.replicas.end()) {
      replica->move.reset();
      zone_.refresh_volume(volume);
    }
    for (const Replica& replica : volume.replicas) {
      project_move(volume, replica, 1);
    }
  }
}

void MoveTable::project_move(const Volume& volume, const Replica& source, int sign) {
  if (!source.move) {
    return;
  }
  Projection& projection = projections_[source.server];
  projection.departing_bytes += sign * static_cast<double>(source.used_bytes);
  projection.member_count -= source.is_member() ? sign : 0;
  projection.move_count += sign;
  if (source.move->destination == kNoServer) {
    return;
  }
  const Replica* replica = volume.find_replica(source.move->destination);
  Projection& destination = projections_[source.move->destination];
  destination.arriving_bytes +=
      replica == nullptr ? sign * static_cast<double>(volume.used_bytes) : 0;
  destination.arriving_growth_bytes += sign * volume.get_growth_bytes(source, zone_.now);
  destination.member_count += replica == nullptr || !replica->is_member() ? sign : 0;
  destination.move_count += sign;
}

void MoveTable::start_move(Volume& volume, ServerIndex source, const Move& move) {
  count_probe("recovery.move");
  Replica& replica = *volume.find_replica(source);
  project_move(volume, replica, -1);
  replica.move = move;
  project_move(volume, replica, 1);
  volume_ids_.insert(volume.id);
  if (move.kind == MoveKind::kBalance) {
    TimePoint& limit_time = rate_limit_times_.try_emplace(volume.id, zone_.now).first->second;
    limit_time = std::min<TimePoint>(limit_time + kMoveInterval,
                                     zone_.now + (int{kCopyCount} * kMoveInterval));
  } else if (const auto limit = rate_limit_times_.find(volume.id);
             move.kind == MoveKind::kRelief && limit != rate_limit_times_.end()) {
    // It may put two copies in one rack, and the move that separates them must not have to wait.
    limit->second -= kMoveInterval;
  }
  zone_.refresh_volume(volume);
}

PlacementRequest MoveTable::make_request(const Volume& volume, ServerIndex source) const {
  PlacementRequest request{.volume = &volume, .bytes = volume.used_bytes};
  for (const Replica& replica : volume.replicas) {
    const ServerIndex peer = replica.move ? replica.move->destination : replica.server;
    const bool is_copy = (replica.is_member() || replica.role == ReplicaRole::kRetained) &&
                         !replica.is_temporary && !zone_.is_destroyed(replica);
    if (is_copy && replica.server != source && peer != kNoServer &&
        std::ranges::count(request.peers, peer) == 0) {
      request.peers.push_back(peer);
    }
  }
  return request;
}

bool MoveTable::is_movable(const Volume& volume, ServerIndex source) const {
  return volume.is_healthy && !volume.is_changing && !volume.has_move() &&
         volume.find_replica(source)->is_member() && !is_rate_limited(volume.id);
}

bool MoveTable::can_receive(const Server& server, const Volume& volume) const {
  return get_move_count(server.index) < kMaxServerMoveCount &&
         zone_.now >= server.reachability_time + kMinDestinationUptime &&
         get_forecast_usage(server, static_cast<double>(volume.used_bytes)) <= kHighUsage;
}

bool MoveTable::is_rate_limited(VolumeId id) const {
  const auto entry = rate_limit_times_.find(id);
  return entry != rate_limit_times_.end() &&
         entry->second > zone_.now + (int{kCopyCount - 1} * kMoveInterval);
}

double MoveTable::get_projected_ratio(const Server& server, int added_member_count) const {
  return zone_.get_member_ratio(server,
                                projections_[server.index].member_count + added_member_count);
}

double MoveTable::get_projected_usage(const Server& server, double added_bytes) const {
  const Projection& projection = projections_[server.index];
  return server.get_usage(added_bytes + projection.arriving_bytes - projection.departing_bytes);
}

double MoveTable::get_forecast_usage(const Server& server, double added_bytes) const {
  const Projection& projection = projections_[server.index];
  return server.get_usage(added_bytes + static_cast<double>(server.missed_bytes) +
                          projection.arriving_bytes + projection.arriving_growth_bytes +
                          server.get_growth_bytes(zone_.now));
}

}  // namespace catena::recovery
