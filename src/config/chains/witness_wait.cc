#include "config/chains/witness_wait.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "config/catalog/missed_servers.h"
#include "config/chains/chain_members.h"
#include "config/chains/chain_planner.h"
#include "config/chains/rebuild_blocker.h"
#include "config/chains/rollback_policy.h"

namespace catena::config {
namespace {

// Returns why the log of the restarted witnesses is known to be incomplete, or an empty string.
std::string describe_incomplete_log(const VolumeState& volume) {
  const auto participants = volume.change->coordinator.get_participants();
  const Epoch last_epoch = volume.record.volume().epoch();
  const LogIndex last_index = find_longest_log(participants, last_epoch).last_index;
  if (last_index < get_known_commit_index(volume)) {
    return "the reachable members lack acknowledged writes, so they run on old or damaged disks";
  }
  const auto damaged = std::ranges::find_if(participants, [&](const Participant& participant) {
    return is_witness(participant, last_epoch) &&
           has_dropped_records_above(participant, last_index);
  });
  if (damaged == participants.end() ||
      count_intact_witnesses(participants, last_epoch) >= kMinRestartedWitnessCount) {
    return {};
  }
  return fmt::format("{} has found its last writes damaged, and no reachable member has them",
                     damaged->server);
}

// Returns the members of the last active epoch as a change would find them now.
std::vector<Participant> predict_participants(const ChainTable& chains, const VolumeState& volume,
                                              NodeId removed_server) {
  const proto::Volume& record = volume.record.volume();
  std::vector<Participant> participants;
  for (const proto::Member& member : record.members()) {
    const ServerState& server = chains.get_server(NodeId{member.server()});
    const bool is_removed =
        server.id == removed_server || server.record.mode() == proto::ServerRecord::REMOVED;
    Participant& participant = participants.emplace_back(
        Participant{.server = server.id,
                    .was_member = true,
                    .is_disk_lost = is_removed || is_disk_gone(server, member.disk_id()),
                    .is_removed = is_removed});
    if (participant.is_disk_lost || !is_commandable(server)) {
      continue;
    }
    proto::SealReport& report = participant.report.emplace();
    if (const ReplicaState* replica = find_replica(volume, server.id)) {
      const bool is_running = replica->active_epoch >= record.epoch();
      report.set_first_prepared_epoch(is_running ? record.epoch() : 0);
      proto::ReplicaStatus& status = *report.mutable_status();
      status.set_prepared_epoch(replica->prepared_epoch);
      status.set_last_index(replica->last_index);
      status.set_dropped_last_index(replica->has_dropped_records ? UINT64_MAX : 0);
      status.set_freshness(is_running ? proto::FRESH : replica->freshness);
    }
  }
  return participants;
}

bool has_reachable_copy(const ChainTable& chains, const VolumeState& volume) {
  return std::ranges::any_of(volume.record.volume().members(), [&](const proto::Member& member) {
    return member.is_full() && get_member_state(chains, volume, member) >= MemberState::kInactive;
  });
}

// Asks the rule of the chain change what each command would achieve with `participants`.
WitnessSurvey evaluate_witnesses(const ChainTable& chains, const VolumeState& volume,
                                 std::vector<Participant> participants, NodeId removed_server) {
  const proto::Volume& record = volume.record.volume();
  const auto limit = find_freshness_limit(chains, volume, /*awaits_missing_members=*/false);
  WitnessSurvey survey{.is_stale = true};
  const auto add_missing = [&](NodeId server) {
    if (server != removed_server && std::ranges::count(survey.missing, server) == 0) {
      survey.missing.push_back(server);
    }
  };
  for (Participant& participant : participants) {
    if (participant.report && limit) {
      participant.report = limit_freshness(*std::move(participant.report), *limit);
    }
    participant.is_skipped = true;
    participant.confirmation = Confirmation::kIfFresh;
    if (participant.report && is_witness(participant, record.epoch())) {
      survey.witnesses.push_back(participant.server);
      survey.is_stale &= participant.report->status().freshness() == proto::STALE;
    } else if (is_missing_member(participant)) {
      add_missing(participant.server);
    }
  }
  if (limit) {
    std::ranges::for_each(list_missing_successor_members(chains, volume), add_missing);
  }
  if (may_have_moved(chains, volume)) {
    std::ranges::for_each(list_unheard_servers(chains), add_missing);
    return survey;
  }
  const LogIndex known_index = get_known_commit_index(volume);
  survey.is_proven = has_complete_log(participants, record.epoch(), known_index);
  survey.may_skip = !survey.missing.empty() && has_reachable_copy(chains, volume) &&
                    !has_running_witness(participants, record.epoch()) &&
                    has_enough_witnesses(participants, record.epoch(), known_index);
  survey.are_missing_skipped = std::ranges::all_of(
      survey.missing, [&](NodeId server) { return is_skipped(chains.get_server(server)); });
  return survey;
}

// All witnesses have restarted. `reason` is empty unless their log is known to be incomplete.
Blocker describe_witness_wait(const ChainTable& chains, const VolumeState& volume,
                              const WitnessSurvey& survey, std::string reason) {
  const proto::Volume& record = volume.record.volume();
  const auto& [witnesses, missing, is_proven, is_stale, may_skip, are_missing_skipped] = survey;
  const std::string awaited = missing.empty() ? "the original disk of another member"
                                              : fmt::format("{}", fmt::join(missing, " and "));
  if (witnesses.empty() && missing.empty()) {
    return {"every member has lost its disk or runs on an old one; restore the disk of one member",
            fmt::format("catena volume salvage {}", record.spec().name())};
  }
  if (witnesses.empty()) {
    return {fmt::format("no reachable server holds the latest writes; waiting for {}", awaited)};
  }
  const std::string_view option = is_proven ? "" : " --accept-loss";
  if (is_proven && !missing.empty() && std::ssize(witnesses) >= kMinRestartedWitnessCount &&
      !has_reachable_copy(chains, volume)) {
    return {fmt::format("no reachable member has a full copy; waiting for {}", awaited)};
  }
  if (!may_skip && find_freshness_limit(chains, volume, true) == proto::STALE) {
    reason = "the chain may have continued on servers that have not reported";
  }
  if (reason.empty() && is_stale) {
    reason = "the reachable members run on old copies of their disks";
  }
  if (reason.empty() && std::ssize(witnesses) >= kMinRestartedWitnessCount && !missing.empty()) {
    // It names no witness, so that `catena status` groups the volumes that await one server.
    return {fmt::format("the other members have restarted{}; waiting for {}",
                        is_proven ? "" : " and may hold old disks", awaited),
            may_skip ? fmt::format("{} {}", kSkipCommand, fmt::join(missing, " "))
                     : fmt::format("catena server remove {}{}", missing.front(), option)};
  }
  if (reason.empty()) {
    reason = fmt::format("{} has restarted{}", witnesses.front(),
                         is_proven ? "" : " and may hold an old disk");
  }
  return {fmt::format("{}; waiting for {}", reason, awaited),
          fmt::format("catena volume confirm {} {}{}", record.spec().name(), witnesses.front(),
                      option)};
}

Blocker make_witness_blocker(const ChainTable& chains, const VolumeState& volume,
                             const WitnessSurvey& survey, std::string reason) {
  Blocker blocker = describe_witness_wait(chains, volume, survey, std::move(reason));
  blocker.awaits_operator = !blocker.command.empty();
  return blocker;
}

}  // namespace

WitnessSurvey survey_witnesses(const ChainTable& chains, const VolumeState& volume,
                               NodeId removed_server) {
  return evaluate_witnesses(chains, volume, predict_participants(chains, volume, removed_server),
                            removed_server);
}

std::vector<VolumeId> list_dependent_successors(const ChainTable& chains, NodeId server) {
  std::vector<VolumeId> ids;
  for (const VolumeId id : list_possible_volumes(chains, server)) {
    const VolumeState& volume = chains.get_volume(id);
    if (list_missing_successor_members(chains, volume) == ServerList{server} &&
        find_freshness_limit(chains, volume, /*awaits_missing_members=*/false) == proto::STALE) {
      ids.push_back(id);
    }
  }
  return ids;
}

std::vector<VolumeId> list_unproven_volumes(const ChainTable& chains, const ServerState& server) {
  absl::btree_set<VolumeId> candidates = list_possible_volumes(chains, server.id);
  if (is_missed_server(server.record)) {
    std::ranges::copy(chains.blockers | std::views::keys,
                      std::inserter(candidates, candidates.end()));
  }
  std::vector<VolumeId> ids;
  for (const VolumeId id : candidates) {
    const VolumeState& volume = chains.get_volume(id);
    const proto::Member* member = find_member(volume.record.volume(), server.id);
    const bool may_know_more =
        (member != nullptr && !is_disk_gone(server, member->disk_id())) ||
        std::ranges::count(list_missing_successor_members(chains, volume), server.id) != 0 ||
        (is_missed_server(server.record) && may_have_moved(chains, volume));
    if (!may_know_more || volume.record.volume().epoch() == 0) {
      continue;
    }
    if (const WitnessSurvey survey = survey_witnesses(chains, volume, server.id);
        !survey.is_proven && survey.missing.empty() && !survey.witnesses.empty()) {
      ids.push_back(id);
    }
  }
  return ids;
}

Blocker describe_missing_witness(const ChainTable& chains, const VolumeState& volume) {
  const auto reported = volume.change->coordinator.get_participants();
  std::vector<Participant> participants(reported.begin(), reported.end());
  // A command may raise the limit that the change has applied.
  for (Participant& participant : participants) {
    if (const ReplicaState* replica = find_replica(volume, participant.server);
        participant.report && replica != nullptr && volume.change->freshness_limit) {
      participant.report->mutable_status()->set_freshness(replica->freshness);
    }
  }
  const WitnessSurvey survey =
      evaluate_witnesses(chains, volume, std::move(participants), NodeId::kNone);
  return make_witness_blocker(chains, volume, survey,
                              survey.is_proven ? "" : describe_incomplete_log(volume));
}

std::optional<Blocker> predict_missing_witness(const ChainTable& chains,
                                               const VolumeState& volume) {
  const proto::Volume& record = volume.record.volume();
  const bool has_limit = find_freshness_limit(chains, volume, true).has_value();
  for (const proto::Member& member : record.members()) {
    const ServerState& server = chains.get_server(NodeId{member.server()});
    const ReplicaState* replica = find_replica(volume, server.id);
    // Only a process that has been sealed can have prepared the epoch.
    if (!is_disk_gone(server, member.disk_id()) &&
        (is_unknown(server) || (!has_limit && is_commandable(server) && replica != nullptr &&
                                replica->sealed_epoch != 0))) {
      return std::nullopt;
    }
  }
  const WitnessSurvey survey = survey_witnesses(chains, volume);
  if (record.epoch() == 0 || survey.witnesses.empty() || survey.is_resumed_by_skip() ||
      (survey.missing.empty() && !survey.is_stale)) {
    return std::nullopt;
  }
  return make_witness_blocker(chains, volume, survey, {});
}

}  // namespace catena::config
