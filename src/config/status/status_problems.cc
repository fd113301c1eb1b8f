#include "config/status/status_problems.h"

#include <algorithm>
#include <ranges>

#include "base/units.h"
#include "config/catalog/missed_servers.h"
#include "config/chains/attachments.h"
#include "config/chains/rebuild_blocker.h"
#include "config/chains/rollback_policy.h"
#include "config/chains/witness_wait.h"
#include "config/liveness/automatic_drain.h"
#include "config/status/admin_reports.h"
#include "config/status/clone_health.h"
#include "config/status/damage_report.h"
#include "config/status/guest_problems.h"
#include "config/status/leader_survey.h"
#include "config/status/server_problems.h"
#include "config/status/snapshot_problems.h"
#include "wire/rollback.h"

namespace catena::config {
namespace {

// Of one kind, so that no kind hides the others.
constexpr std::size_t kMaxProblemsPerKind = 6;
constexpr std::size_t kMaxExaminedVolumeCount = 200;

using Problems = std::vector<Problem>;

Problem make_problem(std::string kind, Severity severity, Blocker blocker, VolumeId volume = 0) {
  return {.kind = std::move(kind),
          .severity = severity,
          .reason = std::move(blocker.reason),
          .command = std::move(blocker.command),
          .volumes = volume == 0 ? std::vector<VolumeId>() : std::vector{volume}};
}

std::optional<Problem> find_metadata_problem(const ZoneView& zone) {
  if (zone.catalog.get_phase() == LeaderPhase::kEmpty) {
    return Problem{.kind = "config_empty",
                   .severity = Severity::kCritical,
                   .reason = "the config store is empty, and waits for a bootstrap or a rebuild",
                   .action =
                       "If the store was lost, start the storage servers and rebuild it. Use the "
                       "command only in a new deployment",
                   .command = "catena config bootstrap"};
  }
  if (zone.catalog.get_phase() == LeaderPhase::kRolledBack) {
    return make_problem(
        "config_rolled_back", Severity::kCritical,
        {"the config store was lost or rolled back, so no chain changes", "catena config rebuild"});
  }
  if (zone.catalog.get_phase() == LeaderPhase::kVerifying && !find_survey_problem(zone)) {
    Problem problem =
        make_problem("config_starting", Severity::kCritical,
                     {"the config service has restarted and waits for a majority of the servers",
                      "catena config rebuild --force"});
    problem.action = "Start the storage servers. Use the command only if they are lost";
    return problem;
  }
  return std::nullopt;
}

Problem make_missed_server_problem(const ZoneView& zone, const std::vector<NodeId>& servers) {
  const bool has_missed_volume = std::ranges::any_of(
      servers, [&](NodeId id) { return zone.get_server(id).record.missed_volume_id() != 0; });
  Problem problem = make_problem(
      "config_rolled_back", Severity::kCritical,
      {fmt::format("{} that the last rebuild missed: {}",
                   has_missed_volume ? "servers hold volumes" : "blank disks have replaced disks",
                   format_nodes(servers)),
       "catena config rebuild"});
  if (!has_missed_volume) {
    problem.action = "Start them on their earlier disks. Use the command only if those are lost";
  }
  return problem;
}

void add_config_problems(const ZoneView& zone, Problems& problems) {
  if (std::optional<Problem> problem = find_metadata_problem(zone)) {
    problems.push_back(*std::move(problem));
  } else if (const auto servers = list_servers_awaiting_rebuild(zone.catalog); !servers.empty()) {
    problems.push_back(make_missed_server_problem(zone, servers));
  }
  if (const std::size_t count = count_suspended_credentials(zone.catalog.get_tenants());
      count != 0) {
    problems.push_back(
        make_problem("credentials_suspended", Severity::kCritical,
                     {fmt::format("the last rebuild has suspended {} credentials", count),
                      "catena credential resume --all"}));
    problems.back().action = "First revoke again those that were revoked since the store was saved";
    if (zone.catalog.get_cluster().has_lost_revocations()) {
      problems.back().action =
          "Some may have been revoked since the store was saved. Run `catena credential resume "
          "IDENTITY` or `catena credential revoke IDENTITY` for each";
      problems.back().command = "catena credential list";
    }
  }
  if (zone.catalog.is_commit_stalled()) {
    problems.push_back({.kind = "config_commit_overdue",
                        .reason = "a commit to etcd is overdue, and every change waits for it",
                        .action = "Check the disks and the network of the etcd members"});
  }
  const RecoverySettings settings = merge_settings(zone.options, zone.committed.get_cluster());
  for (const std::string& key : list_disabled_guards(settings)) {
    problems.push_back(make_problem(
        "guard_disabled", Severity::kWarning,
        {fmt::format("{}={} switches a guard off", key, *get_recovery_setting(settings, key)),
         fmt::format("catena recovery set {} {}", key, *get_recovery_setting({}, key))}));
  }
}

void add_format_problems(const ZoneView& zone, Problems& problems) {
  const Format format = zone.committed.get_format();
  if (format < kMaxFormat) {
    if (const auto nodes = zone.format_gate.list_awaited_nodes(zone.get_time()); !nodes.empty()) {
      problems.push_back(
          {.kind = "upgrade_incomplete",
           .severity = Severity::kNotice,
           .reason = fmt::format("the zone stays at format {} until {} support{} format {}",
                                 to_number(format), format_nodes(nodes),
                                 nodes.size() == 1 ? "s" : "", to_number(kMaxFormat)),
           .action = "Upgrade and start these nodes, or remove those that are retired",
           .nodes = nodes});
    }
  } else if (const auto nodes = zone.format_gate.list_nodes_below(format, zone.get_time());
             !nodes.empty()) {
    problems.push_back({.kind = "node_outdated",
                        .reason = fmt::format("the zone has format {} and refuses older nodes: {}",
                                              to_number(format), format_nodes(nodes)),
                        .action = "Upgrade and restart these nodes",
                        .nodes = nodes});
  }
}

// One command resumes all volumes, so it names every server that some volume may wait for.
std::string make_skip_command(const ZoneView& zone) {
  std::string command(kSkipCommand);
  for (const auto& [id, server] : zone.health.get_servers()) {
    if (is_skippable(server) && !zone.chains.get_inventory(id).volumes.empty()) {
      command += fmt::format(" {}", id);
    }
  }
  return command;
}

// Volumes that wait for the same reason share one problem.
void add_outages(const ZoneView& zone, std::uint64_t unavailable_count, Problems& problems) {
  const std::vector<VolumeId> without_copy =
      zone.scheduler.list_volumes_without_copy(kMaxExaminedVolumeCount);
  absl::btree_set<VolumeId> ids(without_copy.begin(), without_copy.end());
  for (const auto& [id, blocker] :
       zone.chains.blockers | std::views::take(kMaxExaminedVolumeCount)) {
    ids.insert(id);
  }
  Problems outages;
  Problem rest{.kind = "volume_unavailable",
               .severity = Severity::kCritical,
               .reason = "further volumes cannot serve I/O",
               .command = "catena volume list --unhealthy",
               .volume_count = unavailable_count};
  for (const VolumeId id : ids) {
    std::optional<Problem> outage = find_outage(zone, zone.get_volume(id));
    if (!outage) {
      rest.volume_count -= std::min<std::uint64_t>(rest.volume_count, 1);
      continue;
    }
    auto same = std::ranges::find_if(outages, [&](const Problem& entry) {
      return entry.reason == outage->reason && entry.action == outage->action;
    });
    if (same == outages.end() && outages.size() == kMaxProblemsPerKind) {
      rest.volumes.push_back(id);
      continue;
    }
    rest.volume_count -= std::min<std::uint64_t>(rest.volume_count, 1);
    same == outages.end() ? outages.push_back(*std::move(outage)) : same->volumes.push_back(id);
  }
  std::ranges::move(outages, std::back_inserter(problems));
  if (!rest.volumes.empty() || ids.size() >= kMaxExaminedVolumeCount) {
    problems.push_back(std::move(rest));
  }
}

std::optional<Problem> find_damage(const ZoneView& zone, const VolumeState& volume) {
  std::optional<Blocker> damage = explain_damage(zone, volume);
  if (!damage) {
    return std::nullopt;
  }
  const VolumeDamage blocks = zone.scheduler.describe_damage(volume.id);
  const bool is_readable = blocks.lost_blocks.empty() && blocks.unavailable_blocks.empty();
  return make_problem("volume_damaged", is_readable ? Severity::kWarning : Severity::kCritical,
                      *std::move(damage), volume.id);
}

std::optional<Problem> find_preserved_replica(const ZoneView& zone, VolumeId id) {
  const std::vector<NodeId> servers = zone.scheduler.list_preserved_replicas(id);
  if (servers.empty()) {
    return std::nullopt;
  }
  const proto::Volume& record = zone.get_volume(id).record.volume();
  const bool is_proven = record.data_loss().epoch() > get_accepted_loss_epoch(record);
  return Problem{
      .kind = "replica_preserved",
      .severity = is_proven ? Severity::kCritical : Severity::kWarning,
      .reason = fmt::format("the volume has continued without writes that {} holds{}, so that "
                            "replica is preserved",
                            format_nodes(servers),
                            is_proven ? "" : " and that were probably never acknowledged"),
      .action = fmt::format("To return to that replica and discard the later writes, see `catena "
                            "volume salvage {} --server {}`. The command discards it instead",
                            record.spec().name(), servers.front()),
      .command = fmt::format("catena volume confirm {} {} --accept-loss", record.spec().name(),
                             NodeId{record.members(0).server()}),
      .nodes = servers,
      .volumes = {id}};
}

void add_volume_problems(const ZoneView& zone, Problems& problems) {
  const std::vector<VolumeId> preserving = zone.scheduler.list_volumes_with_preserved_replica();
  for (const VolumeId id : preserving | std::views::take(kMaxProblemsPerKind)) {
    if (std::optional<Problem> problem = find_preserved_replica(zone, id)) {
      problems.push_back(*std::move(problem));
    }
  }
  const std::vector<VolumeId> damaged = zone.scheduler.list_damaged_volumes();
  for (const VolumeId id : damaged | std::views::take(kMaxProblemsPerKind)) {
    const VolumeState* volume = zone.find_volume(id);
    if (std::optional<Problem> problem =
            volume != nullptr ? find_damage(zone, *volume) : std::nullopt) {
      problems.push_back(*std::move(problem));
    }
  }
  // A slow server's own problem names the cause and the action.
  if (const std::optional<Advice> delay = zone.scheduler.find_heal_delay();
      delay && std::ranges::count(problems, "server_slow", &Problem::kind) == 0) {
    problems.push_back(make_problem(
        "recovery_slow", Severity::kWarning,
        {fmt::format("{}; for this volume, {}", delay->reason,
                     zone.scheduler.explain_volume(delay->volume_id, zone.get_time()))},
        delay->volume_id));
  }
  if (const std::optional<Advice> scrub = zone.scheduler.find_overdue_scrub()) {
    problems.push_back(make_problem("scrub_overdue", Severity::kWarning,
                                    {scrub->reason, scrub->command}, scrub->volume_id));
  }
  for (const Advice& advice : zone.scheduler.list_space_problems(kMaxProblemsPerKind)) {
    problems.push_back(make_problem("space", Severity::kWarning, {advice.reason, advice.command},
                                    advice.volume_id));
  }
  if (std::optional<Problem> problem = find_snapshot_space_problem(zone)) {
    problems.push_back(std::move(*problem));
  }
  for (const BlockedVolume& blocked : zone.scheduler.list_blocked_volumes(kMaxProblemsPerKind)) {
    problems.push_back(make_problem(
        "space", Severity::kWarning,
        {fmt::format("no server can take another copy of {}", format_size(blocked.needed_bytes)),
         "catena server add"},
        blocked.volume_id));
  }
  std::size_t import_count = 0;
  for (const VolumeId id :
       zone.catalog.get_incomplete_volumes() | std::views::take(kMaxExaminedVolumeCount)) {
    if (const VolumeState& volume = zone.get_volume(id);
        list_attached_gateways(zone.chains, volume).empty() &&
        !may_be_complete(zone.catalog, volume.record) && import_count++ < kMaxProblemsPerKind) {
      problems.push_back(
          make_problem("import_incomplete", Severity::kNotice,
                       {"its import has not finished, and no client writes to it",
                        "catena volume delete " + volume.record.volume().spec().name()},
                       id));
    }
  }
}

void add_drain_problems(const ZoneView& zone, Problems& problems) {
  std::size_t count = 0;
  for (const auto& [id, server] : zone.health.get_servers()) {
    if (std::optional<Blocker> drain =
            describe_drain_problem(server, zone.chains.get_inventory(id).volumes.size());
        drain && count++ < kMaxProblemsPerKind) {
      problems.push_back(make_problem("server_slow", Severity::kWarning, *std::move(drain)));
      problems.back().nodes = {id};
    }
  }
}

// Returns what the volume's copies are doing or waiting for.
Problem explain_copies(const ZoneView& zone, const VolumeState& volume) {
  if (std::optional<Problem> problem = find_metadata_problem(zone)) {
    return *std::move(problem);
  }
  if (awaits_member_report(zone, volume)) {
    return find_survey_problem(zone).value_or(Problem());
  }
  if (std::optional<Problem> outage = find_outage(zone, volume)) {
    return *std::move(outage);
  }
  if (std::optional<Problem> problem = find_preserved_replica(zone, volume.id)) {
    return *std::move(problem);
  }
  if (std::optional<Advice> advice = zone.scheduler.find_space_problem(volume.id)) {
    return {.reason = std::move(advice->reason), .command = std::move(advice->command)};
  }
  if (volume.change) {
    return {.reason = fmt::format("the chain is changing to epoch {}",
                                  volume.change->coordinator.get_epoch())};
  }
  Problem problem{.reason = zone.scheduler.explain_volume(volume.id, zone.get_time())};
  const MissingReplicas missing = find_missing_replicas(zone, volume);
  if (!missing.unreachable_servers.empty()) {
    problem.command = make_start_command(missing.unreachable_servers.front());
  }
  if (missing.servers.size() > missing.unreachable_servers.size() || missing.servers.size() > 1) {
    problem.reason = missing.description + "; " + problem.reason;
  }
  return problem;
}

// The flattenings that wait for the same reason share one problem.
void add_flattening_problems(const ZoneView& zone, Problems& problems) {
  std::map<std::string_view, std::vector<VolumeId>> volumes;
  for (const auto& [id, wait] : zone.catalog.get_snapshots().get_flattening_volumes()) {
    if (!wait.empty()) {
      const bool is_listed = volumes.size() < kMaxProblemsPerKind || volumes.contains(wait);
      volumes[is_listed ? std::string_view(wait) : "other reasons"].push_back(id);
    }
  }
  for (auto& [wait, ids] : volumes) {
    problems.push_back({.kind = "flattening_waits",
                        .severity = Severity::kNotice,
                        .reason = fmt::format("flattening waits: {}", wait),
                        .volumes = std::move(ids)});
  }
}

}  // namespace

std::optional<Problem> find_outage(const ZoneView& zone, const VolumeState& volume) {
  const auto blocker = zone.chains.blockers.find(volume.id);
  const bool has_copy = count_copies(zone, volume) != 0 || volume.record.volume().epoch() == 0;
  if (has_copy && blocker == zone.chains.blockers.end()) {
    return std::nullopt;
  }
  const MissingReplicas missing = find_missing_replicas(zone, volume);
  const std::string conditions = missing.servers.empty() ? "" : ": " + missing.description;
  Problem problem{.kind = "volume_unavailable",
                  .severity = Severity::kCritical,
                  .nodes = missing.servers,
                  .volumes = {volume.id}};
  if (blocker != zone.chains.blockers.end() &&
      (!blocker->second.command.empty() || find_rebuild_blocker(zone.chains, volume))) {
    problem.reason = blocker->second.reason;
    problem.command = blocker->second.command.starts_with(kSkipCommand) ? make_skip_command(zone)
                                                                        : blocker->second.command;
  } else if (has_copy) {
    problem.reason = blocker->second.reason + conditions;
    problem.command = "catena server add";
  } else if (zone.scheduler.is_merging(volume.id)) {
    problem.reason = zone.scheduler.explain_volume(volume.id, zone.get_time()) + conditions;
    return problem;
  } else if (const NodeId server = find_unverified_replica(volume); server != NodeId::kNone) {
    problem.reason = fmt::format(
        "no member is full, and {} may hold writes that `volume confirm` discarded under version "
        "0.1.0",
        server);
    problem.action =
        "If that command was never used on this volume, confirm the replica. Otherwise the "
        "discarded writes would replace later ones";
    problem.command = fmt::format("catena volume confirm {} {} --accept-loss",
                                  volume.record.volume().spec().name(), server);
  } else {
    problem.reason = "no full copy is reachable" + conditions;
    problem.action = "Put an old disk back or readmit a removed server. Otherwise see what remains";
    problem.command = "catena volume salvage " + volume.record.volume().spec().name();
  }
  if (!missing.unreachable_servers.empty()) {
    problem.action = fmt::format("Start {}, each with its disk. The volume then resumes by itself",
                                 format_nodes(missing.unreachable_servers));
    if (blocker == zone.chains.blockers.end() || blocker->second.command.empty()) {
      problem.command = make_start_command(missing.unreachable_servers.front());
    } else {
      problem.action += ". Use the command only if that is impossible";
    }
  }
  return problem;
}

void add_problems(const ZoneView& zone, admin::ClusterStatus& status) {
  Problems problems;
  add_config_problems(zone, problems);
  if (std::optional<Problem> survey = find_survey_problem(zone)) {
    problems.push_back(*std::move(survey));
  }
  if (status.volumes().unknown() == 0) {
    add_outages(zone, status.volumes().unavailable(), problems);
  }
  std::ranges::move(list_guest_problems(zone), std::back_inserter(problems));
  add_drain_problems(zone, problems);
  std::ranges::move(list_server_problems(zone), std::back_inserter(problems));
  add_volume_problems(zone, problems);
  // A store that lacks volumes would lack parents.
  if (std::optional<Problem> lost =
          find_metadata_problem(zone) ? std::nullopt : find_lost_parents(zone)) {
    problems.push_back(*std::move(lost));
  }
  add_format_problems(zone, problems);
  add_flattening_problems(zone, problems);
  for (const Problem& problem : problems) {
    *status.add_problems() = describe_problem(zone, problem);
  }
}

void explain_volume_state(const ZoneView& zone, const VolumeState& volume,
                          admin::VolumeExplanation& explanation) {
  Problem state = explain_copies(zone, volume);
  if (const std::optional<Problem> damage = find_damage(zone, volume)) {
    state.reason += ". Also, " + damage->reason;
    state.command = state.command.empty() ? damage->command : state.command;
  }
  const admin::Problem described = describe_problem(zone, state);
  explanation.set_reason(described.reason());
  explanation.set_action(described.action());
  explanation.set_command(described.command());
  explanation.set_warning(described.warning());
  *explanation.mutable_io() = zone.guests.get_volume_load(volume.id).describe();
  for (const Problem& cause : explain_guest_io(zone, volume)) {
    *explanation.add_causes() = describe_problem(zone, cause);
  }
}

}  // namespace catena::config
