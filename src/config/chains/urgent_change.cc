#include "config/chains/urgent_change.h"

#include <algorithm>

#include "base/assign_or_return.h"
#include "base/probe.h"
#include "config/chains/chain_change.h"
#include "config/chains/chain_planner.h"
#include "config/chains/rollback_policy.h"

namespace catena::config {
namespace {

constexpr Duration kPlanRetryDelay = 500ms;

// Has the next change avoid the members that are reachable but keep a stalled chain from working.
void evict_faulty_members(Zone& zone, FailureDetector& detector, VolumeState& volume) {
  ServerList members = list_stall_suspects(zone, volume);
  for (;;) {
    const NodeId id =
        detector.find_half_connected_server(members, find_required_member(volume, members));
    if (id == NodeId::kNone) {
      return;
    }
    count_probe("config.half_connected_member_evicted");
    detector.evict_server(zone.get_server(id), "it cannot reach its chain neighbors");
    members.erase(std::ranges::find(members, id));
    avoid_server(zone, volume, id);
  }
}

void set_first_members(const Zone& zone, proto::Volume& record, const PlannedChain& chain) {
  record.clear_members();
  for (const PlannedMember& planned : chain) {
    proto::Member& member = *record.add_members();
    member.set_server(std::to_underlying(planned.server));
    member.set_disk_id(zone.get_server(planned.server).record.disk_id());
  }
}

// An idle volume starts no change, but the operator must know that its first request would wait.
void update_predicted_blocker(Zone& zone, const VolumeState& volume) {
  const auto entry = zone.blockers.find(volume.id);
  if (entry != zone.blockers.end() && !entry->second.is_predicted) {
    return;
  }
  if (std::optional<Blocker> blocker = predict_missing_witness(zone, volume)) {
    blocker->is_predicted = true;
    zone.blockers[volume.id] = *std::move(blocker);
  } else if (entry != zone.blockers.end()) {
    zone.blockers.erase(entry);
  }
}

void execute_plan(Zone& zone, VolumeState& volume, ChainPlan plan) {
  if (!plan.blocker.empty()) {
    zone.blockers[volume.id] = {std::move(plan.blocker)};
    volume.retry_time = zone.get_time() + kPlanRetryDelay;
  } else if (plan.is_unblocked) {
    zone.blockers.erase(volume.id);
  } else {
    update_predicted_blocker(zone, volume);
  }
  for (const NodeId server : plan.status_requests) {
    volume.status_request_time = zone.get_time();
    zone.request_status(server, volume.id);
  }
  zone.queue.push_at(volume, plan.wakeup_time);
  if (!plan.members) {
    return;
  }
  // The chain may recover by itself, whereas a sealed one may have to wait for the store.
  if (zone.committer.is_stalled() && !volume.is_sealed && volume.record.volume().epoch() != 0) {
    count_probe("config.change_postponed_for_store");
    zone.queue.push_at(volume, zone.get_time() + kPlanRetryDelay);
    return;
  }
  if (plan.is_new_placement) {
    set_first_members(zone, *volume.record.mutable_volume(), *plan.members);
    volume.avoided_servers.clear();
    zone.write_volume(volume);
  }
  start_change(zone, volume, *plan.members);
}

}  // namespace

void start_urgent_change(Zone& zone, FailureDetector& detector, VolumeState& volume) {
  evict_faulty_members(zone, detector, volume);
  execute_plan(zone, volume, plan_chain_change(zone, detector, volume));
}

Status place_new_volume(const Zone& zone, proto::Volume& record) {
  CATENA_ASSIGN_OR_RETURN(const PlannedChain chain, zone.scheduler.place_volume());
  set_first_members(zone, record, chain);
  return {};
}

}  // namespace catena::config
