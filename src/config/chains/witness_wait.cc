#include "config/chains/witness_wait.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "config/catalog/missed_servers.h"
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

void add_missing_successor_members(const ChainTable& chains, const VolumeState& volume,
                                   NodeId removed_server, WitnessSurvey& survey) {
  for (const NodeId server : list_missing_successor_members(chains, volume)) {
    if (server != removed_server && std::ranges::count(survey.missing, server) == 0) {
      survey.missing.push_back(server);
    }
  }
}

// All witnesses have restarted. `reason` is empty unless their log is known to be incomplete.
Blocker describe_witness_wait(const proto::Volume& record, const WitnessSurvey& survey,
                              std::string reason) {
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

}  // namespace

WitnessSurvey survey_witnesses(const ChainTable& chains, const VolumeState& volume,
                               NodeId removed_server) {
  const proto::Volume& record = volume.record.volume();
  WitnessSurvey survey{.is_stale = true};
  int fresh_witness_count = 0;
  LogIndex last_index = 0;
  for (const proto::Member& member : record.members()) {
    const ServerState& server = chains.get_server(NodeId{member.server()});
    const ReplicaState* replica = find_replica(volume, server.id);
    if (server.id == removed_server || is_disk_gone(server, member.disk_id())) {
      continue;
    }
    if (!is_commandable(server)) {
      survey.missing.push_back(server.id);
    } else if (replica != nullptr && replica->prepared_epoch >= record.epoch()) {
      survey.witnesses.push_back(server.id);
      survey.is_proven |= replica->active_epoch >= record.epoch();
      survey.is_stale &= replica->freshness == proto::STALE;
      fresh_witness_count +=
          replica->freshness == proto::FRESH && !replica->has_dropped_records ? 1 : 0;
      last_index = std::max(last_index, replica->last_index);
    }
  }
  const bool has_known_writes = last_index >= get_known_commit_index(volume);
  survey.may_skip = !survey.is_proven && !survey.missing.empty() && has_known_writes &&
                    fresh_witness_count >= kMinRestartedWitnessCount;
  survey.are_missing_skipped = std::ranges::all_of(
      survey.missing, [&](NodeId server) { return is_skipped(chains.get_server(server)); });
  survey.is_proven |= fresh_witness_count != 0 && has_known_writes;
  if (const auto limit = find_freshness_limit(chains, volume, /*awaits_missing_members=*/false)) {
    survey.is_proven &= limit == proto::FRESH;
    survey.may_skip &= limit == proto::FRESH;
    add_missing_successor_members(chains, volume, removed_server, survey);
  }
  if (may_have_moved(chains, volume)) {
    survey.is_proven = survey.may_skip = false;
    std::ranges::copy_if(
        list_unheard_servers(chains), std::back_inserter(survey.missing), [&](NodeId server) {
          return server != removed_server && find_member(record, server) == nullptr;
        });
  }
  return survey;
}

std::vector<VolumeId> list_unproven_volumes(const ChainTable& chains, const ServerState& server) {
  absl::btree_set<VolumeId> candidates = chains.get_inventory(server.id).volumes;
  if (is_missed_server(server.record)) {
    std::ranges::copy(chains.blockers | std::views::keys,
                      std::inserter(candidates, candidates.end()));
  }
  std::vector<VolumeId> ids;
  for (const VolumeId id : candidates) {
    const VolumeState& volume = chains.get_volume(id);
    const proto::Member* member = find_member(volume.record.volume(), server.id);
    const bool may_know_more = (member != nullptr && !is_disk_gone(server, member->disk_id())) ||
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
  const proto::Volume& record = volume.record.volume();
  const auto participants = volume.change->coordinator.get_participants();
  WitnessSurvey survey{
      .is_proven = has_fresh_log(participants, record.epoch(), get_known_commit_index(volume)) &&
                   !may_have_moved(chains, volume),
      .is_stale = true};
  for (const Participant& participant : participants) {
    if (participant.report && is_witness(participant, record.epoch())) {
      survey.witnesses.push_back(participant.server);
      survey.is_stale &= participant.report->status().freshness() == proto::STALE;
    } else if (is_missing_member(participant)) {
      survey.missing.push_back(participant.server);
    }
  }
  if (volume.change->freshness_limit == proto::STALE) {
    survey.is_proven = find_freshness_limit(chains, volume, false) == proto::FRESH;
    add_missing_successor_members(chains, volume, NodeId::kNone, survey);
    return describe_witness_wait(record, survey,
                                 "the chain may have continued on servers that have not reported");
  }
  survey.may_skip = survey.is_proven && count_fresh_witnesses(participants, record.epoch()) >=
                                            kMinRestartedWitnessCount;
  return describe_witness_wait(record, survey,
                               survey.is_proven ? "" : describe_incomplete_log(volume));
}

std::optional<Blocker> predict_missing_witness(const ChainTable& chains,
                                               const VolumeState& volume) {
  const proto::Volume& record = volume.record.volume();
  for (const proto::Member& member : record.members()) {
    const ServerState& server = chains.get_server(NodeId{member.server()});
    const ReplicaState* replica = find_replica(volume, server.id);
    // Only a process that has been sealed can have prepared the epoch.
    if (!is_disk_gone(server, member.disk_id()) &&
        (is_unknown(server) ||
         (is_commandable(server) && replica != nullptr && replica->sealed_epoch != 0))) {
      return std::nullopt;
    }
  }
  const WitnessSurvey survey = survey_witnesses(chains, volume);
  if (record.epoch() == 0 || survey.witnesses.empty() || survey.is_resumed_by_skip() ||
      (survey.missing.empty() && !survey.is_stale)) {
    return std::nullopt;
  }
  return describe_witness_wait(record, survey, {});
}

}  // namespace catena::config
