#include "config/chains/chain_change.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>

#include "base/probe.h"
#include "config/chains/chain_planner.h"
#include "config/chains/commit_query.h"
#include "config/chains/lost_snapshots.h"
#include "config/chains/rebuild_blocker.h"
#include "config/chains/rollback_policy.h"
#include "config/chains/salvage.h"
#include "config/chains/stall_reports.h"
#include "config/chains/witness_wait.h"
#include "config/liveness/penalty.h"
#include "wire/message_type.h"
#include "wire/stamp.h"
#include "wire/volume_record.h"

namespace catena::config {
namespace {

// In failure timeouts, per phase.
constexpr int kUnresponsiveFactor = 3;
constexpr int kAbandonFactor = 20;

constexpr Duration kWitnessRetryDelay = 2s;
constexpr Duration kJoinFailureWindow = 180s;
// Spans three attempts that have backed off.
constexpr Duration kPersistentJoinFailureDuration = 15s;

// Returns `server` if a report of its current process for `epoch` is expected.
Participant* find_reporter(VolumeState& volume, const ServerState& server, Epoch epoch) {
  if (!volume.change || volume.change->coordinator.get_epoch() != epoch) {
    return nullptr;
  }
  Participant* participant = volume.change->coordinator.find_participant(server.id);
  return participant != nullptr && participant->incarnation == server.heartbeat.incarnation()
             ? participant
             : nullptr;
}

proto::Member make_member(const ServerState& server, bool is_temporary) {
  proto::Member member;
  member.set_server(server.record.id());
  member.set_address(server.record.address());
  member.set_disk_id(server.record.disk_id());
  member.set_is_temporary(is_temporary);
  return member;
}

void abandon_change_with_backoff(ChainTable& chains, VolumeState& volume) {
  abandon_change(chains, volume, volume.retry_backoff.take_delay(chains.get_loop().get_random()));
}

// Returns false if a server that the change depends on has failed or restarted. Members that leave
// the chain may come and go.
bool bind_participants(ChainTable& chains, VolumeState& volume) {
  ChangeCoordinator& coordinator = volume.change->coordinator;
  for (Participant& participant : coordinator.get_participants()) {
    const ServerState& server = chains.get_server(participant.server);
    const std::uint64_t incarnation = is_commandable(server) ? server.heartbeat.incarnation() : 0;
    const bool is_source = coordinator.get_log() && coordinator.get_log()->source == server.id;
    if (incarnation != participant.incarnation &&
        (coordinator.is_member(participant) || is_source)) {
      return false;
    }
    if (participant.report) {
      continue;
    }
    if (participant.was_member) {
      participant.is_disk_lost =
          is_disk_gone(server, find_member(volume.record.volume(), server.id)->disk_id());
      participant.is_removed = server.record.mode() == proto::ServerRecord::REMOVED;
      participant.is_skipped = is_skipped(server);
    }
    if (std::exchange(participant.incarnation, incarnation) != incarnation && incarnation != 0) {
      volume.resend_time = kDistantPast;
    }
  }
  return true;
}

bool awaits_member(const ChangeCoordinator& coordinator) {
  return coordinator.is_any_awaited(coordinator.get_members());
}

void handle_progress(ChainTable& chains, VolumeState& volume) {
  if (!awaits_member(volume.change->coordinator)) {
    chains.queue.push(volume);
  }
}

// The members must not start an epoch that admits clients once the deletion may be committed.
bool is_hiding_uncommitted(const ChainTable& chains, const VolumeState& volume) {
  if (!volume.record.volume().spec().is_hidden()) {
    return false;
  }
  const proto::VolumeRecord* committed = chains.catalog.committed.find_volume(volume.id);
  return committed == nullptr || !committed->volume().spec().is_hidden();
}

// Returns whether the old chain may still work, and its members would reach the leader's decision.
// A full head makes the order independent of which other members become full during the change.
bool can_members_finish(const ChainTable& chains, const VolumeState& volume) {
  const proto::Volume& record = volume.record.volume();
  const proto::Member* head = find_member(record, volume.change->members.front().server);
  const auto may_be_active = [&](const proto::Member& member) {
    const MemberState state = get_member_state(chains, volume, member);
    const ReplicaState* replica = find_replica(volume, NodeId{member.server()});
    return state == MemberState::kInactive
               ? replica != nullptr && replica->closed_epoch == record.epoch()
               : state != MemberState::kLost;
  };
  return record.epoch() != 0 && !volume.record.is_rebuilt() && !volume.change->is_salvage &&
         !is_hiding_uncommitted(chains, volume) && !volume.change->freshness_limit &&
         std::ranges::all_of(record.members(), may_be_active) && head != nullptr && head->is_full();
}

void send_phase_commands(ChainTable& chains, VolumeState& volume) {
  if (!check_resend_timer(chains, volume)) {
    return;
  }
  const ChangeCoordinator& coordinator = volume.change->coordinator;
  std::optional<proto::Prepare> prepare =
      coordinator.get_log() ? std::optional(coordinator.make_prepare()) : std::nullopt;
  const bool has_standby = !prepare && can_members_finish(chains, volume);
  for (const Participant& participant : coordinator.get_participants()) {
    if (!coordinator.is_awaited(participant)) {
      continue;
    }
    const ServerState& server = chains.get_server(participant.server);
    if (prepare) {
      chains.get_actions().queue_command(server.id, proto::ServerCommands::kPreparesFieldNumber,
                                         *prepare);
    } else {
      proto::Seal seal = coordinator.make_seal(participant);
      if (has_standby && participant.was_member && coordinator.is_member(participant)) {
        *seal.mutable_standby_change() = make_delegation(chains, volume);
        if (volume.record.volume().spec().is_hidden()) {  // A closed member does not know that.
          chains.get_actions().queue_command(
              server.id, proto::ServerCommands::kActivationsFieldNumber,
              chains.catalog.committed.find_volume(volume.id)->volume());
        }
      }
      chains.get_actions().queue_command(server.id, proto::ServerCommands::kSealsFieldNumber, seal);
    }
  }
}

// The replies arrive while the members prepare. Without one, the change waits for the expiry.
void revoke_leases(ChainTable& chains, const VolumeState& volume) {
  for (const auto& [gateway, revocation] : volume.change->coordinator.list_lease_revocations()) {
    chains.get_actions().send_to_gateway(gateway, MessageType::kLeaseRevocation,
                                         get_object_bytes(revocation));
  }
}

// Gives up the open successor. No member may prepare before that is committed, since a later leader
// could adopt the successor, whose log may differ.
void write_freshness_limit(ChainTable& chains, VolumeState& volume) {
  if (const auto limit = volume.change->freshness_limit) {
    count_probe("config.successor_given_up");
    chains.change_volume(volume, VolumeWrite::kPrompt,
                         [&](proto::VolumeRecord& record) { record.set_freshness_limit(*limit); });
  }
}

bool is_freshness_limit_uncommitted(const ChainTable& chains, const VolumeState& volume) {
  return volume.record.has_freshness_limit() &&
         !chains.catalog.committed.find_volume(volume.id)->has_freshness_limit();
}

// Returns false if it abandoned the change.
bool advance_seal_phase(ChainTable& chains, VolumeState& volume) {
  ChainChange& change = *volume.change;
  ChangeCoordinator& coordinator = change.coordinator;
  if (awaits_member(coordinator)) {
    return true;
  }
  if (change.is_salvage) {
    reconcile_salvage(chains, volume);
  } else if (query_gateway_commits(chains, volume,
                                   kUnresponsiveFactor * chains.get_failure_timeout())) {
    return true;
  } else if ((volume.confirmation == Confirmation::kAcceptLoss ||
              !may_have_moved(chains, volume)) &&
             coordinator.reconcile(get_known_commit_index(volume))) {
    change.data_loss = find_possible_data_loss(chains, volume);
  }
  if (coordinator.get_log()) {
    change.phase_start_time = chains.get_time();
    reset_resend_timer(volume);
    revoke_leases(chains, volume);
    write_freshness_limit(chains, volume);
  } else if (!coordinator.is_any_awaited(coordinator.get_participants())) {
    count_probe("config.witness_check_failed");
    chains.blockers[volume.id] = describe_missing_witness(chains, volume);
    abandon_change(chains, volume, kWitnessRetryDelay);
    return false;
  } else if (chains.get_time() - change.phase_start_time >
             kUnresponsiveFactor * chains.get_failure_timeout()) {
    // A leaving member sends heartbeats, but no report.
    chains.blockers[volume.id] = describe_missing_witness(chains, volume);
  }
  return true;
}

// Returns whether the change waits for a server that sends heartbeats but makes no progress while
// another one does, and then avoids that server.
bool avoid_unresponsive_servers(ChainTable& chains, VolumeState& volume) {
  const ChainChange& change = *volume.change;
  const TimePoint now = chains.get_time();
  const Duration timeout =
      (kUnresponsiveFactor * chains.get_failure_timeout()) + chains.health.get_noise_delay();
  if (now - change.phase_start_time < timeout) {
    return false;
  }
  ServerList unresponsive;
  for (const Participant& member : change.coordinator.get_members()) {
    const ServerState& server = chains.get_server(member.server);
    if (change.coordinator.is_awaited(member) &&
        now - chains.get_inventory(server.id).report_time > timeout) {
      unresponsive.push_back(server.id);
    }
  }
  if (unresponsive.empty() || unresponsive.size() == change.members.size()) {
    return false;
  }
  for (const NodeId server : unresponsive) {
    avoid_server(chains, volume, server);
    chains.get_actions().evict_server(server, "it does not answer commands");
  }
  return true;
}

// Without a verdict, each attempt to add `joining` would stall a working chain again. A drain
// suggests that `source` is the faulty one.
void evict_link_end(ChainTable& chains, VolumeState& volume, const ServerState& joining,
                    const ServerState& source) {
  const auto get_rank = [&](const ServerState& server) {
    return std::pair(chains.health.count_reported_links(server),
                     server.record.mode() == proto::ServerRecord::DRAINING);
  };
  const ServerState& faulty = get_rank(source) > get_rank(joining) ? source : joining;
  const TimePoint now = chains.get_time();
  ServerInventory& inventory = chains.get_inventory(faulty.id);
  if (now - std::exchange(inventory.last_join_failure_time, now) > kJoinFailureWindow) {
    inventory.first_join_failure_time = now;
    inventory.persistent_join_failure_time = now;
  }
  inventory.persistent_join_failure_time = std::min(inventory.persistent_join_failure_time, now);
  // Retries that have backed off are too far apart to confirm the failure of a link.
  const bool is_persistent =
      now - inventory.persistent_join_failure_time > kPersistentJoinFailureDuration;
  const bool is_repeated = now - inventory.first_join_failure_time >
                               kUnresponsiveFactor * chains.get_failure_timeout() &&
                           (faulty.penalty > kEvictionPenalty || is_persistent) &&
                           is_commandable(joining) && is_commandable(source);
  if (is_repeated ||
      std::ranges::count(chains.health.list_unlinked_servers(joining.id), source.id) != 0) {
    chains.get_actions().evict_server(faulty.id, "it cannot reach its chain neighbors");
  }
  if (is_held_down(faulty)) {
    avoid_server(chains, volume, faulty.id);
  }
}

// Returns the committed snapshot table of the replica from whose log the change continues.
proto::SnapshotSummary get_source_summary(const ChangeCoordinator& coordinator) {
  const auto participants = coordinator.get_participants();
  const auto source =
      std::ranges::find(participants, coordinator.get_log().value().source, &Participant::server);
  return source->report.value().status().snapshots();
}

void commit_activation(ChainTable& chains, VolumeState& volume) {
  for (const Participant& member : volume.change->coordinator.get_members()) {
    CATENA_CHECK(member.report, "volume={} activates {}, which was not sealed", volume.id,
                 member.server);
  }
  const std::optional<proto::Rollback> rollback = volume.change->coordinator.get_rollback();
  const std::optional<proto::DataLoss> data_loss = volume.change->data_loss;
  const proto::LostSnapshots lost_snapshots =
      rollback ? find_lost_snapshots(chains.catalog, volume.record,
                                     volume.change->coordinator.get_participants(),
                                     volume.change->coordinator.get_log().value(),
                                     data_loss ? data_loss->snapshot_loss().first_lost_index() : 0)
               : proto::LostSnapshots();
  const bool needs_parent =
      rollback && needs_released_parent(volume.record.volume().spec(),
                                        get_source_summary(volume.change->coordinator));
  volume.is_sealed = false;
  finish_change(chains, volume, volume.change->coordinator.make_decision());
  if (rollback) {
    record_rollback(chains, volume, *rollback, data_loss);
    chains.change_volume(volume, VolumeWrite::kDeferred, [&](proto::VolumeRecord& record) {
      record_lost_snapshots(record, lost_snapshots);
      if (needs_parent) {
        count_probe("config.parent_needed_again");
        record.mutable_volume()->mutable_spec()->mutable_parent()->clear_is_released();
      }
    });
  }
  chains.write_volume(volume, VolumeWrite::kForMembers);
}

}  // namespace

bool can_start_change(const ChainTable& chains, const VolumeState& volume) {
  return is_between_changes(volume.phase) && !volume.decision &&
         chains.get_time() >= volume.retry_time && !chains.needs_new_term &&
         find_later_chain_holder(chains, volume) == NodeId::kNone &&
         !is_hiding_uncommitted(chains, volume) && !is_successor_awaited(chains, volume);
}

void start_change(ChainTable& chains, VolumeState& volume, const PlannedChain& members) {
  const proto::Volume& record = volume.record.volume();
  CATENA_CHECK(members.size() >= kMinMemberCount && members.size() <= kMaxMemberCount,
               "volume={} is planned with member_count={}", volume.id, members.size());
  CATENA_CHECK(is_between_changes(volume.phase) && !volume.decision &&
                   find_later_chain_holder(chains, volume) == NodeId::kNone,
               "volume={} starts a change in phase={}, or although epoch={} has a successor",
               volume.id, std::to_underlying(volume.phase), record.epoch());
  volume.change = std::make_unique<ChainChange>(
      ChangeCoordinator(record, allocate_epoch(chains, volume), volume.record.is_rebuilt()),
      members, chains.get_time());
  ChangeCoordinator& coordinator = volume.change->coordinator;
  for (const PlannedMember& member : members) {
    const ServerState& server = chains.get_server(member.server);
    CATENA_CHECK(coordinator.find_participant(server.id) == nullptr,
                 "volume={} is planned with {} twice", volume.id, server.id);
    proto::Member identity = make_member(server, member.is_temporary);
    identity.set_allocation_bytes(chains.scheduler.get_allocation_bytes(volume.id, server.id));
    coordinator.add_member(std::move(identity), server.heartbeat.incarnation());
  }
  coordinator.add_leaving_members();
  coordinator.set_size_bytes(volume.record.pending_size_bytes());
  if (Participant* witness = coordinator.find_participant(volume.confirmed_witness)) {
    witness->confirmation = volume.confirmation;
  }
  volume.change->freshness_limit =
      find_freshness_limit(chains, volume, volume.confirmation == Confirmation::kNone);
  volume.is_sealed = true;
  chains.set_phase(volume, VolumePhase::kChanging);
  reset_resend_timer(volume);
  chains.index_volume(volume);
}

void advance_change(ChainTable& chains, VolumeState& volume) {
  CATENA_CHECK(volume.is_sealed && !volume.decision && !volume.change->is_delegated,
               "volume={} advances a change with is_sealed={} has_decision={} is_delegated={}",
               volume.id, volume.is_sealed, volume.decision != nullptr,
               volume.change->is_delegated);
  const ChainChange& change = *volume.change;
  const ChangeCoordinator& coordinator = change.coordinator;
  const TimePoint now = chains.get_time();
  if (!bind_participants(chains, volume) ||
      find_later_chain_holder(chains, volume) != NodeId::kNone) {
    count_probe("config.change_lost_participant");
    abandon_change(chains, volume, 0ns);
    return;
  }
  if (!coordinator.get_log() && !advance_seal_phase(chains, volume)) {
    return;
  }
  if (coordinator.get_log() && !awaits_member(coordinator)) {
    const TimePoint lease_expiry =
        get_lease_expiry(coordinator.get_participants(), volume.record.volume().epoch());
    if (now >= lease_expiry) {
      commit_activation(chains, volume);
    } else {
      count_probe("config.lease_wait");
      chains.queue.push_at(volume, lease_expiry);
    }
  } else if (avoid_unresponsive_servers(chains, volume) ||
             is_change_stalled_by_slow_server(chains, volume) ||
             now - change.phase_start_time > kAbandonFactor * chains.get_failure_timeout()) {
    count_probe("config.change_timed_out");
    abandon_change_with_backoff(chains, volume);
  } else if (!is_freshness_limit_uncommitted(chains, volume)) {
    send_phase_commands(chains, volume);
  }
}

void cancel_change(ChainTable& chains, VolumeState& volume) {
  if (volume.change) {
    volume.change.reset();
    chains.set_phase(volume, VolumePhase::kRetrying);
    chains.index_volume(volume);
  }
}

void abandon_change(ChainTable& chains, VolumeState& volume, Duration retry_delay) {
  cancel_change(chains, volume);
  volume.retry_time = chains.get_time() + retry_delay;
  chains.queue.push(volume);
}

void finish_change(ChainTable& chains, VolumeState& volume, proto::ChainDecision decision) {
  CATENA_CHECK(decision.previous_epoch() == volume.record.volume().epoch(),
               "volume={} in epoch={} takes the successor of epoch={}", volume.id,
               volume.record.volume().epoch(), decision.previous_epoch());
  volume.change.reset();
  for (const proto::Member& member : decision.members()) {
    chains.get_inventory(NodeId{member.server()}).persistent_join_failure_time = TimePoint::max();
  }
  chains.change_volume(volume, VolumeWrite::kDeferred, [&](proto::VolumeRecord& record) {
    apply_decision(*record.mutable_volume(), std::move(decision));
    record.clear_freshness_limit();
    if (record.pending_size_bytes() <= record.volume().spec().size_bytes()) {
      record.clear_pending_size_bytes();
    }
    if (!has_two_full_members(record.volume())) {
      withdraw_delete_orders(*record.mutable_volume());
    }
  });
  chains.set_phase(volume, VolumePhase::kCommitting);
  volume.activation_time = chains.get_time();
  volume.confirmed_witness = NodeId::kNone;
  volume.confirmation = Confirmation::kNone;
  volume.stall = {};
  volume.retry_backoff.reset();
  chains.blockers.erase(volume.id);
  ++chains.get_counters().completed_chain_change_count;
}

void handle_member_failure(ChainTable& chains, VolumeState& volume, const ServerState& server,
                           NodeId unreachable_source, bool is_out_of_space) {
  count_probe("config.prepare_failed");
  const bool is_joining = find_member(volume.record.volume(), server.id) == nullptr;
  if (unreachable_source != NodeId::kNone) {
    chains.get_actions().report_link_failure(server.id, unreachable_source);
    if (is_joining && !std::ranges::find(volume.change->members, server.id, &PlannedMember::server)
                           ->is_temporary) {
      evict_link_end(chains, volume, server, chains.get_server(unreachable_source));
    }
  }
  if (is_out_of_space) {
    chains.blockers[volume.id] = {fmt::format("{} has no space for the replica", server.id),
                                  "catena server add"};
  }
  if (is_out_of_space || is_joining) {
    avoid_server(chains, volume, server.id);
  }
  abandon_change_with_backoff(chains, volume);
}

Epoch allocate_epoch(ChainTable& chains, VolumeState& volume) {
  volume.proposed_epoch = get_highest_epoch(chains, volume) + 1;
  chains.record_proposed_epoch(volume.proposed_epoch);
  return volume.proposed_epoch;
}

proto::DelegatedChange make_delegation(const ChainTable& chains, const VolumeState& volume) {
  const ChainChange& change = *volume.change;
  const proto::Volume& record = volume.record.volume();
  proto::DelegatedChange command;
  command.set_volume_id(volume.id);
  command.set_epoch(change.coordinator.get_epoch());
  command.set_previous_epoch(record.epoch());
  command.set_member_count(change.members.size());
  command.set_size_bytes(change.coordinator.get_size_bytes());
  *command.mutable_retained() = list_former_replicas(record);
  for (const Participant& participant : change.coordinator.get_participants()) {
    proto::DelegatedChange::Participant& identity = *command.add_participants();
    identity.set_incarnation(chains.get_server(participant.server).heartbeat.incarnation());
    *identity.mutable_member() = participant.member;
  }
  return command;
}

void handle_seal_report(ChainTable& chains, VolumeState& volume, const ServerState& server,
                        const proto::SealReport& report) {
  Participant* participant = find_reporter(volume, server, report.epoch());
  if (participant == nullptr) {
    return;
  }
  const auto limit = volume.change->freshness_limit;
  const std::optional limited = limit.transform(std::bind_front(limit_freshness, std::ref(report)));
  if (volume.change->coordinator.handle_seal_report(*participant, limited ? *limited : report,
                                                    chains.get_time())) {
    handle_progress(chains, volume);
  } else {
    count_probe("config.seal_refused");
    abandon_change_with_backoff(chains, volume);
  }
}

void handle_prepare_report(ChainTable& chains, VolumeState& volume, const ServerState& server,
                           const proto::PrepareReport& report) {
  Participant* participant = find_reporter(volume, server, report.epoch());
  if (participant == nullptr) {
    return;
  }
  const ChangeCoordinator& coordinator = volume.change->coordinator;
  const std::optional<Reconciliation>& log = coordinator.get_log();
  if (!log || !coordinator.is_awaited(*participant)) {
    return;
  }
  if (report.status().prepared_epoch() == coordinator.get_epoch()) {
    ChangeCoordinator::handle_prepared(*participant, report.status().gaps().empty());
    handle_progress(chains, volume);
  } else {
    handle_member_failure(chains, volume, server,
                          report.is_source_unreachable() ? log->source : NodeId::kNone,
                          report.is_out_of_space());
  }
}

void handle_lease_revocation_reply(ChainTable& chains, const LeaseRevocation& revocation) {
  if (VolumeState* volume = chains.find_volume(revocation.volume);
      volume != nullptr && volume->change) {
    count_probe("config.lease_revoked");
    erase_revoked_leases(volume->change->coordinator.get_participants(), revocation);
    handle_progress(chains, *volume);
  }
}

bool check_resend_timer(ChainTable& chains, VolumeState& volume) {
  const TimePoint now = chains.get_time();
  const bool is_due = now >= volume.resend_time;
  if (is_due) {
    const Duration backlog = chains.get_failure_timeout() - chains.options.failure_timeout;
    volume.resend_time =
        now + backlog + volume.resend_backoff.take_delay(chains.get_loop().get_random());
  }
  chains.queue.push_at(volume, volume.resend_time);
  return is_due;
}

void reset_resend_timer(VolumeState& volume) {
  volume.resend_time = kDistantPast;
  volume.resend_backoff.reset();
}

}  // namespace catena::config
