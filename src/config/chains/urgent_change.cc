#include "config/chains/urgent_change.h"

#include <algorithm>

#include "base/assign_or_return.h"
#include "base/probe.h"
#include "config/chains/chain_change.h"
#include "config/chains/chain_planner.h"
#include "config/chains/stall_reports.h"
#include "config/chains/witness_wait.h"

namespace catena::config {
namespace {

constexpr Duration kPlanRetryDelay = 500ms;

// Has the next change avoid the members that are reachable but keep a stalled chain from working.
void evict_faulty_members(ChainTable& chains, VolumeState& volume) {
  ServerList members = list_stall_suspects(chains, volume);
  for (;;) {
    const NodeId id = chains.health.find_half_connected_server(
        members, find_required_member(volume, members), volume.stall.gateway_suspects);
    if (id == NodeId::kNone) {
      return;
    }
    count_probe("config.half_connected_member_evicted");
    chains.get_actions().evict_server(id, "it cannot reach its chain neighbors");
    members.erase(std::ranges::find(members, id));
    avoid_server(chains, volume, id);
  }
}

void set_first_members(const ChainTable& chains, proto::Volume& record, const PlannedChain& chain) {
  record.clear_members();
  for (const PlannedMember& planned : chain) {
    proto::Member& member = *record.add_members();
    member.set_server(std::to_underlying(planned.server));
    member.set_disk_id(chains.get_server(planned.server).record.disk_id());
  }
}

// An idle volume starts no change, but the operator must know that its first request would wait.
void update_predicted_blocker(ChainTable& chains, const VolumeState& volume) {
  const auto entry = chains.blockers.find(volume.id);
  if (entry != chains.blockers.end() && !entry->second.is_predicted) {
    return;
  }
  if (std::optional<Blocker> blocker = predict_missing_witness(chains, volume)) {
    blocker->is_predicted = true;
    chains.blockers[volume.id] = *std::move(blocker);
  } else if (entry != chains.blockers.end()) {
    chains.blockers.erase(entry);
  }
}

void execute_plan(ChainTable& chains, VolumeState& volume, ChainPlan plan) {
  if (!plan.blocker.empty()) {
    chains.blockers[volume.id] = {std::move(plan.blocker)};
    volume.retry_time = chains.get_time() + kPlanRetryDelay;
  } else if (plan.is_unblocked) {
    chains.blockers.erase(volume.id);
  } else {
    update_predicted_blocker(chains, volume);
  }
  for (const NodeId server : plan.status_requests) {
    volume.status_request_time = chains.get_time();
    chains.request_status(server, volume.id);
  }
  chains.queue.push_at(volume, plan.wakeup_time);
  if (!plan.members) {
    return;
  }
  // The chain may recover by itself, whereas a sealed one may have to wait for the store.
  if (chains.catalog.is_commit_stalled() && !volume.is_sealed &&
      volume.record.volume().epoch() != 0) {
    count_probe("config.change_postponed_for_store");
    chains.queue.push_at(volume, chains.get_time() + kPlanRetryDelay);
    return;
  }
  if (plan.is_new_placement) {
    volume.avoided_servers.clear();
    chains.change_volume(volume, VolumeWrite::kPrompt, [&](proto::VolumeRecord& record) {
      set_first_members(chains, *record.mutable_volume(), *plan.members);
    });
  }
  start_change(chains, volume, *plan.members);
}

}  // namespace

void start_urgent_change(ChainTable& chains, VolumeState& volume) {
  evict_faulty_members(chains, volume);
  execute_plan(chains, volume, plan_chain_change(chains, volume));
}

Status place_new_volume(const ChainTable& chains, proto::Volume& record) {
  CATENA_ASSIGN_OR_RETURN(const PlannedChain chain, chains.scheduler.place_volume());
  set_first_members(chains, record, chain);
  return {};
}

}  // namespace catena::config
