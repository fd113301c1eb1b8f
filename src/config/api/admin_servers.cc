#include "config/api/admin_servers.h"

#include <algorithm>

#include "base/assign_or_return.h"
#include "config/catalog/missed_servers.h"
#include "config/chains/witness_wait.h"
#include "config/status/admin_committed.h"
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

Result<const ServerState*> find_server(const ZoneView& zone, const std::string& name) {
  CATENA_ASSIGN_OR_RETURN(const NodeId id, parse_server_id(name));
  const auto entry = zone.health.get_servers().find(id);
  if (entry == zone.health.get_servers().end()) {
    return make_error(ErrorCode::kNotFound, "server {} does not exist", id);
  }
  return &entry->second;
}

admin::Response set_mode(const AdminContext& context, const ServerState& server, Mode mode) {
  const ZoneView& zone = context.zone;
  context.catalog.set_server_mode(server.id, mode);
  admin::Response response;
  *response.mutable_server() = describe_server(zone, server.record, server);
  return response;
}

// Returns a volume that has no reachable full member other than `server`.
const VolumeState* find_dependent_volume(const ZoneView& zone, const ServerState& server) {
  for (const VolumeId id : zone.chains.get_inventory(server.id).volumes) {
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

// Neither an unrecorded successor nor a preserved replica counts as a copy of its volume.
Status check_uncounted_writes(const ZoneView& zone, NodeId server, bool accepts_loss) {
  const auto get_name = [&](VolumeId id) {
    return zone.get_volume(id).record.volume().spec().name();
  };
  if (const std::vector<VolumeId> ids = list_dependent_successors(zone.chains, server);
      !ids.empty() && !accepts_loss) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the chain of volume {} may have continued on {}, so removing it may give up "
                      "writes; start it with its disk, or use --accept-loss",
                      quote_text(get_name(ids.front())), server);
  }
  for (const VolumeId id : zone.scheduler.list_volumes_with_preserved_replica()) {
    if (std::ranges::count(zone.scheduler.list_preserved_replicas(id), server) != 0) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "{0} preserves the only copy of writes of volume {1}; see `catena volume "
                        "explain {1}`, or use --force to give them up",
                        server, get_name(id));
    }
  }
  return {};
}

// Lets the volumes that wait only for `server` continue from their other members.
Status confirm_unproven_volumes(const AdminContext& context, const ServerState& server,
                                bool accepts_loss) {
  const ChainTable& chains = context.zone.chains;
  if (server.record.mode() == proto::ServerRecord::REMOVED) {
    return {};
  }
  const std::vector<VolumeId> ids = list_unproven_volumes(chains, server);
  if (!ids.empty() && !accepts_loss) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "no server other than {} is proven to have the last writes of volume {}{}; "
                      "start it with its disk, or give them up with --accept-loss",
                      server.id,
                      quote_text(chains.get_volume(ids.front()).record.volume().spec().name()),
                      ids.size() > 1 ? fmt::format(" and {} more", ids.size() - 1) : "");
  }
  for (const VolumeId id : ids) {
    const WitnessSurvey survey = survey_witnesses(chains, chains.get_volume(id), server.id);
    context.chains.confirm_witness(id, survey.witnesses.front(), Confirmation::kAcceptLoss);
  }
  return {};
}

}  // namespace

Result<const ServerState*> find_unremoved_server(const ZoneView& zone, const std::string& name) {
  CATENA_ASSIGN_OR_RETURN(const ServerState* server, find_server(zone, name));
  if (server->record.mode() == proto::ServerRecord::REMOVED) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{0} has been removed; `catena server add {0}` readmits it", server->id);
  }
  return server;
}

AdminResult add_server(const AdminContext& context, const admin::AddServerRequest& request) {
  const ZoneView& zone = context.zone;
  CATENA_ASSIGN_OR_RETURN(const NodeId id, parse_server_id(request.server()));
  for (const std::string& text : {request.address(), request.rack(), request.row()}) {
    if (text.size() > kMaxServerFieldLength) {
      return make_error(ErrorCode::kInvalidArgument, "{} is longer than {} bytes", quote_text(text),
                        kMaxServerFieldLength);
    }
  }
  context.catalog.add_server(id);
  const ServerState& server = zone.get_server(id);
  // A registered server has reported these itself.
  if (!server.is_registered) {
    context.catalog.change_server(id, [&](proto::ServerRecord& record) {
      if (!request.address().empty()) {
        record.set_address(request.address());
      }
      if (!request.rack().empty()) {
        record.set_rack(request.rack());
      }
      if (!request.row().empty()) {
        record.set_row(request.row());
      }
    });
  }
  return set_mode(context, server, proto::ServerRecord::ACTIVE);
}

