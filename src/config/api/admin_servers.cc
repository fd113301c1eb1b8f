#include "config/api/admin_servers.h"

#include <algorithm>

#include "base/assign_or_return.h"
#include "config/chains/inventory.h"
#include "config/status/admin_reports.h"
#include "config/status/server_problems.h"

namespace catena::config {
namespace {

using Mode = proto::ServerRecord::Mode;

constexpr std::size_t kMaxServerFieldLength = 255;

Result<NodeId> parse_server_id(const std::string& name) {
  CATENA_ASSIGN_OR_RETURN(const NodeId id, parse_node_id(name));
  if (get_role(id) != Role::kStorage) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not a storage server", id);
  }
  return id;
}

Result<ServerState*> find_server(Zone& zone, const std::string& name) {
  CATENA_ASSIGN_OR_RETURN(const NodeId id, parse_server_id(name));
  const auto entry = zone.servers.find(id);
  if (entry == zone.servers.end()) {
    return make_error(ErrorCode::kNotFound, "server {} does not exist", id);
  }
  return &entry->second;
}

Result<ServerState*> find_unremoved_server(Zone& zone, const std::string& name) {
  CATENA_ASSIGN_OR_RETURN(ServerState * server, find_server(zone, name));
  if (server->record.mode() == proto::ServerRecord::REMOVED) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{0} has been removed; `catena server add {0}` readmits it", server->id);
  }
  return server;
}

admin::Response set_mode(Zone& zone, ServerState& server, Mode mode) {
  zone.set_server_mode(server, mode);
  admin::Response response;
  *response.mutable_server() = describe_server(zone, server.record, server);
  return response;
}

// Returns a volume that has no reachable full member other than `server`.
const VolumeState* find_dependent_volume(Zone& zone, const ServerState& server) {
  for (const VolumeId id : server.volumes) {
    const VolumeState& volume = zone.get_volume(id);
    const proto::Member* member = find_member(volume.record.volume(), server.id);
    if (member != nullptr && member->is_full() && count_copies(zone, volume) == 1) {
      return &volume;
    }
  }
  return nullptr;
}

// No record shows that the replicas are needed, so a drain would leave them on `server`.
Status check_no_missed_replica(const ServerState& server) {
  if (server.record.is_missed_by_rebuild()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} may hold volumes that `catena config rebuild` has missed; start it, or "
                      "remove it with --force if its disk is lost",
                      server.id);
  }
  if (server.record.missed_volume_id() != 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} holds data of the volume with id={} that the last rebuild missed; run "
                      "`catena config rebuild` while it is up",
                      server.id, server.record.missed_volume_id());
  }
  return {};
}

}  // namespace

AdminResult add_server(Zone& zone, const admin::AddServerRequest& request) {
  CATENA_ASSIGN_OR_RETURN(const NodeId id, parse_server_id(request.server()));
  for (const std::string& text : {request.address(), request.rack(), request.row()}) {
    if (text.size() > kMaxServerFieldLength) {
      return make_error(ErrorCode::kInvalidArgument, "{} is longer than {} bytes", quote_text(text),
                        kMaxServerFieldLength);
    }
  }
  ServerState& server = zone.get_server(id);
  // A registered server has reported these itself.
  if (!server.is_registered && !request.address().empty()) {
    server.record.set_address(request.address());
  }
  if (!server.is_registered && !request.rack().empty()) {
    server.record.set_rack(request.rack());
  }
  if (!server.is_registered && !request.row().empty()) {
    server.record.set_row(request.row());
  }
  return set_mode(zone, server, proto::ServerRecord::ACTIVE);
}

AdminResult drain_server(Zone& zone, const admin::ServerName& request) {
  CATENA_ASSIGN_OR_RETURN(ServerState * server, find_unremoved_server(zone, request.server()));
  CATENA_RETURN_IF_ERROR(check_no_missed_replica(*server));
  const auto remaining_count = std::ranges::count_if(zone.servers, [&](const auto& entry) {
    const Mode mode = entry.second.record.mode();
    return entry.first != server->id &&
           (mode == proto::ServerRecord::ACTIVE || mode == proto::ServerRecord::MAINTENANCE);
  });
  if (!server->volumes.empty() && std::cmp_less(remaining_count, kCopyCount)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "cannot drain {}: {} servers would remain for {} copies", server->id,
                      remaining_count, kCopyCount);
  }
  return set_mode(zone, *server, proto::ServerRecord::DRAINING);
}

