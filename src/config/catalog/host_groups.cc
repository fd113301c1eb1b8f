#include "config/catalog/host_groups.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "base/host_and_port.h"

namespace catena::config {

std::vector<NodeId> assign_host_groups(std::map<NodeId, ServerEntry>& servers) {
  // A disjoint-set forest, whose roots are the lowest ids and have no entry.
  absl::flat_hash_map<NodeId, NodeId> parents;
  const auto find_root = [&parents](NodeId id) {
    for (auto entry = parents.find(id); entry != parents.end(); entry = parents.find(id)) {
      id = entry->second;
    }
    return id;
  };
  using FirstServers = absl::flat_hash_map<std::string, NodeId>;
  const auto join_group = [&](FirstServers& first_servers, const std::string& key, NodeId id) {
    const NodeId root = find_root(id);
    const NodeId other_root = find_root(first_servers.try_emplace(key, id).first->second);
    if (!key.empty() && root != other_root) {
      parents[std::max(root, other_root)] = std::min(root, other_root);
    }
  };
  FirstServers by_name;
  FirstServers by_address;
  for (const auto& [id, server] : servers) {
    const Result<HostAndPort> address = parse_host_and_port(server.record.address());
    join_group(by_name, server.record.host(), id);
    join_group(by_address, address ? address->host : "", id);
  }
  std::vector<NodeId> changed_servers;
  for (auto& [id, server] : servers) {
    // The scheduler takes an empty name for the server's own id.
    const NodeId root = find_root(id);
    const std::string group = root == id ? "" : format_node_id(root);
    if (std::exchange(server.host_group, group) != group) {
      changed_servers.push_back(id);
    }
  }
  return changed_servers;
}

}  // namespace catena::config
