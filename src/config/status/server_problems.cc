#include "config/status/server_problems.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <ranges>

#include "base/units.h"

namespace catena::config {
namespace {

// A blank disk is found through the volumes that still name its predecessor.
constexpr std::size_t kVolumesCheckedPerServer = 4;

struct Holder {
  NodeId server;
  std::uint64_t disk_id;
  bool is_full_member;
};

std::vector<Holder> list_holders(const proto::Volume& volume) {
  std::vector<Holder> holders;
  for (const proto::Member& member : volume.members()) {
    holders.push_back({NodeId{member.server()}, member.disk_id(), member.is_full()});
  }
  for (const proto::RetainedReplica& retained : volume.retained()) {
    holders.push_back({NodeId{retained.server()}, retained.disk_id(), false});
  }
  return holders;
}

std::string format_seconds(Duration duration) {
  return format_duration(
      std::chrono::round<std::chrono::seconds>(std::max<Duration>(duration, 0s)));
}

bool has_blank_disk(const ZoneView& zone, const ServerState& server) {
  return std::ranges::any_of(
      zone.chains.get_inventory(server.id).volumes | std::views::take(kVolumesCheckedPerServer),
      [&](VolumeId id) {
        const proto::Member* member = find_member(zone.get_volume(id).record.volume(), server.id);
        return member != nullptr && !zone.get_volume(id).record.volume().is_deleted() &&
               has_other_disk(server, member->disk_id());
      });
}

// A delayed heartbeat of a dead process causes at most one brief series.
bool has_two_processes(const ServerState& server, TimePoint now) {
  return now - server.last_duplicate_time < kDuplicateProcessWindow &&
         server.last_duplicate_time - server.first_duplicate_time > kDuplicateProcessWindow / 2;
}

std::string describe_copy_start(const ZoneView& zone, TimePoint replacement_time) {
  const TimePoint now = zone.get_time();
  if (replacement_time <= now) {
    return {};
  }
  const RecoveryStatus status = zone.scheduler.get_status();
  if (!status.heal_deadline && !status.withdrawn_heal_deadline && status.operator_wait_count != 0) {
    return {};
  }
  const std::uint64_t count = status.volume_counts_by_copies[1];
  const TimePoint second_copy_time = status.second_copy_time.value_or(now);
  const std::string delay = format_seconds(replacement_time - now);
  if (count == 0 || second_copy_time >= replacement_time) {
    return "; new copies start in " + delay;
  }
  return fmt::format(
      "; a second copy of {} volume{} with one {}, and the other copies start in {}", count,
      count == 1 ? "" : "s",
      second_copy_time > now ? "starts within " + format_seconds(second_copy_time - now) : "is due",
      delay);
}

Problem describe_unreachable_servers(const ZoneView& zone, std::vector<NodeId> servers) {
  TimePoint silence_start = kDistantPast;
  TimePoint replacement_time = kNever;
  for (const NodeId id : servers) {
    silence_start = std::max(silence_start, zone.get_server(id).liveness_time);
    replacement_time = std::min(replacement_time, zone.scheduler.get_replacement_time(id));
  }
  const bool is_single = servers.size() == 1;
  const TimePoint now = zone.get_time();
  return {.kind = "server_unreachable",
          .reason = fmt::format(
              "{} {} been unreachable for {}{}", format_nodes(servers), is_single ? "has" : "have",
              format_seconds(now - std::max(silence_start, zone.catalog.start_time)),
              describe_copy_start(zone, replacement_time)),
          .action = fmt::format("Start {} on its host, or repair the network. If it will not "
                                "return, run `catena server remove {}`",
                                is_single ? "it" : "each", servers.front()),
          .command = make_start_command(servers.front()),
          .nodes = std::move(servers)};
}

void add_volumes(const ZoneView& zone, Problem& problem) {
  absl::btree_set<VolumeId> ids;
  for (const NodeId id : problem.nodes) {
    const absl::btree_set<VolumeId>& volumes = zone.chains.get_inventory(id).volumes;
    ids.insert(volumes.begin(), volumes.end());
    if (problem.nodes.size() > kMaxNamedCount && ids.size() >= kMaxNamedCount) {
      // The union over hundreds of servers would take milliseconds.
      const RecoveryStatus status = zone.scheduler.get_status();
      problem.volume_count = status.volume_count - status.healthy_volume_count;
      break;
    }
  }
  problem.volumes.assign(ids.begin(), ids.end());
}

}  // namespace

std::string_view get_replica_condition(const ServerState& server, std::uint64_t disk_id) {
  if (server.record.mode() == proto::ServerRecord::REMOVED) {
    return "removed";
  }
  if (server.heartbeat.is_disk_failed()) {
    return "disk_failed";
  }
  if (has_other_disk(server, disk_id)) {
    return "disk_blank";
  }
  return is_reachable(server) ? "ok" : "unreachable";
}

std::vector<Problem> list_server_problems(const ZoneView& zone) {
  std::vector<NodeId> unreachable;
  std::vector<NodeId> in_maintenance;
  std::vector<NodeId> failed;
  std::vector<NodeId> hung;
  std::vector<NodeId> blank;
  std::vector<NodeId> duplicated;
  for (const auto& [id, record] : zone.committed.get_servers()) {
    const ServerState& server = zone.get_server(id);
    const std::string_view condition = get_replica_condition(server, server.record.disk_id());
    if (has_two_processes(server, zone.get_time())) {
      duplicated.push_back(id);
    } else if (condition == "disk_failed") {
      failed.push_back(id);
    } else if (condition == "unreachable" && server.heartbeat.is_disk_hung() &&
               !server.is_connection_closed) {
      hung.push_back(id);
    } else if (condition == "unreachable" && is_unreachable(server)) {
      (record.mode() == proto::ServerRecord::MAINTENANCE ? in_maintenance : unreachable)
          .push_back(id);
    } else if (condition == "ok" &&
               zone.chains.get_inventory(server.id).inactive_chain_count != 0 &&
               has_blank_disk(zone, server)) {
      blank.push_back(id);
    }
  }
  std::vector<Problem> problems;
  if (!unreachable.empty()) {
    problems.push_back(describe_unreachable_servers(zone, std::move(unreachable)));
  }
  if (!duplicated.empty()) {
    problems.push_back(
        {.kind = "server_started_twice",
         .reason = fmt::format("two processes run as {} and displace each other",
                               format_nodes(duplicated)),
         .action = "Stop the process that was started from a copy of the node's files",
         .nodes = duplicated});
  }
  if (!failed.empty()) {
    problems.push_back({.kind = "server_disk_failed",
                        .reason = fmt::format("the disk of {} has failed", format_nodes(failed)),
                        .action = fmt::format(
                            "Restart the server, which may recover its store. If it fails again, "
                            "replace the disk, or run `catena server remove {}`",
                            failed.front()),
                        .nodes = failed});
  }
  if (!hung.empty()) {
    problems.push_back(
        {.kind = "server_disk_hung",
         .reason = fmt::format(
             "a sync or read of the disk of {} hangs, so its replicas count as unreachable",
             format_nodes(hung)),
         .action = fmt::format("Check the disk. If it is lost, run `catena server remove {}`",
                               hung.front()),
         .nodes = hung});
  }
  if (!blank.empty()) {
    problems.push_back(
        {.kind = "server_disk_blank",
         .reason = fmt::format("{} has started on a blank disk, so its replicas are copied again",
                               format_nodes(blank)),
         .action = "If its old disk still exists, stop the server and put that disk back",
         .nodes = blank});
  }
  if (!in_maintenance.empty()) {
    problems.push_back(
        {.kind = "server_in_maintenance",
         .severity = Severity::kNotice,
         .reason = fmt::format("{}: down for maintenance, and not replaced",
                               format_nodes(in_maintenance)),
         .command = fmt::format("catena server maintenance {} off", in_maintenance.front()),
         .nodes = in_maintenance});
  }
  for (Problem& problem : problems) {
    add_volumes(zone, problem);
  }
  return problems;
}

MissingReplicas find_missing_replicas(const ZoneView& zone, const VolumeState& volume) {
  std::vector<Holder> holders = list_holders(volume.record.volume());
  std::ranges::sort(holders, {}, [](const Holder& holder) {
    return std::pair(!holder.is_full_member, holder.server);
  });
  MissingReplicas missing;
  std::vector<std::string> conditions;
  for (const Holder& holder : holders) {
    const std::string_view condition =
        get_replica_condition(zone.get_server(holder.server), holder.disk_id);
    if (condition == "ok") {
      continue;
    }
    static const std::map<std::string_view, std::string_view> texts = {
        {"unreachable", "is unreachable"},
        {"disk_failed", "has a failed disk"},
        {"disk_blank", "has started on a blank disk"},
        {"removed", "was removed"}};
    conditions.push_back(fmt::format("{} {}", holder.server, texts.at(condition)));
    missing.servers.push_back(holder.server);
    if (condition == "unreachable") {
      missing.unreachable_servers.push_back(holder.server);
    }
  }
  missing.description = absl::StrJoin(conditions, ", ");
  return missing;
}

std::vector<VolumeId> list_last_copies(const ZoneView& zone, const ServerState& server) {
  std::vector<VolumeId> ids;
  for (const VolumeId id : zone.chains.get_inventory(server.id).volumes) {
    const proto::Volume& volume = zone.get_volume(id).record.volume();
    const std::vector<Holder> holders = list_holders(volume);
    // A store that has failed reports no coverage, and may open at the next start.
    const auto is_own_copy = [&](const Holder& holder) {
      return holder.server == server.id && !is_disk_gone(server, holder.disk_id) &&
             (holder.is_full_member || server.heartbeat.is_disk_failed());
    };
    const auto is_other_copy = [&](const Holder& holder) {
      return holder.server != server.id && holder.is_full_member &&
             !is_disk_lost(zone.get_server(holder.server), holder.disk_id);
    };
    if (!volume.is_deleted() && std::ranges::any_of(holders, is_own_copy) &&
        std::ranges::none_of(holders, is_other_copy)) {
      ids.push_back(id);
    }
  }
  return ids;
}

}  // namespace catena::config
