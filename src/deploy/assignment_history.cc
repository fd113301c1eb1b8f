#include "deploy/assignment_history.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "admin/admin_client.h"
#include "base/assign_or_return.h"
#include "base/host_and_port.h"
#include "settings/cluster_config.h"

namespace catena {

RemovedServers list_removed_servers(const std::filesystem::path& cluster_file) {
  // `init` also runs before the first start, and to replace a config host during an outage.
  constexpr Duration kQueryTimeout = 3s;
  CATENA_ASSIGN_OR_RETURN(const ClusterConfig cluster, load_cluster_config(cluster_file));
  CATENA_ASSIGN_OR_RETURN(AdminClient client, AdminClient::create(cluster));
  admin::Request request;
  request.mutable_list_servers();
  CATENA_ASSIGN_OR_RETURN(const admin::Response response, client.call(request, kQueryTimeout));
  std::set<NodeId> servers;
  for (const admin::ServerInfo& info : response.server_list().servers()) {
    if (info.mode() == "removed") {
      CATENA_ASSIGN_OR_RETURN(const NodeId id, parse_node_id(info.id()));
      servers.insert(id);
    }
  }
  return servers;
}

void retire_removed_servers(const Inventory& inventory, const std::set<NodeId>& removed,
                            std::vector<NodeAssignment>& assignments) {
  std::vector<NodeAssignment*> retired;
  for (NodeAssignment& node : assignments) {
    if (removed.contains(node.id) && !std::exchange(node.is_retired, true)) {
      retired.push_back(&node);
    }
  }
  for (NodeAssignment* node : retired) {
    const auto host = std::ranges::find(inventory.hosts, node->host_name, &Host::name);
    if (host == inventory.hosts.end() || node->slot.starts_with('/')) {
      continue;
    }
    const std::vector<std::string> slots = list_server_slots(*host);
    const auto surplus = std::ranges::find_if(assignments, [&](const NodeAssignment& entry) {
      return entry.host_name == host->name && entry.slot.starts_with("server ") &&
             !entry.is_retired && std::ranges::count(slots, entry.slot) == 0;
    });
    if (surplus != assignments.end() && std::ranges::count(slots, node->slot) != 0) {
      std::swap(surplus->slot, node->slot);
    }
  }
}

Status restore_retired_nodes(const Inventory& inventory, const RemovedServers& answer,
                             const std::set<NodeId>& removed,
                             std::vector<NodeAssignment>& assignments) {
  std::vector<NodeAssignment> planned = assignments;
  CATENA_RETURN_IF_ERROR(plan_nodes(inventory, planned));
  const auto newest_first = assignments | std::views::reverse;
  for (const NodeAssignment& node : planned) {
    const auto previous = std::ranges::find_if(newest_first, [&](const NodeAssignment& entry) {
      return entry.host_name == node.host_name && entry.slot == node.slot;
    });
    // `node` may be a server that has moved to the path of a retired one.
    const bool is_new = std::ranges::count(assignments, node.id, &NodeAssignment::id) == 0;
    if (!is_new || previous == newest_first.end() || !previous->is_retired) {
      continue;
    }
    if (get_role(node.id) == Role::kStorage && !answer && !removed.contains(previous->id)) {
      return make_error(answer.error().code,
                        "'{}' of host '{}' was {} before, and the cluster cannot say whether that "
                        "server was removed: {}; if it was not, delete its {} in nodes.toml",
                        node.slot, node.host_name, previous->id, answer.error().message,
                        previous->port_number == 0 ? "entry" : "`retired = true`");
    }
    previous->is_retired = removed.contains(previous->id);
  }
  return {};
}

void mark_unrecorded_retirements(
    const std::function<std::filesystem::path(const NodeAssignment&)>& get_node_file,
    std::vector<NodeAssignment>& assignments) {
  const auto has_file = [&](const NodeAssignment& node) {
    std::error_code error;
    return exists(get_node_file(node), error);
  };
  // A directory that was restored from a backup has no generated files.
  if (std::ranges::none_of(assignments, has_file)) {
    return;
  }
  for (NodeAssignment& node : assignments) {
    node.is_retired |=
        get_role(node.id) == Role::kStorage && node.port_number == 0 && !has_file(node);
  }
}

void restore_port_numbers(
    const std::function<std::filesystem::path(const NodeAssignment&)>& get_node_file,
    std::vector<NodeAssignment>& assignments) {
  std::map<std::pair<std::string, std::uint32_t>, NodeAssignment*> servers_by_port;
  for (NodeAssignment& assignment : assignments) {
    if (get_role(assignment.id) != Role::kStorage || assignment.port_number != 0) {
      continue;
    }
    if (const Result<NodeConfig> config = load_node_config(get_node_file(assignment))) {
      const std::uint32_t port = parse_host_and_port(config->listen_address).value().port;
      servers_by_port[{assignment.host_name, port}] = &assignment;
    }
  }
  // That version numbered the servers of a host without gaps.
  std::map<std::string, std::uint32_t> server_counts;
  for (const auto& [key, assignment] : servers_by_port) {
    assignment->port_number = ++server_counts[key.first];
  }
}

}  // namespace catena