AdminResult remove_server(Zone& zone, const admin::RemoveServerRequest& request) {
  CATENA_ASSIGN_OR_RETURN(ServerState * server, find_server(zone, request.server()));
  if (const VolumeState* volume =
          is_commandable(*server) ? find_dependent_volume(zone, *server) : nullptr) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{0} runs and holds the only reachable copy of volume {1}; use `catena "
                      "server drain {0}`",
                      server->id, quote_text(volume->record.volume().spec().name()));
  }
  if (const std::vector<VolumeId> ids = list_last_copies(zone, *server);
      !ids.empty() && !request.force()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} {} of volume {}{}, so removing it gives up data; "
                      "start it with its disk, or use --force if that disk is lost",
                      server->id,
                      server->heartbeat.is_disk_failed() ? "may hold the only copy of writes"
                                                         : "holds the last full copy",
                      quote_text(zone.get_volume(ids.front()).record.volume().spec().name()),
                      ids.size() > 1 ? fmt::format(" and {} more", ids.size() - 1) : "");
  }
  const auto sole_volume = std::ranges::find_if(
      server->volumes, [&](VolumeId id) { return zone.scheduler.is_sole_holder(id, server->id); });
  if (sole_volume != server->volumes.end() && !request.force()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} may hold writes of volume {} that no other server has, so removing it "
                      "gives up data; let it run until another server has them, or use --force "
                      "if its disk is lost",
                      server->id,
                      quote_text(zone.get_volume(*sole_volume).record.volume().spec().name()));
  }
  if (!request.force() && server->record.mode() != proto::ServerRecord::REMOVED) {
    CATENA_RETURN_IF_ERROR(check_no_missed_replica(*server));
  }
  discard_registration(zone, *server);
  return set_mode(zone, *server, proto::ServerRecord::REMOVED);
}

AdminResult set_maintenance(Zone& zone, const admin::SetMaintenanceRequest& request) {
  CATENA_ASSIGN_OR_RETURN(ServerState * server, find_unremoved_server(zone, request.server()));
  if (server->record.mode() == proto::ServerRecord::DRAINING) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{0} is draining; `catena server add {0}` cancels the drain", server->id);
  }
  return set_mode(
      zone, *server,
      request.enabled() ? proto::ServerRecord::MAINTENANCE : proto::ServerRecord::ACTIVE);
}

admin::Response list_settings(const RecoverySettings& values) {
  admin::Response response;
  auto& settings = *response.mutable_settings()->mutable_settings();
  for (const RecoverySettingEntry& entry : list_recovery_settings(values)) {
    settings[std::string(entry.key)] = entry.value;
  }
  return response;
}

AdminResult set_setting(Zone& zone, const std::string& key, const std::string& value) {
  RecoverySettings settings = zone.get_settings();
  auto& overrides = *zone.committer.get_cluster().mutable_settings();
  if (value.empty()) {
    CATENA_RETURN_IF_ERROR(get_recovery_setting(settings, key));
    overrides.erase(key);
  } else {
    CATENA_RETURN_IF_ERROR(set_recovery_setting(settings, key, value));
    CATENA_ASSIGN_OR_RETURN(overrides[key], get_recovery_setting(settings, key));
  }
  zone.committer.write_cluster();
  zone.scheduler.set_settings(zone.get_settings());
  return list_settings(zone.get_settings());
}

AdminResult set_recovery_paused(Zone& zone, bool is_paused) {
  CATENA_RETURN_IF_ERROR(set_setting(zone, "recovery.paused", is_paused ? "true" : "false"));
  return make_empty_response();
}

}  // namespace catena::config
