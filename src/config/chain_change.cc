#include "config/chain_change.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/probe.h"
#include "config/retry_policy.h"
#include "config/rollback_policy.h"
#include "config/salvage.h"
#include "wire/rollback.h"
#include "wire/volume_record.h"

namespace catena::config {
namespace {

// In failure timeouts, per phase.
constexpr int kUnresponsiveFactor = 3;
constexpr int kAbandonFactor = 20;

constexpr Duration kWitnessRetryDelay = 2s;

std::optional<std::size_t> find_participant(const ChainChange& change, NodeId server) {
  const auto outcome = std::ranges::find(change.outcomes, server, &SealOutcome::server);
  if (outcome == change.outcomes.end()) {
    return std::nullopt;
  }
  return outcome - change.outcomes.begin();
}

// Returns the index of `server` if a report of its current process for `epoch` is expected.
std::optional<std::size_t> find_reporter(const VolumeState& volume, const ServerState& server,
                                         Epoch epoch) {
  if (!volume.change || volume.change->epoch != epoch) {
    return std::nullopt;
  }
  const std::optional<std::size_t> index = find_participant(*volume.change, server.id);
  if (index && volume.change->participants[*index].incarnation != server.heartbeat.incarnation()) {
    return std::nullopt;
  }
  return index;
}

void abandon_change_with_backoff(Zone& zone, VolumeState& volume) {
  abandon_change(zone, volume, volume.retry_backoff.take_delay(zone.loop.get_random()));
}

// Returns false if a server that the change depends on has failed or restarted. Members that leave
// the chain may come and go.
bool bind_participants(Zone& zone, VolumeState& volume) {
  ChainChange& change = *volume.change;
  for (std::size_t index = 0; index < change.outcomes.size(); ++index) {
    SealOutcome& outcome = change.outcomes[index];
    const ServerState& server = zone.get_server(outcome.server);
    const std::uint64_t incarnation = is_commandable(server) ? server.heartbeat.incarnation() : 0;
    std::uint64_t& bound_incarnation = change.participants[index].incarnation;
    const bool is_source = change.reconciliation && change.reconciliation->source == server.id;
    if (incarnation != bound_incarnation && (index < change.members.size() || is_source)) {
      return false;
    }
    if (outcome.report) {
      continue;
    }
    if (outcome.was_member) {
      outcome.is_disk_lost =
          is_disk_lost(server, find_member(volume.record.volume(), server.id)->disk_id());
    }
    if (std::exchange(bound_incarnation, incarnation) != incarnation && incarnation != 0) {
      volume.resend_time = kDistantPast;
    }
  }
  return true;
}

proto::Seal make_seal(const VolumeState& volume, const ServerState& server) {
  proto::Seal seal;
  seal.set_volume_id(volume.id);
  seal.set_epoch(volume.change->epoch);
  if (const proto::RetainedReplica* retained =
          find_intact_retained(volume.record.volume(), server)) {
    *seal.mutable_retained() = *retained;
  }
  return seal;
}

proto::Prepare make_prepare(Zone& zone, const VolumeState& volume,
                            const Reconciliation& reconciliation) {
  proto::Prepare prepare;
  prepare.set_volume_id(volume.id);
  prepare.set_epoch(volume.change->epoch);
  prepare.set_previous_epoch(volume.record.volume().epoch());
  prepare.set_base_index(reconciliation.base_index);
  prepare.set_last_index(reconciliation.last_index);
  prepare.set_source(std::to_underlying(reconciliation.source));
  prepare.set_source_address(zone.get_server(reconciliation.source).record.address());
  const ChainChange& change = *volume.change;
  *prepare.mutable_rollbacks() = volume.record.volume().rollbacks();
  if (change.rollback) {
    *prepare.add_rollbacks() = *change.rollback;
  }
  prepare.set_may_discard(may_discard_divergent_replicas(change));
  return prepare;
}

// Returns whether the current phase still needs a report from the participant at `index`.
bool is_awaited(const ChainChange& change, std::size_t index) {
  if (change.reconciliation) {
    return index < change.members.size() && !change.participants[index].is_prepared;
  }
  return change.participants[index].incarnation != 0 && !change.outcomes[index].report;
}

bool is_any_awaited(const ChainChange& change, std::size_t participant_count) {
  for (std::size_t index = 0; index < participant_count; ++index) {
    if (is_awaited(change, index)) {
      return true;
    }
  }
  return false;
}

void handle_progress(Zone& zone, VolumeState& volume) {
  if (!is_any_awaited(*volume.change, volume.change->members.size())) {
    zone.queue.push(volume);
  }
}

void send_phase_commands(Zone& zone, VolumeState& volume) {
  if (!check_resend_timer(zone, volume)) {
    return;
  }
  const ChainChange& change = *volume.change;
  for (std::size_t index = 0; index < change.outcomes.size(); ++index) {
    if (!is_awaited(change, index)) {
      continue;
    }
    ServerState& server = zone.get_server(change.outcomes[index].server);
    if (change.reconciliation) {
      zone.queue_command(server, proto::ServerCommands::kPreparesFieldNumber,
                         make_prepare(zone, volume, *change.reconciliation));
    } else {
      zone.queue_command(server, proto::ServerCommands::kSealsFieldNumber,
                         make_seal(volume, server));
    }
  }
}

// A member that leaves the chain may be unreachable for the others, so it is the source only if
// the remaining members do not suffice.
std::optional<Reconciliation> reconcile_change(const ChainChange& change, Epoch last_epoch) {
  const std::optional<Reconciliation> of_all = reconcile_logs(change.outcomes, last_epoch);
  if (!of_all || find_participant(change, of_all->source) < change.members.size()) {
    return of_all;
  }
  std::vector<SealOutcome> outcomes = change.outcomes;
  for (std::size_t index = change.members.size(); index < outcomes.size(); ++index) {
    outcomes[index].report.reset();
  }
  const std::optional<Reconciliation> of_members = reconcile_logs(outcomes, last_epoch);
  return of_members && of_members->last_index >= of_all->base_index ? of_members : of_all;
}

Blocker describe_missing_witness(const VolumeState& volume) {
  const proto::Volume& record = volume.record.volume();
  std::vector<NodeId> missing;
  NodeId witness = NodeId::kNone;
  for (const SealOutcome& outcome : volume.change->outcomes) {
    if (is_witness(outcome, record.epoch())) {
      witness = outcome.server;
    } else if (outcome.was_member && !outcome.is_disk_lost && !outcome.report) {
      missing.push_back(outcome.server);
    }
  }
  if (witness != NodeId::kNone) {
    return {fmt::format("{} has restarted and may hold an old disk; waiting for {}", witness,
                        fmt::join(missing, " or ")),
            fmt::format("catena volume confirm {} {}", record.spec().name(), witness)};
  }
  if (!missing.empty()) {
    return {fmt::format("no reachable server holds the latest writes; waiting for {}",
                        fmt::join(missing, " or "))};
  }
  return {"every member has lost its disk or runs on an old one; restore the disk of one member",
          fmt::format("catena volume salvage {}", record.spec().name())};
}

// Returns false if it abandoned the change.
bool advance_seal_phase(Zone& zone, VolumeState& volume) {
  ChainChange& change = *volume.change;
  if (is_any_awaited(change, change.members.size())) {
    return true;
  }
  if (change.is_salvage) {
    reconcile_salvage(zone, volume);
  } else if ((change.reconciliation = reconcile_change(change, volume.record.volume().epoch()))) {
    plan_rollback(zone, volume);
  }
  if (change.reconciliation) {
    change.phase_start_time = zone.get_time();
    reset_resend_timer(volume);
  } else if (!is_any_awaited(change, change.outcomes.size())) {
    count_probe("config.witness_check_failed");
    zone.blockers[volume.id] = describe_missing_witness(volume);
    abandon_change(zone, volume, kWitnessRetryDelay);
    return false;
  }
  return true;
}

// Returns whether the change waits for a server that sends heartbeats but makes no progress while
// another one does, and then avoids that server.
bool avoid_unresponsive_servers(Zone& zone, FailureDetector& detector, VolumeState& volume) {
  const ChainChange& change = *volume.change;
  const TimePoint now = zone.get_time();
  const Duration timeout =
      (kUnresponsiveFactor * zone.failure_timeout) + detector.get_disturbance_delay();
  if (now - change.phase_start_time < timeout) {
    return false;
  }
  ServerList unresponsive;
  for (std::size_t index = 0; index < change.members.size(); ++index) {
    const ServerState& server = zone.get_server(change.members[index].server);
    if (is_awaited(change, index) &&
        (now - server.report_time > timeout + detector.get_congestion_delay(server) ||
         Duration(server.heartbeat.disk_delay_ns()) > timeout)) {
      unresponsive.push_back(server.id);
    }
  }
  if (unresponsive.empty() || unresponsive.size() == change.members.size()) {
    return false;
  }
  for (const NodeId server : unresponsive) {
    avoid_server(zone, volume, server);
    detector.evict_server(zone.get_server(server), "it does not answer commands");
  }
  return true;
}

void commit_activation(Zone& zone, VolumeState& volume, const Reconciliation& reconciliation) {
  const ChainChange& change = *volume.change;
  const std::optional<proto::Rollback> rollback = change.rollback;
  const std::optional<proto::DataLoss> data_loss = change.data_loss;
  proto::ChainDecision decision;
  decision.set_epoch(change.epoch);
  decision.set_base_index(reconciliation.base_index);
  for (std::size_t index = 0; index < change.members.size(); ++index) {
    const PlannedMember& member = change.members[index];
    add_decided_member(decision, make_member(zone.get_server(member.server), member.is_temporary),
                       change.participants[index].is_full);
  }
  volume.is_sealed = false;
  finish_change(zone, volume, std::move(decision));
  if (rollback) {
    record_rollback(volume, *rollback, data_loss);
  }
  zone.write_volume_for_members(volume);
}

}  // namespace

bool is_activation_committed(const VolumeState& volume) {
  return volume.committed_revision != 0 && volume.committed_epoch == volume.record.volume().epoch();
}

bool can_start_change(const Zone& zone, const VolumeState& volume) {
  return !volume.change && !volume.decision && is_activation_committed(volume) &&
         !volume.record.volume().is_deleted() && zone.get_time() >= volume.retry_time &&
         !zone.needs_new_term && !zone.unknown_volumes.contains(volume.id);
}

void start_change(Zone& zone, VolumeState& volume, const PlannedChain& members) {
  const proto::Volume& record = volume.record.volume();
  CATENA_CHECK(members.size() >= kMinMemberCount && members.size() <= kMaxMemberCount,
               "volume={} is planned with member_count={}", volume.id, members.size());
  volume.change = std::make_unique<ChainChange>();
  ChainChange& change = *volume.change;
  change.epoch = allocate_epoch(zone, volume);
  change.members = members;
  change.phase_start_time = zone.get_time();
  change.outcomes.reserve(members.size() + 1);
  const auto add_participant = [&](NodeId server, std::uint64_t incarnation) {
    change.outcomes.push_back(
        {.server = server,
         .was_member = record.epoch() != 0 && find_member(record, server) != nullptr,
         .is_confirmed = server == volume.confirmed_witness});
    change.participants.push_back({.incarnation = incarnation});
  };
  for (const PlannedMember& member : members) {
    add_participant(member.server, zone.get_server(member.server).heartbeat.incarnation());
  }
  for (const proto::Member& member : record.members()) {
    if (record.epoch() != 0 && !find_participant(change, NodeId{member.server()})) {
      add_participant(NodeId{member.server()}, 0);
    }
  }
  volume.is_sealed = true;
  ++zone.running_change_count;
  reset_resend_timer(volume);
  zone.index_volume(volume);
}

void advance_change(Zone& zone, FailureDetector& detector, VolumeState& volume) {
  ChainChange& change = *volume.change;
  const TimePoint now = zone.get_time();
  if (!bind_participants(zone, volume) || zone.unknown_volumes.contains(volume.id)) {
    count_probe("config.change_lost_participant");
    abandon_change(zone, volume, 0ns);
    return;
  }
  if (!change.reconciliation && !advance_seal_phase(zone, volume)) {
    return;
  }
  if (change.reconciliation && !is_any_awaited(change, change.members.size())) {
    const TimePoint lease_expiry =
        get_lease_expiry(change.outcomes, volume.record.volume().epoch());
    if (now >= lease_expiry) {
      commit_activation(zone, volume, *change.reconciliation);
    } else {
      count_probe("config.lease_wait");
      zone.queue.push_at(volume, lease_expiry);
    }
  } else if (avoid_unresponsive_servers(zone, detector, volume) ||
             has_phase_timed_out(zone, change, kAbandonFactor * zone.failure_timeout)) {
    count_probe("config.change_timed_out");
    abandon_change(zone, volume, take_restart_delay(zone, volume));
  } else {
    send_phase_commands(zone, volume);
  }
}

void cancel_change(Zone& zone, VolumeState& volume) {
  if (volume.change) {
    volume.change.reset();
    --zone.running_change_count;
    zone.index_volume(volume);
  }
}

void abandon_change(Zone& zone, VolumeState& volume, Duration retry_delay) {
  cancel_change(zone, volume);
  volume.retry_time = zone.get_time() + retry_delay;
  zone.queue.push(volume);
}

void finish_change(Zone& zone, VolumeState& volume, proto::ChainDecision decision) {
  proto::Volume& record = *volume.record.mutable_volume();
  apply_decision(record, std::move(decision));
  if (!has_two_full_members(record)) {
    withdraw_delete_orders(record);
  }
  cancel_change(zone, volume);
  volume.activation_time = zone.get_time();
  volume.confirmed_witness = NodeId::kNone;
  volume.stall = {};
  volume.retry_backoff.reset();
  zone.blockers.erase(volume.id);
  zone.creating_volumes.erase(volume.id);
  zone.activating_volumes.insert(volume.id);
  ++zone.counters.completed_chain_change_count;
}

void handle_member_failure(Zone& zone, FailureDetector& detector, VolumeState& volume,
                           ServerState& server, NodeId unreachable_source, bool is_out_of_space) {
  count_probe("config.prepare_failed");
  const bool is_joining = find_member(volume.record.volume(), server.id) == nullptr;
  if (unreachable_source != NodeId::kNone) {
    detector.handle_link_failure(server.id, unreachable_source);
    // Otherwise each attempt to add it would stall a working chain again.
    if (is_joining &&
        !std::ranges::find(volume.change->members, server.id, &PlannedMember::server)
             ->is_temporary &&
        std::ranges::count(detector.list_unlinked_servers(server.id), unreachable_source) != 0) {
      detector.evict_server(server, "it cannot reach its chain neighbors");
    }
  }
  if (is_out_of_space) {
    zone.blockers[volume.id] = {fmt::format("{} has no space for the replica", server.id),
                                "catena server add"};
  }
  if (is_out_of_space || is_joining) {
    avoid_server(zone, volume, server.id);
  }
  abandon_change_with_backoff(zone, volume);
}

Epoch allocate_epoch(Zone& zone, VolumeState& volume) {
  volume.proposed_epoch = get_highest_epoch(zone, volume) + 1;
  // A delegated change takes two epochs.
  zone.needs_new_term |= volume.proposed_epoch % kEpochsPerTerm >= kEpochsPerTerm - 2;
  return volume.proposed_epoch;
}

proto::Member make_member(const ServerState& server, bool is_temporary) {
  proto::Member member;
  member.set_server(server.record.id());
  member.set_address(server.record.address());
  member.set_disk_id(server.record.disk_id());
  member.set_is_temporary(is_temporary);
  return member;
}

const proto::RetainedReplica* find_intact_retained(const proto::Volume& record,
                                                   const ServerState& server) {
  const proto::RetainedReplica* retained = find_retained(record, server.id);
  return retained != nullptr && !is_disk_lost(server, retained->disk_id()) ? retained : nullptr;
}

void handle_seal_report(Zone& zone, VolumeState& volume, const ServerState& server,
                        const proto::SealReport& report) {
  const std::optional<std::size_t> index = find_reporter(volume, server, report.epoch());
  if (!index || volume.change->outcomes[*index].report) {
    return;
  }
  if (report.status().sealed_epoch() != report.epoch()) {
    count_probe("config.seal_refused");
    abandon_change_with_backoff(zone, volume);
    return;
  }
  SealOutcome& outcome = volume.change->outcomes[*index];
  outcome.report = report;
  outcome.is_divergent = is_divergent(report.status(), volume.record.volume());
  outcome.report_time = zone.get_time();
  handle_progress(zone, volume);
}

void handle_prepare_report(Zone& zone, FailureDetector& detector, VolumeState& volume,
                           ServerState& server, const proto::PrepareReport& report) {
  const std::optional<std::size_t> index = find_reporter(volume, server, report.epoch());
  if (!index || !volume.change->reconciliation || !is_awaited(*volume.change, *index)) {
    return;
  }
  ChainChange& change = *volume.change;
  if (report.status().prepared_epoch() == change.epoch) {
    change.participants[*index].is_prepared = true;
    change.participants[*index].is_full = report.status().gaps().empty();
    handle_progress(zone, volume);
    return;
  }
  handle_member_failure(
      zone, detector, volume, server,
      report.is_source_unreachable() ? change.reconciliation->source : NodeId::kNone,
      report.is_out_of_space());
}

bool check_resend_timer(Zone& zone, VolumeState& volume) {
  const TimePoint now = zone.get_time();
  const bool is_due = now >= volume.resend_time;
  if (is_due) {
    volume.resend_time = now + take_resend_delay(zone, volume);
  }
  zone.queue.push_at(volume, volume.resend_time);
  return is_due;
}

void reset_resend_timer(VolumeState& volume) {
  volume.resend_time = kDistantPast;
  volume.resend_backoff.reset();
}

}  // namespace catena::config
