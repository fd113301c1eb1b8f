#include "config/catalog/missed_servers.h"

#include "config/common/admin_operation.h"
#include "config/common/node_list.h"
#include "recovery/types.h"

namespace catena::config {
namespace {

// A chain has two members, and one that has reported from its disk would have named the volume.
std::vector<NodeId> list_possible_holders(const MetadataState& committed) {
  std::vector<NodeId> servers;
  std::size_t unknown_count = 0;
  bool has_reported_volume = false;
  for (const auto& [id, record] : committed.get_servers()) {
    unknown_count += is_missed_server(record) || record.is_blank_since_rebuild() ? 1 : 0;
    if (is_missed_server(record) && record.mode() != proto::ServerRecord::REMOVED) {
      servers.push_back(id);
      has_reported_volume |= record.missed_volume_id() != 0;
    }
  }
  return has_reported_volume || unknown_count >= kMinMemberCount ? servers : std::vector<NodeId>();
}

bool is_released_since_rebuild(const MetadataState& committed, const std::string& name) {
  const auto entry = committed.get_deleted_names().find(name);
  return entry != committed.get_deleted_names().end() &&
         entry->second.rebuild_time() == committed.get_cluster().rebuild_time();
}

}  // namespace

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

Result<VolumeId> find_known_volume_id(const MetadataState& committed, const VolumeNames& names,
                                      const std::string& name) {
  Result<VolumeId> id = find_volume_id(names, name);
  if (id || is_released_since_rebuild(committed, name)) {
    return id;
  }
  const std::vector<NodeId> servers = list_possible_holders(committed);
  return servers.empty()
             ? id
             : make_error(ErrorCode::kFailedPrecondition,
                          "volume {} is unknown, but may be on servers that the last rebuild "
                          "missed ({}); start them and see `catena status`, or remove them",
                          quote_text(name), format_nodes(servers));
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
