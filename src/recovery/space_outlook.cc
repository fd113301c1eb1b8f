#include "recovery/space_outlook.h"

#include <algorithm>

#include "recovery/planner.h"

namespace catena::recovery {
namespace {

// A move that is possible starts within this time, in which the forecasts of a burst have decayed.
constexpr Duration kMoveStartTimeout = 3 * kGrowthHorizon;
constexpr std::size_t kMaxVolumeCount = 20'000;  // That one call examines.

std::uint64_t get_copy_headroom(const Server* server) {
  const bool may_take_copy = !server->view.is_lost && !server->view.is_draining &&
                             !server->view.is_in_maintenance && !server->is_overdue;
  return may_take_copy ? server->get_headroom(kNewCopyFloorPercent) : 0;
}

// A move that is only planned may be withdrawn and planned again without end.
bool is_move_pending(const Volume& volume, const Replica& replica) {
  if (!replica.is_member() || !replica.move || replica.is_discarded()) {
    return false;
  }
  const Replica* destination = volume.find_replica(replica.move->destination);
  return destination == nullptr || !destination->is_member();
}

// Whether a server of the volume is in its hold-down, or a copy of it has the space to finish.
bool is_regaining_copies(const Zone& zone, const Volume& volume) {
  if (volume.copy_count == 0) {
    return false;
  }
  const VolumePlan plan = plan_volume(zone, volume);
  return !plan.awaited.empty() || std::ranges::any_of(plan.backfills, [&](const Replica* replica) {
    return zone.get_server(replica->server).get_headroom(kSpaceReservePercent) > 0;
  });
}

}  // namespace

std::uint64_t count_leaving_bytes(const Zone& zone, const Server& server) {
  std::uint64_t bytes = 0;
  for (const VolumeId id : server.volumes) {
    const Volume& volume = *zone.find_volume(id);
    const Replica& replica = *volume.find_replica(server.index);
    if ((replica.is_departing(zone.now) && !is_move_pending(volume, replica)) ||
        (replica.is_temporary && is_regaining_copies(zone, volume))) {
      bytes += replica.used_bytes;
    }
  }
  return bytes;
}

void SpaceOutlook::update_servers() {
  emptiest_servers_.clear();
  const std::size_t server_count = zone_.get_servers().size();
  std::size_t volume_count = 0;
  for (std::size_t count = 0; count < server_count && volume_count < kMaxVolumeCount; ++count) {
    server_cursor_ = (server_cursor_ + 1) % server_count;
    Server& server = zone_.get_server(server_cursor_);
    server.is_space_expected = !zone_.settings.is_paused && is_space_expected(server);
    volume_count += server.is_full() ? server.volumes.size() : 0;
  }
}

bool SpaceOutlook::is_space_expected(const Server& server) {
  // A server may fill between two heartbeats.
  if (!server.is_full() ||
      count_leaving_bytes(zone_, server) >
          subtract_saturating(server.view.used_bytes, server.view.capacity_bytes)) {
    idle_times_.erase(server.index);
    return true;
  }
  const TimePoint idle_time = idle_times_.try_emplace(server.index, zone_.now).first->second;
  return zone_.now < idle_time + kMoveStartTimeout && has_movable_replica(server);
}

bool SpaceOutlook::has_movable_replica(const Server& server) {
  if (emptiest_servers_.empty()) {
    for (const Server& other : zone_.get_servers()) {
      emptiest_servers_.push_back(&other);
    }
    std::ranges::stable_sort(emptiest_servers_, std::greater(), get_copy_headroom);
  }
  return std::ranges::any_of(server.volumes, [&](VolumeId id) {
    const Volume& volume = *zone_.find_volume(id);
    const auto destination = std::ranges::find_if(emptiest_servers_, [&](const Server* other) {
      return volume.find_replica(other->index) == nullptr;
    });
    return destination != emptiest_servers_.end() &&
           get_copy_headroom(*destination) >=
               std::max<std::uint64_t>(volume.used_bytes, kBlockSize);
  });
}

}  // namespace catena::recovery
