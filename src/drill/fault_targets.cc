#include "drill/fault_targets.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <map>
#include <set>

#include "drill/record.h"
#include "recovery/types.h"

namespace catena::drill {
namespace {

bool is_target(const admin::ChainMemberInfo& member, const std::set<std::string>& targets) {
  return targets.contains(member.server()) || targets.contains(member.rack());
}

bool loses_all_copies(const admin::VolumeInfo& volume, const std::set<std::string>& targets) {
  return std::ranges::all_of(volume.chain(), [&](const admin::ChainMemberInfo& member) {
    return member.state() != "full" || !member.reachable() || is_target(member, targets);
  });
}

// A block that is overwritten between the rejoin and the end of the catch-up needs no copy.
void record_missed_blocks(const std::vector<bench::BlockWrite>& write_log, Duration rejoin_time,
                          Duration catch_up_time, WrittenBlocks& missed_blocks) {
  absl::flat_hash_map<std::uint32_t, Duration> last_write_times;
  for (const bench::BlockWrite write : write_log) {
    if (const Duration time = write.time_ms * 1ms; time < catch_up_time) {
      last_write_times[write.block] = time;
    }
  }
  for (const auto& [block, time] : last_write_times) {
    if (time < rejoin_time) {
      missed_blocks.record(time);
    }
  }
}

}  // namespace

NodeNames shuffle_servers(const admin::ClusterStatus& status, const NodeNames& allowed_servers,
                          TargetChoice choice, std::mt19937_64& random) {
  std::map<std::string, NodeNames> units;
  for (const admin::ServerInfo& server : status.server_list()) {
    if (server.state() == "up" && server.mode() == "active" &&
        (allowed_servers.empty() || std::ranges::count(allowed_servers, server.id()) > 0)) {
      units[choice == TargetChoice::kWholeRacks ? server.rack() : server.id()].push_back(
          server.id());
    }
  }
  std::vector<std::pair<std::string, NodeNames>> shuffled_units(units.begin(), units.end());
  std::ranges::shuffle(shuffled_units, random);
  NodeNames candidates;
  for (const auto& [name, servers] : shuffled_units) {
    candidates.insert(candidates.end(), servers.begin(), servers.end());
  }
  return candidates;
}

Result<NodeNames> select_targets(const NodeNames& candidates, VolumeInfos volumes,
                                 std::size_t count, TargetChoice choice) {
  std::set<std::string> targets;
  const auto is_lost = [&](const admin::VolumeInfo& volume) {
    return loses_all_copies(volume, targets);
  };
  for (auto server = candidates.begin(); server != candidates.end() && targets.size() < count;
       ++server) {
    targets.insert(*server);
    if (choice == TargetChoice::kKeepOneCopy && std::ranges::any_of(volumes, is_lost)) {
      targets.erase(*server);
    }
  }
  if (targets.empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "none of the {} eligible servers can fail without losing a volume",
                      candidates.size());
  }
  return NodeNames(targets.begin(), targets.end());
}

void update_labels(VolumeInfos volumes, std::string_view prefix, const NodeNames& targets,
                   std::vector<bench::VolumeLabel>& labels) {
  const std::set<std::string> names(targets.begin(), targets.end());
  for (const admin::VolumeInfo& volume : volumes) {
    const bool has_target = std::ranges::any_of(
        volume.chain(),
        [&](const admin::ChainMemberInfo& member) { return is_target(member, names); });
    if (const auto index = parse_volume_index(volume.name(), prefix);
        index && *index < labels.size() && has_target) {
      bench::VolumeLabel& label = labels[*index];
      label.group = std::max<std::uint32_t>(label.group,
                                            loses_all_copies(volume, names) ? kIsolated : kTouched);
      label.logs_writes = true;
    }
  }
}

WrittenBlocks take_missed_blocks(bench::Report& load, std::int64_t origin, VolumeInfos volumes,
                                 const NodeNames& targets) {
  const std::set<std::string> names(targets.begin(), targets.end());
  absl::flat_hash_map<std::string, std::vector<bench::BlockWrite>> write_logs;
  for (bench::VolumeReport& volume : load.volumes) {
    write_logs[volume.name] = std::exchange(volume.write_log, {});
  }
  const auto to_relative = [&](double time) {
    return from_seconds(time - static_cast<double>(origin));
  };
  WrittenBlocks missed_blocks;
  for (const admin::VolumeInfo& volume : volumes) {
    for (const admin::ChainMemberInfo& member : volume.chain()) {
      if (is_target(member, names) && member.rejoin_time() > 0) {
        record_missed_blocks(write_logs[volume.name()], to_relative(member.rejoin_time()),
                             to_relative(std::max(member.rejoin_time(), member.catch_up_time())),
                             missed_blocks);
      }
    }
  }
  return missed_blocks;
}

}  // namespace catena::drill
