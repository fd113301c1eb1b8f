#include "config/chains/chain_planner.h"

#include <algorithm>

#include "base/arithmetic.h"
#include "base/probe.h"
#include "health/report_timing.h"
#include "wire/grant.h"

namespace catena::config {
namespace {

// In failure timeouts.
constexpr int kStatusDelayFactor = 2;
constexpr int kUnexplainedStallFactor = 10;
constexpr int kHangFactor = 3;

// On each of two links, a write may need a round trip for a new round, for credit and for itself.
constexpr int kRoundTripsPerWrite = 6;

// The members of the last active epoch, as a change would find them.
struct ChainSurvey {
  ServerList survivors;  // Commandable, with their disks, in chain order.
  ServerList unreachable;
  bool has_unknown_member = false;
  bool is_broken = false;  // It serves no I/O until it changes.
};

ChainSurvey survey_chain(const ChainTable& chains, const VolumeState& volume) {
  ChainSurvey survey{.is_broken = volume.is_sealed};
  for (const proto::Member& member : volume.record.volume().members()) {
    const MemberState state = get_member_state(chains, volume, member);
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

// The leader may hear a server up to kMaxConnectionBackoff before its chain neighbors do. Until
// then it counts as unreachable in a stalled chain that has a full member outside of the fault.
void mark_reconnecting_members(const ChainTable& chains, const VolumeState& volume,
                               ChainSurvey& survey) {
  ServerList connected;
  ServerList reconnecting;
  for (const NodeId id : survey.survivors) {
    const ServerState& server = chains.get_server(id);
    const bool is_reconnecting = is_held_down(server) && server.failure_time != kDistantPast &&
                                 chains.get_time() < server.liveness_time + kMaxConnectionBackoff;
    (is_reconnecting ? reconnecting : connected).push_back(id);
  }
  if (!survey.is_broken && !reconnecting.empty() && !list_full_members(volume, connected).empty()) {
    count_probe("config.reconnecting_member_stalls");
    survey.survivors = connected;
    std::ranges::copy(reconnecting, std::back_inserter(survey.unreachable));
  }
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
bool drop_stopping_members(const ChainTable& chains, const VolumeState& volume,
                           ServerList& survivors) {
  ServerList remaining;
  std::ranges::copy_if(survivors, std::back_inserter(remaining), [&](NodeId server) {
    return !chains.get_server(server).heartbeat.is_stopping();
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

bool is_avoidance_current(const ChainTable& chains, const AvoidedServer& avoided) {
  return chains.get_time() < avoided.end_time;
}

// A member whose probe stays unfinished while the other members work has failed.
bool is_hung(const ChainTable& chains, const ServerList& survivors, NodeId server) {
  const Duration lag = chains.get_server(server).lag;
  return lag >= kHangFactor * chains.get_failure_timeout() &&
         std::ranges::all_of(survivors, [&](NodeId other) {
           return other == server || chains.get_server(other).lag < chains.get_failure_timeout();
         });
}

bool is_too_slow(const ChainTable& chains, const VolumeState& volume, const ServerList& survivors,
                 NodeId server) {
  return is_suspected(chains.get_server(server)) &&
         (has_two_other_copies(volume, survivors, server) || is_hung(chains, survivors, server));
}

// Drops the members that are reachable but keep the chain from working. Returns whether any.
bool drop_faulty_members(const ChainTable& chains, const VolumeState& volume,
                         ServerList& survivors) {
  const std::size_t initial_count = survivors.size();
  for (const AvoidedServer& avoided : volume.avoided_servers) {
    if (is_avoidance_current(chains, avoided)) {
      drop_unless_required(volume, survivors, avoided.server);
    }
  }
  for (const NodeId id : ServerList(survivors)) {
    if (is_too_slow(chains, volume, survivors, id)) {
      count_probe("config.slow_member_dropped");
      drop_unless_required(volume, survivors, id);
    }
  }
  return survivors.size() != initial_count;
}

// A partial member that has refused a change for lack of space would refuse each repetition too.
void drop_avoided_partial_members(const ChainTable& chains, const VolumeState& volume,
                                  ServerList& survivors) {
  for (const AvoidedServer& avoided : volume.avoided_servers) {
    const proto::Member* member = find_member(volume.record.volume(), avoided.server);
    if (member != nullptr && !member->is_full() && is_avoidance_current(chains, avoided) &&
        survivors.size() > kMinMemberCount && !list_full_members(volume, survivors).empty()) {
      drop_unless_required(volume, survivors, avoided.server);
    }
  }
}

// Keeps a member that has made a change fail from being the source of the next one, which is the
// first of the members with the longest log.
void demote_avoided_members(const ChainTable& chains, const VolumeState& volume,
                            ServerList& survivors) {
  for (const AvoidedServer& avoided : volume.avoided_servers) {
    auto* survivor = std::ranges::find(survivors, avoided.server);
    if (survivor != survivors.end() && is_avoidance_current(chains, avoided)) {
      std::rotate(survivor, survivor + 1, survivors.end());
    }
  }
}

// A member that only the leader cannot hear stays for as long as the chain makes progress.
bool is_stalled_by_unreachable_member(const ChainTable& chains, const VolumeState& volume,
                                      const ChainSurvey& survey) {
  return std::ranges::any_of(survey.unreachable, [&](NodeId server) {
    return std::ranges::count(volume.stall.suspects, server) != 0 ||
           (is_suspected(chains.get_server(server)) &&
            has_two_other_copies(volume, survey.survivors, server)) ||
           volume.stall.report_time - volume.stall.start_time >= chains.options.failure_timeout / 3;
  });
}

PlannedChain keep_members(const VolumeState& volume, const ServerList& servers) {
  PlannedChain chain;
  for (const NodeId server : servers) {
    chain.push_back({server, find_member(volume.record.volume(), server)->is_temporary()});
  }
  return chain;
}

ChainPlan make_plan(Result<PlannedChain> chain) {
  if (!chain) {
    return {.blocker = std::move(chain.error().message)};
  }
  return {.members = std::move(*chain)};
}

ChainPlan plan_replacement(const ChainTable& chains, const VolumeState& volume,
                           const ServerList& survivors) {
  ServerList excluded;
  for (const proto::DeleteOrder& order : volume.record.volume().delete_orders()) {
    excluded.push_back(NodeId{order.server()});
  }
  for (const AvoidedServer& avoided : volume.avoided_servers) {
    if (is_avoidance_current(chains, avoided)) {
      excluded.push_back(avoided.server);
    }
  }
  for (const NodeId survivor : survivors) {
    std::ranges::copy(chains.health.list_unlinked_servers(survivor), std::back_inserter(excluded));
  }
  return make_plan(
      chains.scheduler.plan_urgent_chain(volume.id, survivors, excluded, volume.stall.demand));
}

// If no server can replace the partial members that are out of space, the one with the most free
// space stays, so that the others no longer withhold credit. Returns nullopt unless that shortens
// the chain.
std::optional<PlannedChain> keep_emptiest_partial_member(const ChainTable& chains,
                                                         const VolumeState& volume,
                                                         ServerList survivors) {
  const proto::Volume& record = volume.record.volume();
  ServerList candidates;
  std::ranges::copy_if(survey_chain(chains, volume).survivors, std::back_inserter(candidates),
                       [&](NodeId server) { return !find_member(record, server)->is_full(); });
  if (candidates.empty() || list_full_members(volume, survivors).empty() ||
      std::cmp_less_equal(record.members_size(), kMinMemberCount)) {
    return std::nullopt;
  }
  count_probe("config.emptiest_partial_member_kept");
  survivors.push_back(std::ranges::max(candidates, {}, [&](NodeId server) {
    const proto::SpaceStatus& space = chains.get_server(server).heartbeat.space();
    return subtract_saturating(space.capacity_bytes() * (100 - kSpaceReservePercent) / 100,
                               space.used_bytes());
  }));
  return keep_members(volume, survivors);
}

// The servers of one fault return within a connection attempt of each other. Serving the first of
// them at once would take a temporary member, and leave the volume with one copy. Returns the end
// of the wait for the others.
TimePoint get_return_deadline(const ChainTable& chains, const ChainSurvey& survey) {
  if (survey.survivors.size() != 1 || survey.unreachable.empty()) {
    return kDistantPast;
  }
  const ServerState& survivor = chains.get_server(survey.survivors.front());
  return survivor.failure_time == kDistantPast
             ? kDistantPast
             : survivor.liveness_time + chains.options.failure_timeout;
}

// Plans for a stall of a chain from which no member has to leave.
ChainPlan plan_intact_chain(const ChainTable& chains, const VolumeState& volume,
                            const ChainSurvey& survey) {
  if (!survey.unreachable.empty()) {
    return {};
  }
  if (list_full_members(volume, survey.survivors).empty()) {
    // The members are merging. Another holder may have returned with indexes that all of them lack.
    ChainPlan plan = plan_replacement(chains, volume, survey.survivors);
    if (plan.members && plan.members->size() <= survey.survivors.size()) {
      plan.members.reset();
    }
    return plan;
  }
  // A new epoch restarts the wait for a verdict on a link, so that must be able to end first.
  // It also voids the records that wait for a saturated link, and sends them again.
  if (volume.stall.is_reported_by_member &&
      volume.stall.report_time - volume.stall.start_time >
          (kUnexplainedStallFactor * chains.get_failure_timeout()) +
              chains.health.get_noise_delay() + (kRoundTripsPerWrite * volume.stall.link_delay)) {
    count_probe("config.unexplained_stall");
    return {.members = keep_members(volume, survey.survivors)};
  }
  return {};
}

// A volume without a client keeps its chain, so that a restart of its server copies nothing.
bool needs_handover(const ChainTable& chains, const VolumeState& volume, ServerList& survivors) {
  return drop_stopping_members(chains, volume, survivors) &&
         !chains.gateways.get_attached_gateways(volume.id).empty();
}

ChainPlan plan_stalled_chain(const ChainTable& chains, const VolumeState& volume,
                             ChainSurvey survey) {
  mark_reconnecting_members(chains, volume, survey);
  if (const TimePoint deadline = get_return_deadline(chains, survey);
      chains.get_time() < deadline) {
    count_probe("config.returning_members_awaited");
    return {.wakeup_time = deadline};
  }
  const bool has_faulty_member = drop_faulty_members(chains, volume, survey.survivors);
  if (has_faulty_member || survey.is_broken ||
      is_stalled_by_unreachable_member(chains, volume, survey)) {
    drop_stopping_members(chains, volume, survey.survivors);
    ChainPlan plan = plan_replacement(chains, volume, survey.survivors);
    if (!plan.members) {
      plan.members = keep_emptiest_partial_member(chains, volume, survey.survivors);
    }
    return plan;
  }
  ChainPlan plan = plan_intact_chain(chains, volume, survey);
  // The leader's statuses may be outdated, for example after a Seal of a deposed leader.
  if (chains.get_time() - std::max(volume.stall.start_time, volume.status_request_time) >=
      kStatusDelayFactor * chains.get_failure_timeout()) {
    plan.status_requests = survey.survivors;
  }
  // A stall report outlasts the stall.
  if (!plan.members && survey.unreachable.empty() &&
      (needs_handover(chains, volume, survey.survivors) ||
       volume.record.pending_size_bytes() != 0)) {
    plan.members = keep_members(volume, survey.survivors);
  }
  return plan;
}

ChainPlan plan_first_chain(const ChainTable& chains, const VolumeState& volume) {
  PlannedChain chain;
  for (const proto::Member& member : volume.record.volume().members()) {
    chain.push_back({NodeId{member.server()}});
  }
  const auto is_usable = [&](const PlannedMember& member) {
    return is_commandable(chains.get_server(member.server));
  };
  if (!chain.empty() && std::ranges::all_of(chain, is_usable) && volume.avoided_servers.empty()) {
    return {.members = std::move(chain)};
  }
  ChainPlan plan = make_plan(chains.scheduler.place_volume());
  plan.is_new_placement = plan.members.has_value();
  return plan;
}

}  // namespace

MemberState get_member_state(const ChainTable& chains, const VolumeState& volume,
                             const proto::Member& member) {
  const ServerState& server = chains.get_server(NodeId{member.server()});
  if (is_disk_lost(server, member.disk_id())) {
    return MemberState::kLost;
  }
  if (!is_reachable(server)) {
    return is_unknown(server) ? MemberState::kUnknown : MemberState::kUnreachable;
  }
  const Epoch epoch = volume.record.volume().epoch();
  const ReplicaState* replica = find_replica(volume, server.id);
  // Every member prepared the epoch before its activation, but a delegated change does not wait
  // until the leader has their statuses.
  if ((replica == nullptr || replica->prepared_epoch < epoch) &&
      chains.get_time() - volume.activation_time <
          kStatusDelayFactor * chains.get_failure_timeout()) {
    return MemberState::kPrepared;
  }
  // Only the process that was sealed for an epoch can have prepared it (I4).
  if (replica == nullptr || replica->prepared_epoch != epoch || replica->sealed_epoch != epoch) {
    return MemberState::kInactive;
  }
  return replica->active_epoch == epoch ? MemberState::kActive : MemberState::kPrepared;
}

NodeId find_required_member(const VolumeState& volume, const ServerList& servers) {
  const ServerList full = list_full_members(volume, servers);
  if (full.size() == 1) {
    return full.front();
  }
  return servers.size() == 1 ? servers.front() : NodeId::kNone;
}

ServerList list_stall_suspects(const ChainTable& chains, const VolumeState& volume) {
  if (volume.record.volume().epoch() == 0 || !is_stalled(volume, chains.get_time())) {
    return {};
  }
  ChainSurvey survey = survey_chain(chains, volume);
  if (survey.has_unknown_member || chains.get_time() < get_return_deadline(chains, survey)) {
    return {};
  }
  drop_faulty_members(chains, volume, survey.survivors);
  return survey.survivors;
}

bool is_change_stalled_by_slow_server(const ChainTable& chains, const VolumeState& volume) {
  const ChainChange& change = *volume.change;
  if (change.is_salvage || !is_stalled(volume, chains.get_time())) {
    return false;
  }
  ServerList members = survey_chain(chains, volume).survivors;
  if (change.is_delegated) {
    // The old chain can continue without a joining server.
    const auto is_slow_joiner = [&](const PlannedMember& member) {
      return find_member(volume.record.volume(), member.server) == nullptr &&
             is_suspected(chains.get_server(member.server));
    };
    if (std::ranges::any_of(change.members, is_slow_joiner)) {
      return true;
    }
  } else {
    const auto leaving = std::ranges::remove_if(members, [&](NodeId server) {
      return std::ranges::count(change.members, server, &PlannedMember::server) == 0;
    });
    members.erase(leaving.begin(), leaving.end());
  }
  return std::ranges::any_of(members, [&](NodeId server) {
    return is_too_slow(chains, volume, members, server) &&
           server != find_required_member(volume, members);
  });
}

bool is_needed_by_stalled_chain(const ChainTable& chains, NodeId server) {
  const TimePoint now = chains.get_time();
  const auto is_heard_copy = [&](const proto::Member& member) {
    const ServerState& state = chains.get_server(NodeId{member.server()});
    return member.is_full() && is_commandable(state) && !chains.health.is_silent(state, now);
  };
  return std::ranges::any_of(chains.get_inventory(server).volumes, [&](VolumeId id) {
    const VolumeState& volume = chains.get_volume(id);
    return is_stalled(volume, now) &&
           (chains.blockers.contains(id) ||
            std::ranges::none_of(volume.record.volume().members(), is_heard_copy));
  });
}

ChainPlan plan_chain_change(const ChainTable& chains, const VolumeState& volume) {
  if (volume.record.volume().epoch() == 0) {
    return plan_first_chain(chains, volume);
  }
  ChainSurvey survey = survey_chain(chains, volume);
  if (survey.has_unknown_member) {
    return {};
  }
  if (is_stalled(volume, chains.get_time())) {
    return plan_stalled_chain(chains, volume, std::move(survey));
  }
  const bool is_complete = std::ssize(survey.survivors) == volume.record.volume().members_size();
  if (is_complete && volume.is_sealed) {
    count_probe("config.sealed_chain_repaired");
    drop_avoided_partial_members(chains, volume, survey.survivors);
    demote_avoided_members(chains, volume, survey.survivors);
    return {.members = keep_members(volume, survey.survivors)};
  }
  ChainPlan plan{.is_unblocked = is_complete && !survey.is_broken};
  if (needs_handover(chains, volume, survey.survivors)) {
    count_probe("config.chain_handed_over");
    plan.members = keep_members(volume, survey.survivors);
  } else if (plan.is_unblocked && volume.record.pending_size_bytes() != 0) {
    count_probe("config.chain_changed_for_resize");
    plan.members = keep_members(volume, survey.survivors);
  }
  return plan;
}

bool has_pending_handover(const ChainTable& chains, const ServerState& server) {
  return std::ranges::any_of(chains.get_inventory(server.id).volumes, [&](VolumeId id) {
    const VolumeState& volume = chains.get_volume(id);
    if (volume.record.volume().is_deleted() ||
        find_member(volume.record.volume(), server.id) == nullptr) {
      return false;
    }
    ServerList survivors = survey_chain(chains, volume).survivors;
    return volume.change || needs_handover(chains, volume, survivors);
  });
}

bool has_unfinished_changes(const ChainTable& chains) {
  return chains.count_volumes(VolumePhase::kChanging) != 0 ||
         chains.count_volumes(VolumePhase::kCommitting) != 0 ||
         chains.count_volumes(VolumePhase::kActivating) != 0 ||
         std::ranges::any_of(chains.health.get_servers(), [&](const auto& entry) {
           const ServerState& server = entry.second;
           return is_commandable(server) && server.heartbeat.is_stopping() &&
                  has_pending_handover(chains, server);
         });
}

}  // namespace catena::config
