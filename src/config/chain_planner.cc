#include "config/chain_planner.h"

#include <algorithm>

#include "base/arithmetic.h"
#include "base/probe.h"
#include "config/automatic_drain.h"
#include "wire/grant.h"

namespace catena::config {
namespace {

constexpr Duration kPlanRetryDelay = 500ms;
// In failure timeouts.
constexpr int kStatusDelayFactor = 2;
constexpr int kUnexplainedStallFactor = 10;

// The members of the last active epoch, as a change would find them.
struct ChainSurvey {
  ServerList survivors;  // Commandable, with their disks, in chain order.
  ServerList unreachable;
  bool has_unknown_member = false;
  bool is_broken = false;  // It serves no I/O until it changes.
};

ChainSurvey survey_chain(Zone& zone, const VolumeState& volume) {
  ChainSurvey survey{.is_broken = volume.is_sealed};
  for (const proto::Member& member : volume.record.volume().members()) {
    const MemberState state = get_member_state(zone, volume, member);
    survey.has_unknown_member |= state == MemberState::kUnknown;
    survey.is_broken |= state == MemberState::kInactive || state == MemberState::kLost;
    if (state == MemberState::kUnreachable) {
      survey.unreachable.push_back(NodeId{member.server()});
    } else if (state >= MemberState::kInactive) {
      survey.survivors.push_back(NodeId{member.server()});
    }
  }
  return survey;
}

ServerList list_full_members(const VolumeState& volume, const ServerList& servers) {
  ServerList full;
  for (const NodeId server : servers) {
    if (find_member(volume.record.volume(), server)->is_full()) {
      full.push_back(server);
    }
  }
  return full;
}

// Returns the member without which `servers` cannot serve I/O, or kNone.
NodeId find_required_member(const VolumeState& volume, const ServerList& servers) {
  const ServerList full = list_full_members(volume, servers);
  if (full.size() == 1) {
    return full.front();
  }
  return servers.size() == 1 ? servers.front() : NodeId::kNone;
}

// Returns whether `server` was removed from `survivors`.
bool drop_unless_required(const VolumeState& volume, ServerList& survivors, NodeId server) {
  const auto* survivor = std::ranges::find(survivors, server);
  if (survivor == survivors.end() || server == find_required_member(volume, survivors)) {
    return false;
  }
  survivors.erase(survivor);
  return true;
}

// Returns whether it dropped a member. It never makes a temporary member necessary.
bool drop_stopping_members(Zone& zone, const VolumeState& volume, ServerList& survivors) {
  ServerList remaining;
  std::ranges::copy_if(survivors, std::back_inserter(remaining), [&](NodeId server) {
    return !zone.get_server(server).heartbeat.is_stopping();
  });
  if (remaining.size() == survivors.size() || remaining.size() < kMinMemberCount ||
      list_full_members(volume, remaining).empty()) {
    return false;
  }
  survivors = remaining;
  return true;
}

bool has_two_other_copies(const VolumeState& volume, const ServerList& survivors, NodeId server) {
  const ServerList full = list_full_members(volume, survivors);
  return full.size() - std::ranges::count(full, server) >= kMinMemberCount;
}

// Drops the members that are reachable but keep the chain from working. Returns whether any.
bool drop_faulty_members(Zone& zone, FailureDetector& detector, VolumeState& volume,
                         ServerList& survivors) {
  const std::size_t initial_count = survivors.size();
  std::erase_if(volume.avoided_servers,
                [&](const AvoidedServer& avoided) { return zone.get_time() >= avoided.end_time; });
  for (const AvoidedServer& avoided : volume.avoided_servers) {
    drop_unless_required(volume, survivors, avoided.server);
  }
  for (const NodeId id : ServerList(survivors)) {
    ServerState& server = zone.get_server(id);
    server.stall_time = zone.get_time();
    if (is_drained_and_slow(server) && has_two_other_copies(volume, survivors, id)) {
      count_probe("config.drained_member_dropped");
      drop_unless_required(volume, survivors, id);
    } else if (id != find_required_member(volume, survivors) &&
               detector.evict_if_slow(server, survivors)) {
      count_probe("config.slow_member_evicted");
      drop_unless_required(volume, survivors, id);
      avoid_server(zone, volume, id);
    }
  }
  for (;;) {
    const NodeId id =
        detector.find_half_connected_server(survivors, find_required_member(volume, survivors));
    if (!drop_unless_required(volume, survivors, id)) {
      return survivors.size() != initial_count;
    }
    count_probe("config.half_connected_member_evicted");
    detector.evict_server(zone.get_server(id), "it cannot reach its chain neighbors");
    avoid_server(zone, volume, id);
  }
}

// A member that only the leader cannot hear stays for as long as the chain makes progress.
bool is_stalled_by_unreachable_member(Zone& zone, const VolumeState& volume,
                                      const ChainSurvey& survey) {
  return std::ranges::any_of(survey.unreachable, [&](NodeId server) {
    return std::ranges::count(volume.stall.suspects, server) != 0 ||
           volume.stall.report_time - volume.stall.start_time >= zone.options.failure_timeout / 3;
  });
}

PlannedChain keep_members(const VolumeState& volume, const ServerList& servers) {
  PlannedChain chain;
  for (const NodeId server : servers) {
    chain.push_back({server, find_member(volume.record.volume(), server)->is_temporary()});
  }
  return chain;
}

void postpone_planning(Zone& zone, VolumeState& volume, std::string reason) {
  zone.blockers[volume.id] = {std::move(reason)};
  volume.retry_time = zone.get_time() + kPlanRetryDelay;
}

std::optional<PlannedChain> plan_replacement(Zone& zone, FailureDetector& detector,
                                             VolumeState& volume, const ServerList& survivors) {
  ServerList excluded;
  for (const proto::DeleteOrder& order : volume.record.volume().delete_orders()) {
    excluded.push_back(NodeId{order.server()});
  }
  for (const AvoidedServer& avoided : volume.avoided_servers) {
    excluded.push_back(avoided.server);
  }
  for (const NodeId survivor : survivors) {
    std::ranges::copy(detector.list_unlinked_servers(survivor), std::back_inserter(excluded));
  }
  Result<PlannedChain> chain = zone.scheduler.plan_urgent_chain(volume.id, survivors, excluded);
  if (!chain) {
    postpone_planning(zone, volume, std::move(chain.error().message));
    return std::nullopt;
  }
  return std::move(*chain);
}

// A partial member that cannot grant the head's whole window is avoided, but may have space for the
// waiting write. If no server can replace such members, the one with the most free space stays, so
// that the others no longer withhold credit. Returns nullopt unless that shortens the chain.
std::optional<PlannedChain> keep_emptiest_partial_member(Zone& zone, const VolumeState& volume,
                                                         ServerList survivors) {
  const proto::Volume& record = volume.record.volume();
  ServerList candidates;
  std::ranges::copy_if(survey_chain(zone, volume).survivors, std::back_inserter(candidates),
                       [&](NodeId server) { return !find_member(record, server)->is_full(); });
  if (candidates.empty() || list_full_members(volume, survivors).empty() ||
      std::cmp_less_equal(record.members_size(), kMinMemberCount)) {
    return std::nullopt;
  }
  count_probe("config.emptiest_partial_member_kept");
  survivors.push_back(std::ranges::max(candidates, {}, [&](NodeId server) {
    const proto::SpaceStatus& space = zone.get_server(server).heartbeat.space();
    return subtract_saturating(space.capacity_bytes() * (100 - kSpaceReservePercent) / 100,
                               space.used_bytes());
  }));
  return keep_members(volume, survivors);
}

// The leader's statuses may be outdated, for example after a Seal of a deposed leader.
void request_statuses(Zone& zone, VolumeState& volume, const ServerList& servers) {
  const TimePoint now = zone.get_time();
  if (now - std::max(volume.stall.start_time, volume.status_request_time) >=
      kStatusDelayFactor * zone.failure_timeout) {
    volume.status_request_time = now;
    for (const NodeId server : servers) {
      zone.request_status(server, volume.id);
    }
  }
}

// The servers of one fault return within a connection attempt of each other. Serving the first of
// them at once would take a temporary member, and leave the volume with one copy.
bool awaits_returning_members(Zone& zone, VolumeState& volume, const ChainSurvey& survey) {
  if (survey.survivors.size() != 1 || survey.unreachable.empty()) {
    return false;
  }
  const ServerState& survivor = zone.get_server(survey.survivors.front());
  const TimePoint end_time = survivor.liveness_time + zone.options.failure_timeout;
  if (survivor.recent_failure_count == 0 || zone.get_time() >= end_time) {
    return false;
  }
  count_probe("config.returning_members_awaited");
  zone.queue.push_at(volume, end_time);
  return true;
}

std::optional<PlannedChain> plan_stalled_chain(Zone& zone, FailureDetector& detector,
                                               VolumeState& volume, ChainSurvey survey) {
  if (awaits_returning_members(zone, volume, survey)) {
    return std::nullopt;
  }
  const bool has_faulty_member = drop_faulty_members(zone, detector, volume, survey.survivors);
  if (has_faulty_member || survey.is_broken ||
      is_stalled_by_unreachable_member(zone, volume, survey)) {
    drop_stopping_members(zone, volume, survey.survivors);
    const std::optional<PlannedChain> chain =
        plan_replacement(zone, detector, volume, survey.survivors);
    return chain ? chain : keep_emptiest_partial_member(zone, volume, survey.survivors);
  }
  request_statuses(zone, volume, survey.survivors);
  if (!survey.unreachable.empty()) {
    return std::nullopt;
  }
  if (list_full_members(volume, survey.survivors).empty()) {
    // The members are merging. Another holder may have returned with indexes that all of them lack.
    std::optional<PlannedChain> chain = plan_replacement(zone, detector, volume, survey.survivors);
    return chain && chain->size() > survey.survivors.size() ? chain : std::nullopt;
  }
  // A new epoch restarts the wait for a verdict on a link, so that must be able to end first.
  const auto is_verdict_overdue = [&](NodeId server) {
    return volume.stall.report_time - volume.stall.start_time >
           (kUnexplainedStallFactor * zone.failure_timeout) +
               detector.get_congestion_delay(zone.get_server(server));
  };
  if (volume.stall.is_reported_by_member &&
      std::ranges::all_of(survey.survivors, is_verdict_overdue)) {
    count_probe("config.unexplained_stall");
    return keep_members(volume, survey.survivors);
  }
  return std::nullopt;
}

std::optional<PlannedChain> plan_first_chain(Zone& zone, VolumeState& volume) {
  proto::Volume& record = *volume.record.mutable_volume();
  const auto is_usable = [&](const proto::Member& member) {
    return is_commandable(zone.get_server(NodeId{member.server()}));
  };
  if (record.members().empty() || !std::ranges::all_of(record.members(), is_usable) ||
      !volume.avoided_servers.empty()) {
    if (Status status = place_new_volume(zone, record); !status) {
      postpone_planning(zone, volume, std::move(status.error().message));
      return std::nullopt;
    }
    volume.avoided_servers.clear();
    zone.write_volume(volume);
  }
  PlannedChain chain;
  for (const proto::Member& member : record.members()) {
    chain.push_back({NodeId{member.server()}});
  }
  return chain;
}

// A volume without a client keeps its chain, so that a restart of its server copies nothing.
bool needs_handover(Zone& zone, const VolumeState& volume, ServerList& survivors) {
  return drop_stopping_members(zone, volume, survivors) &&
         !zone.gateways.get_attached_gateways(volume.id).empty();
}

}  // namespace

MemberState get_member_state(Zone& zone, const VolumeState& volume, const proto::Member& member) {
  const ServerState& server = zone.get_server(NodeId{member.server()});
  if (is_disk_lost(server, member.disk_id())) {
    return MemberState::kLost;
  }
  if (server.liveness != Liveness::kReachable) {
    return server.liveness == Liveness::kUnknown ? MemberState::kUnknown
                                                 : MemberState::kUnreachable;
  }
  const Epoch epoch = volume.record.volume().epoch();
  const ReplicaState* replica = find_replica(volume, server.id);
  // Every member prepared the epoch before its activation, but a delegated change does not wait
  // until the leader has their statuses.
  if ((replica == nullptr || replica->prepared_epoch < epoch) &&
      zone.get_time() - volume.activation_time < kStatusDelayFactor * zone.failure_timeout) {
    return MemberState::kPrepared;
  }
  // Only the process that was sealed for an epoch can have prepared it (I4).
  if (replica == nullptr || replica->prepared_epoch != epoch || replica->sealed_epoch != epoch) {
    return MemberState::kInactive;
  }
  return replica->active_epoch == epoch ? MemberState::kActive : MemberState::kPrepared;
}

std::optional<PlannedChain> plan_chain_change(Zone& zone, FailureDetector& detector,
                                              VolumeState& volume) {
  if (volume.record.volume().epoch() == 0) {
    return plan_first_chain(zone, volume);
  }
  ChainSurvey survey = survey_chain(zone, volume);
  if (survey.has_unknown_member) {
    return std::nullopt;
  }
  if (is_stalled(volume, zone.get_time())) {
    return plan_stalled_chain(zone, detector, volume, std::move(survey));
  }
  const bool is_complete = std::ssize(survey.survivors) == volume.record.volume().members_size();
  if (is_complete && !survey.is_broken) {
    zone.blockers.erase(volume.id);
  }
  if (is_complete && volume.is_sealed) {
    count_probe("config.sealed_chain_repaired");
    return keep_members(volume, survey.survivors);
  }
  if (needs_handover(zone, volume, survey.survivors)) {
    count_probe("config.chain_handed_over");
    return keep_members(volume, survey.survivors);
  }
  return std::nullopt;
}

Status place_new_volume(Zone& zone, proto::Volume& record) {
  const Result<PlannedChain> chain = zone.scheduler.place_volume();
  if (!chain) {
    return std::unexpected(chain.error());
  }
  record.clear_members();
  for (const PlannedMember& planned : *chain) {
    proto::Member& member = *record.add_members();
    member.set_server(std::to_underlying(planned.server));
    member.set_disk_id(zone.get_server(planned.server).record.disk_id());
  }
  return {};
}

bool has_pending_handover(Zone& zone, const ServerState& server) {
  return std::ranges::any_of(server.volumes, [&](VolumeId id) {
    const VolumeState& volume = zone.get_volume(id);
    if (volume.record.volume().is_deleted() ||
        find_member(volume.record.volume(), server.id) == nullptr) {
      return false;
    }
    ServerList survivors = survey_chain(zone, volume).survivors;
    return volume.change || needs_handover(zone, volume, survivors);
  });
}

}  // namespace catena::config
