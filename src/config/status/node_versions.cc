#include "config/status/node_versions.h"

#include <map>

#include "base/version.h"

namespace catena::config {

void add_versions(const ZoneView& zone, admin::ClusterStatus& status) {
  std::map<std::string, std::vector<NodeId>> nodes{{kVersion, {zone.options.self}}};
  for (const NodeId id : zone.options.peers) {
    nodes[zone.format_gate.get_version(id)].push_back(id);
  }
  for (const auto& [id, record] : zone.committed.get_gateways()) {
    const auto gateway = zone.guests.gateways.find(id);
    nodes[gateway == zone.guests.gateways.end() ? "" : gateway->second.version].push_back(id);
  }
  for (const auto& [id, record] : zone.committed.get_servers()) {
    if (record.mode() != proto::ServerRecord::REMOVED) {
      nodes[record.version()].push_back(id);
    }
  }
  for (const auto& [version, ids] : nodes) {
    admin::NodeVersion& entry = *status.add_versions();
    entry.set_version(version);
    for (const NodeId id : ids) {
      entry.add_nodes(format_node_id(id));
    }
  }
}

}  // namespace catena::config
