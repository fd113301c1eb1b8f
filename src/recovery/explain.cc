#include "recovery/explain.h"

#include <algorithm>

#include "base/units.h"
#include "recovery/planner.h"

namespace catena::recovery {
namespace {

std::string explain_backfill(const Zone& zone, const CopyQueue& copies, const Volume& volume,
                             const Replica& destination) {
  const NodeId node = zone.get_server(destination.server).view.id;
  const std::string size = format_size(volume.get_remaining_bytes(destination));
  if (const auto grant = copies.find_grant(volume.id, destination.server)) {
    return fmt::format("copying at most {} from {} to {} at {}/s", size,
                       zone.get_server(grant->first).view.id, node, format_size(grant->second));
  }
  return fmt::format("{} needs at most {} and waits for the recovery bandwidth budget", node, size);
}

std::string explain_hold_down(const HoldDown& hold_down, const Server& server, TimePoint now) {
  if (server.view.is_in_maintenance) {
    return fmt::format("{} is in maintenance and is not replaced", server.view.id);
  }
  const Duration delay = std::chrono::ceil<std::chrono::seconds>(
      std::max<Duration>(hold_down.get_replacement_time(server) - now, 0s));
  if (server.view.is_reachable) {
    return fmt::format(
        "{} is held down after repeated failures or slowness, and is replaced in {} unless it "
        "rejoins",
        server.view.id, format_duration(delay));
  }
  return fmt::format(
      "{0} is unreachable and is replaced in {1}{2}; if it will not return, run `catena server "
      "remove {0}`",
      server.view.id, format_duration(delay),
      hold_down.is_correlated() ? " because the fault is correlated" : "");
}

// Returns an empty string unless the volume gets a second copy before a server is replaced.
std::string explain_second_copy(const Zone& zone, const HoldDown& hold_down, const Volume& volume,
                                const VolumePlan& plan, TimePoint now) {
  TimePoint copy_time = now;
  TimePoint replacement_time = TimePoint::max();
  for (const Replica* replica : plan.awaited) {
    const Server& server = zone.get_server(replica->server);
    if (volume.copy_count != 1 || !server.outage_start_time) {
      return {};
    }
    copy_time = std::max(copy_time, *server.outage_start_time + zone.settings.single_copy_delay);
    if (!server.view.is_in_maintenance) {
      replacement_time = std::min(replacement_time, hold_down.get_replacement_time(server));
    }
  }
  return copy_time >= replacement_time
             ? ""
             : fmt::format(
                   "a second copy starts in {}; ",
                   format_duration(std::chrono::ceil<std::chrono::seconds>(copy_time - now)));
}

// Returns why `server` takes no copy of `volume` even if it has the space, or an empty string.
std::string explain_unavailable_server(const Server& server, const Volume& volume) {
  if (!server.view.is_reachable) {
    return "is unreachable; start it";
  }
  if (server.view.is_draining) {
    return fmt::format("is draining; readmit it with `catena server add {}`", server.view.id);
  }
  if (server.view.is_held_down) {
    return "is held down after repeated failures or slowness; wait for it";
  }
  if (server.view.is_in_maintenance && volume.copy_count >= kCopyCount) {
    return fmt::format("is in maintenance; run `catena server maintenance {} off`", server.view.id);
  }
  return {};
}

std::string explain_blocked_copy(const Zone& zone, const HoldDown& hold_down, const Volume& volume,
                                 std::uint64_t bytes) {
  const std::uint64_t slot_count = volume.count_missing_slots(nullptr);
  const std::string demand = fmt::format(
      "{} free above the {}% floor{} for a new copy{}", format_size(bytes), kNewCopyFloorPercent,
      slot_count > 1 ? fmt::format(" and {} replica slots", slot_count) : "",
      hold_down.is_correlated() ? ", within half of the zone's headroom" : "");
  const Server* best_server = nullptr;
  for (const Server& server : zone.get_servers()) {
    if (!server.view.is_lost && volume.find_replica(server.index) == nullptr &&
        server.get_headroom(kNewCopyFloorPercent) >= std::max<std::uint64_t>(bytes, kBlockSize) &&
        server.has_replica_slot() && server.has_slots(slot_count, volume.copy_count < kCopyCount) &&
        !explain_unavailable_server(server, volume).empty() &&
        (best_server == nullptr || (server.is_up() && !best_server->is_up()))) {
      best_server = &server;
    }
  }
  if (best_server == nullptr) {
    return fmt::format("no other server has {}; run `catena server add` or delete volumes", demand);
  }
  return fmt::format("no available server has {}. {} has the space, but {}, or add a server",
                     demand, best_server->view.id,
                     explain_unavailable_server(*best_server, volume));
}

}  // namespace

std::string explain_volume(const Zone& zone, const HoldDown& hold_down, const CopyQueue& copies,
                           const BlockedVolumes& blocked_volumes, VolumeId id, TimePoint now) {
  const Volume* volume = zone.find_volume(id);
  if (volume == nullptr || volume->epoch == 0) {
    return "the volume has no active chain yet";
  }
  if (volume->is_changing) {
    return "a chain change is in progress";
  }
  const VolumePlan plan = plan_volume(zone, *volume);
  if (zone.settings.is_paused && (plan.new_copy_count > 0 || !plan.backfills.empty())) {
    return "the volume needs a copy, but recovery is paused; run `catena recovery resume`";
  }
  if (const auto blocked = blocked_volumes.find(id); blocked != blocked_volumes.end()) {
    return explain_blocked_copy(zone, hold_down, *volume, blocked->second);
  }
  if (!plan.backfills.empty()) {
    const auto* moving = std::ranges::find_if(volume->replicas, &Replica::is_moving_for_space);
    const std::string cause =
        moving == volume->replicas.end()
            ? ""
            : fmt::format("{} is filling up; ", zone.get_server(moving->server).view.id);
    return cause + explain_backfill(zone, copies, *volume, *plan.backfills.front());
  }
  if (plan.change) {
    return "a chain change is queued";
  }
  if (plan.new_copy_count > 0 && volume->next_new_copy_time > now) {
    return fmt::format(
        "{} new copies were started without restoring the volume; the next one starts in {:.0f} s",
        volume->new_copy_count, to_seconds(volume->next_new_copy_time - now));
  }
  if (plan.new_copy_count > 0) {
    return fmt::format("a new copy of {} waits for the recovery bandwidth budget",
                       format_size(volume->used_bytes));
  }
  if (volume->copy_count == 0) {
    return "no reachable servers together hold all of its data; start the servers of its replicas, "
           "or if they are lost, see what remains with `catena volume salvage`";
  }
  if (plan.verification != nullptr) {
    return fmt::format("a former copy is deleted once {} has verified its blocks",
                       zone.get_server(plan.verification->server).view.id);
  }
  if (!plan.awaited.empty()) {
    return explain_second_copy(zone, hold_down, *volume, plan, now) +
           explain_hold_down(hold_down, zone.get_server(plan.awaited.front()->server), now);
  }
  return volume->is_healthy ? "the volume has three full copies"
                            : "a superfluous replica waits to be deleted";
}

}  // namespace catena::recovery
