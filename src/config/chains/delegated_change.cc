#include "config/chains/delegated_change.h"

#include <algorithm>

#include "base/probe.h"
#include "config/chains/chain_change.h"
#include "config/chains/chain_planner.h"
#include "config/chains/rollback_policy.h"

namespace catena::config {
namespace {

// In failure timeouts. The head rejects a silent joining server well before.
constexpr int kTakeoverFactor = 5;

NodeId get_head(const VolumeState& volume) {
  return NodeId{volume.record.volume().members(0).server()};
}

// A gateway that cannot ask the config service learns the new chain from a member that stays.
bool can_delegate(ChainTable& chains, const VolumeState& volume, const PlannedChain& members) {
  const proto::Volume& record = volume.record.volume();
  const auto is_active = [&](const proto::Member& member) {
    return get_member_state(chains, volume, member) == MemberState::kActive;
  };
  const auto is_old_member = [&](const PlannedMember& member) {
    return find_member(record, member.server) != nullptr;
  };
  return !volume.is_sealed && !volume.record.has_freshness_limit() &&
         std::ranges::all_of(record.members(), is_active) &&
         std::ranges::any_of(members, is_old_member);
}

void send_delegation(ChainTable& chains, const VolumeState& volume, bool is_cancelled) {
  proto::DelegatedChange command = make_delegation(chains, volume);
  command.set_is_cancelled(is_cancelled);
  chains.get_actions().queue_command(get_head(volume),
                                     proto::ServerCommands::kDelegatedChangesFieldNumber, command);
}

bool has_lost_participant(ChainTable& chains, const ChainChange& change) {
  return std::ranges::any_of(
      change.coordinator.get_participants(), [&](const Participant& participant) {
        const ServerState& server = chains.get_server(participant.server);
        return !is_commandable(server) || server.heartbeat.incarnation() != participant.incarnation;
      });
}

// Returns whether I/O waits for a link between old members, over which the head cannot finish.
bool has_failed_link(const ChainTable& chains, const VolumeState& volume) {
  const ServerList members = list_stall_suspects(chains, volume);
  return chains.health.find_half_connected_server(members, find_required_member(volume, members)) !=
         NodeId::kNone;
}

bool is_well_formed(const proto::ChainDecision& decision) {
  return decision.epoch() > decision.previous_epoch() &&
         std::cmp_greater_equal(decision.members_size(), kMinMemberCount);
}

// Returns the members of `decision` whose last status predates it.
ServerList list_outdated_members(const VolumeState& volume, const proto::ChainDecision& decision) {
  ServerList servers;
  for (const proto::Member& member : decision.members()) {
    const ReplicaState* replica = find_replica(volume, NodeId{member.server()});
    if (replica == nullptr || replica->prepared_epoch < decision.epoch()) {
      servers.push_back(NodeId{member.server()});
    }
  }
  return servers;
}

// The deletion of a replica that has left the chain does not stop it, so it releases no name.
void narrow_last_members(ChainTable& chains, const VolumeState& volume,
                         const proto::ChainDecision& decision) {
  chains.change_volume(volume, [&](proto::VolumeRecord& record) {
    const auto leaving = std::ranges::remove_if(*record.mutable_last_members(), [&](auto server) {
      return std::ranges::count(decision.members(), server, &proto::Member::server) == 0;
    });
    record.mutable_last_members()->erase(leaving.begin(), leaving.end());
    return leaving.empty() ? VolumeWrite::kNone : VolumeWrite::kPrompt;
  });
}

}  // namespace

void start_background_change(ChainTable& chains, VolumeState& volume, const PlannedChain& members) {
  const bool is_delegated = can_delegate(chains, volume, members);
  start_change(chains, volume, members);
  if (!is_delegated) {
    count_probe("config.background_change_not_delegated");
    return;
  }
  ChainChange& change = *volume.change;
  change.is_delegated = true;
  volume.is_sealed = false;
  volume.delegation = std::make_unique<Delegation>(volume.record.volume().epoch());
  for (const PlannedMember& member : members) {
    volume.delegation->members.push_back(member.server);
  }
  allocate_epoch(chains, volume);  // In which the old members continue if a joining server fails.
  for (Participant& participant : change.coordinator.get_participants()) {
    participant.incarnation = chains.get_server(participant.server).heartbeat.incarnation();
  }
}

void advance_delegated_change(ChainTable& chains, VolumeState& volume) {
  const ChainChange& change = *volume.change;
  const Duration timeout =
      (kTakeoverFactor * chains.get_failure_timeout()) + chains.health.get_noise_delay();
  if (has_lost_participant(chains, change) || has_failed_link(chains, volume) ||
      is_change_stalled_by_slow_server(chains, volume)) {
    // Sealing is left to a stall report, because the members may still reach each other.
    count_probe("config.delegated_change_lost_participant");
    send_delegation(chains, volume, true);
    abandon_change(chains, volume, 0ns);
  } else if (chains.get_time() - change.phase_start_time > timeout) {
    count_probe("config.delegated_change_taken_over");
    const PlannedChain members = change.members;
    abandon_change(chains, volume, 0ns);
    if (can_start_change(chains, volume)) {
      start_change(chains, volume, members);
    }
  } else if (check_resend_timer(chains, volume)) {
    send_delegation(chains, volume, false);
  }
}

void handle_decision(ChainTable& chains, VolumeState& volume,
                     const proto::ChainDecision& decision) {
  if (decision.previous_epoch() != volume.record.volume().epoch()) {
    return;
  }
  if (volume.record.volume().is_deleted()) {
    if (!decision.is_exclusion() && is_well_formed(decision)) {
      narrow_last_members(chains, volume, decision);
    }
    return;
  }
  if (decision.is_exclusion()) {
    if (!volume.decision && is_well_formed(decision) &&
        decision.epoch() == chains.exclusion.epoch && is_successor_adoptable(chains, volume)) {
      volume.decision = std::make_unique<proto::ChainDecision>(decision);
      chains.exclusion.decided_volumes.emplace_back(chains.get_time(), volume.id);
    }
    return;
  }
  if (!volume.decision && is_well_formed(decision)) {
    volume.decision = std::make_unique<proto::ChainDecision>(decision);
  }
  chains.queue.push(volume);
}

void adopt_decision(ChainTable& chains, VolumeState& volume) {
  const ServerList outdated = list_outdated_members(volume, *volume.decision);
  // With an outdated status the scheduler counts a member as partial.
  if (!outdated.empty() && volume.change && volume.change->is_delegated &&
      chains.get_time() < volume.resend_time) {
    return;
  }
  for (const NodeId server : outdated) {
    chains.request_status(server, volume.id);
  }
  if (volume.decision->is_exclusion()) {
    count_probe("config.exclusion_decision_adopted");
  } else {
    count_probe(volume.change ? "config.decision_adopted" : "config.decision_adopted_late");
  }
  const std::unique_ptr<proto::ChainDecision> decision = std::move(volume.decision);
  chains.change_volume(volume, VolumeWrite::kDeferred, [&](proto::VolumeRecord& record) {
    erase_elements(
        *record.mutable_volume()->mutable_delete_orders(), [&](const proto::DeleteOrder& order) {
          return std::ranges::count(decision->members(), order.server(), &proto::Member::server) !=
                 0;
        });
  });
  // A decision that this leader did not ask for may predate the rebuild.
  const bool is_first_after_rebuild = volume.record.is_rebuilt() && volume.change &&
                                      volume.change->is_delegated &&
                                      decision->epoch() >= volume.change->coordinator.get_epoch();
  finish_change(chains, volume, *decision);
  volume.delegation.reset();
  if (is_first_after_rebuild) {
    // No replica has committed more of the previous epoch than its members had at their seals.
    proto::Rollback rollback;
    rollback.set_epoch(decision->epoch());
    rollback.set_previous_epoch(decision->previous_epoch());
    rollback.set_last_index(decision->base_index());
    record_rollback(chains, volume, rollback, std::nullopt);
    chains.write_volume(volume, VolumeWrite::kForMembers);
    return;
  }
  // The members have this epoch's record from the head, and already serve it.
  chains.write_volume(volume, VolumeWrite::kBackground);
}

void handle_join_failure(ChainTable& chains, VolumeState& volume,
                         const proto::JoinFailure& failure) {
  const NodeId server{failure.server()};
  if (volume.change && volume.change->is_delegated &&
      failure.previous_epoch() == volume.record.volume().epoch() &&
      std::ranges::count(volume.change->members, server, &PlannedMember::server) != 0) {
    handle_member_failure(chains, volume, chains.get_server(server),
                          failure.is_unreachable() ? get_head(volume) : NodeId::kNone,
                          failure.is_out_of_space());
  }
}

}  // namespace catena::config
