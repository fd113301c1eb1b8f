#include "deploy/node_changes.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <map>

#include "base/units.h"

namespace catena {
namespace {

constexpr std::size_t kMaxNamedRemovalCount = 10;

bool is_device_slot(const std::string& slot) { return slot.starts_with('/'); }

std::map<std::string_view, std::string> get_locations(const NodeConfig& config,
                                                      const std::filesystem::path& directory) {
  return {{"address", config.listen_address + config.gateway.nbd_tls_address},
          {"capacity", format_size(config.storage.capacity_bytes)},
          {"data_directory",
           std::filesystem::absolute(directory / config.data_directory).lexically_normal()},
          {"device", config.storage.device},
          {"rack", config.rack},
          {"row", config.row}};
}

std::string describe_differences(const std::filesystem::path& node_file, const NodeConfig& config) {
  // A directory that was restored from a backup has no generated files.
  const Result<NodeConfig> old_config = load_node_config(std::filesystem::absolute(node_file));
  if (!old_config) {
    return {};
  }
  const auto old_values = get_locations(*old_config, node_file.parent_path());
  std::vector<std::string> differences;
  for (const auto& [key, value] : get_locations(config, node_file.parent_path())) {
    if (value != old_values.at(key)) {
      differences.push_back(fmt::format("{} from '{}' to '{}'", key, old_values.at(key), value));
    }
  }
  return absl::StrJoin(differences, ", ");
}

}  // namespace

std::vector<NodeChange> list_node_changes(
    const std::vector<NodeAssignment>& old_assignments, const std::vector<PlannedNode>& nodes,
    const std::function<std::filesystem::path(const NodeAssignment&)>& get_node_file) {
  std::map<std::pair<NodeId, std::string>, const NodeAssignment*> old_nodes;
  for (const NodeAssignment& assignment : old_assignments) {
    if (!assignment.is_retired) {
      old_nodes[{assignment.id, assignment.host_name}] = &assignment;
    }
  }
  std::vector<NodeChange> changes;
  for (const PlannedNode& node : nodes) {
    const NodeId id = node.config.id;
    if (const auto old_node = old_nodes.extract({id, node.host_name}); !old_node) {
      changes.push_back({NodeChange::Kind::kAdd, id, node.host_name, node.config.storage.device});
    } else if (std::string detail =
                   describe_differences(get_node_file(*old_node.mapped()), node.config);
               !detail.empty()) {
      changes.push_back({NodeChange::Kind::kChange, id, node.host_name, std::move(detail)});
    }
  }
  for (const auto& [key, assignment] : old_nodes) {
    changes.push_back({NodeChange::Kind::kRemove, assignment->id, assignment->host_name,
                       is_device_slot(assignment->slot) ? assignment->slot : ""});
  }
  return changes;
}

Status check_removals(const std::vector<NodeChange>& changes,
                      const std::vector<std::string>& removals,
                      const std::set<NodeId>& removed_servers) {
  std::vector<const NodeChange*> refused;
  for (const NodeChange& change : changes) {
    if (change.kind == NodeChange::Kind::kRemove &&
        std::ranges::count(removals, format_node_id(change.id)) == 0 &&
        std::ranges::count(removals, change.host_name) == 0) {
      if (removed_servers.contains(change.id)) {
        return make_error(
            ErrorCode::kFailedPrecondition,
            "{0} on {1} was removed from the cluster, so nothing was written; pass `--remove {0}` "
            "to `catena init` to retire it, and a server that the inventory has in its place gets "
            "a new id, or readmit it with `catena server add {0}`",
            change.id, change.host_name);
      }
      refused.push_back(&change);
    }
  }
  if (refused.empty()) {
    return {};
  }
  std::vector<std::string> names;
  for (std::size_t index = 0; index < std::min(refused.size(), kMaxNamedRemovalCount); ++index) {
    names.push_back(fmt::format("{} on {}", refused[index]->id, refused[index]->host_name));
  }
  const NodeChange& first = *refused.front();
  return make_error(
      ErrorCode::kFailedPrecondition,
      "the inventory lacks {}{}, so nothing was written; correct it, or pass `--remove {}` to "
      "`catena init` to delete the files of a retired node{}",
      fmt::join(names, ", "),
      refused.size() > names.size() ? fmt::format(" and {} more", refused.size() - names.size())
                                    : "",
      first.id,
      first.detail.empty() ? ""
                           : fmt::format(", or `--new-device {}=PATH` if {} has a new path",
                                         first.id, first.detail));
}

Status change_devices(const Inventory& inventory, const std::vector<std::string>& device_changes,
                      std::vector<NodeAssignment>& assignments) {
  for (const std::string& text : device_changes) {
    const auto [id, path] =
        std::pair<std::string, std::string>(absl::StrSplit(text, absl::MaxSplits('=', 1)));
    const auto server = std::ranges::find_if(assignments, [&](const NodeAssignment& entry) {
      return format_node_id(entry.id) == id && !entry.is_retired && is_device_slot(entry.slot);
    });
    if (server == assignments.end()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "invalid --new-device '{}': '{}' is not a server with a device", text, id);
    }
    const auto host = std::ranges::find(inventory.hosts, server->host_name, &Host::name);
    if (host == inventory.hosts.end() || std::ranges::count(host->devices, path) == 0) {
      return make_error(ErrorCode::kInvalidArgument,
                        "invalid --new-device '{}': host '{}' has no device '{}' in the inventory",
                        text, server->host_name, path);
    }
    server->slot = path;
  }
  // Two servers may exchange their paths in one run.
  std::map<std::pair<std::string, std::string>, NodeId> holders;
  for (const NodeAssignment& entry : assignments) {
    if (device_changes.empty() || entry.is_retired) {
      continue;
    }
    if (const auto [holder, is_new] = holders.try_emplace({entry.host_name, entry.slot}, entry.id);
        !is_new) {
      return make_error(ErrorCode::kInvalidArgument,
                        "invalid --new-device: {} and {} would both use '{}'", holder->second,
                        entry.id, entry.slot);
    }
  }
  return {};
}

std::string format_node_change(const NodeChange& change, bool is_dry_run) {
  constexpr auto kVerbs = std::to_array<std::pair<std::string_view, std::string_view>>(
      {{"Added", "Would add"}, {"Changed", "Would change"}, {"Removed", "Would remove"}});
  const auto& [applied_verb, planned_verb] = kVerbs.at(std::to_underlying(change.kind));
  const bool has_detail =
      !change.detail.empty() && (is_dry_run || change.kind != NodeChange::Kind::kAdd);
  return fmt::format("{} {} on {}{}", is_dry_run ? planned_verb : applied_verb, change.id,
                     change.host_name, has_detail ? ": " + change.detail : "");
}

}  // namespace catena
