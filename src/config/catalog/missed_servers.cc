#include "config/catalog/missed_servers.h"

namespace catena::config {

std::vector<NodeId> list_missed_servers(const Catalog& catalog) {
  std::vector<NodeId> servers;
  for (const auto& [id, server] : catalog.get_servers()) {
    if (is_missed_server(server.record) && server.record.mode() != proto::ServerRecord::REMOVED) {
      servers.push_back(id);
    }
  }
  return servers;
}

std::vector<NodeId> list_servers_awaiting_rebuild(const Catalog& catalog) {
  std::vector<NodeId> servers = list_missed_servers(catalog);
  std::erase_if(servers, [&](NodeId id) {
    const proto::ServerRecord& record = catalog.get_servers().at(id).record;
    return record.missed_volume_id() == 0 && !is_missed_disk_absent(record);
  });
  return servers;
}

void record_return(proto::ServerRecord& record, const proto::Registration& registration) {
  if (!is_missed_server(record)) {
    return;
  }
  // A disk that no leader has commanded has no revision.
  const bool is_blank =
      registration.highest_revision() == 0 ||
      (is_missed_disk_absent(record) && registration.disk_id() == record.disk_id());
  record.set_is_missed_by_rebuild(is_blank);
  record.set_is_blank_since_rebuild(is_blank);
  record.clear_missed_volume_id();  // Its replicas may set it again, in the same commit.
}

void release_last_blank_server(Catalog& catalog) {
  std::vector<NodeId> servers;
  for (const auto& [id, server] : catalog.get_servers()) {
    if (is_missed_server(server.record) || server.record.is_blank_since_rebuild()) {
      servers.push_back(id);
    }
  }
  if (servers.size() == 1 && is_missed_disk_absent(catalog.get_servers().at(servers[0]).record)) {
    catalog.change_server(servers[0],
                          [](proto::ServerRecord& record) { record.clear_is_missed_by_rebuild(); });
  }
}

}  // namespace catena::config