AdminResult drain_server(const AdminContext& context, const admin::ServerName& request) {
  const ZoneView& zone = context.zone;
  CATENA_ASSIGN_OR_RETURN(const ServerState* server, find_unremoved_server(zone, request.server()));
  CATENA_RETURN_IF_ERROR(check_no_missed_replica(*server));
  const auto remaining_count =
      std::ranges::count_if(zone.health.get_servers(), [&](const auto& entry) {
        const Mode mode = entry.second.record.mode();
        return entry.first != server->id &&
               (mode == proto::ServerRecord::ACTIVE || mode == proto::ServerRecord::MAINTENANCE);
      });
  if (!zone.chains.get_inventory(server->id).volumes.empty() &&
      std::cmp_less(remaining_count, kCopyCount)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "cannot drain {}: {} servers would remain for {} copies", server->id,
                      remaining_count, kCopyCount);
  }
  return set_mode(context, *server, proto::ServerRecord::DRAINING);
}

AdminResult remove_server(const AdminContext& context, const admin::RemoveServerRequest& request) {
  const ZoneView& zone = context.zone;
  CATENA_ASSIGN_OR_RETURN(const ServerState* server, find_server(zone, request.server()));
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
  const absl::btree_set<VolumeId>& volumes = zone.chains.get_inventory(server->id).volumes;
  const auto sole_volume = std::ranges::find_if(
      volumes, [&](VolumeId id) { return zone.scheduler.is_sole_holder(id, server->id); });
  if (sole_volume != volumes.end() && !request.force()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} may hold writes of volume {} that no other server has, so removing it "
                      "gives up data; let it run until another server has them, or use --force "
                      "if its disk is lost",
                      server->id,
                      quote_text(zone.get_volume(*sole_volume).record.volume().spec().name()));
  }
  if (!request.force() && server->record.mode() != proto::ServerRecord::REMOVED) {
    CATENA_RETURN_IF_ERROR(check_no_missed_replica(*server));
    CATENA_RETURN_IF_ERROR(check_uncounted_writes(zone, server->id, request.accept_loss()));
  }
  CATENA_RETURN_IF_ERROR(confirm_unproven_volumes(context, *server, request.accept_loss()));
  context.health.discard_registration(server->id);
  context.chains.discard_registration(server->id);
  admin::Response response = set_mode(context, *server, proto::ServerRecord::REMOVED);
  if (is_missed_server(server->record)) {
    // If it is readmitted, its earlier disk is not awaited again.
    context.catalog.change_server(
        server->id, [](proto::ServerRecord& record) { record.clear_is_blank_since_rebuild(); });
    context.chains.handle_missed_server_change();
  }
  return response;
}

AdminResult set_maintenance(const AdminContext& context,
                            const admin::SetMaintenanceRequest& request) {
  const ZoneView& zone = context.zone;
  CATENA_ASSIGN_OR_RETURN(const ServerState* server, find_unremoved_server(zone, request.server()));
  if (server->record.mode() == proto::ServerRecord::DRAINING) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{0} is draining; `catena server add {0}` cancels the drain", server->id);
  }
  return set_mode(
      context, *server,
      request.enabled() ? proto::ServerRecord::MAINTENANCE : proto::ServerRecord::ACTIVE);
}

AdminResult remove_gateway(const AdminContext& context, const admin::GatewayName& request) {
  CATENA_ASSIGN_OR_RETURN(const NodeId id, parse_node_id(request.gateway()));
  CATENA_RETURN_IF_ERROR(context.registry.remove_gateway(id));
  return make_empty_response();
}

AdminResult set_setting(const AdminContext& context, const std::string& key,
                        const std::string& value) {
  Catalog& catalog = context.catalog;
  RecoverySettings settings = catalog.get_settings();
  std::string text;
  if (!value.empty()) {
    CATENA_RETURN_IF_ERROR(set_recovery_setting(settings, key, value));
    CATENA_ASSIGN_OR_RETURN(text, get_recovery_setting(settings, key));
  } else if (!catalog.get_cluster().settings().contains(key)) {
    // An override can be reset even if only an earlier version had that setting.
    CATENA_RETURN_IF_ERROR(get_recovery_setting(settings, key));
  }
  catalog.change_cluster([&](proto::ClusterRecord& cluster) {
    if (value.empty()) {
      cluster.mutable_settings()->erase(key);
    } else {
      (*cluster.mutable_settings())[key] = text;
    }
  });
  catalog.write_cluster();
  context.chains.handle_settings_change();
  return list_settings(catalog.get_settings());
}

AdminResult set_recovery_paused(const AdminContext& context, bool is_paused) {
  CATENA_RETURN_IF_ERROR(set_setting(context, "recovery.paused", is_paused ? "true" : "false"));
  return make_empty_response();
}

}  // namespace catena::config
