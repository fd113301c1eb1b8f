#include "config/api/server_skip.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/assign_or_return.h"
#include "base/probe.h"
#include "config/api/admin_servers.h"
#include "config/chains/chain_members.h"
#include "config/chains/witness_wait.h"
#include "config/status/status_problems.h"

namespace catena::config {
namespace {

constexpr int kMaxListedVolumeCount = 100;

void skip_server(const AdminContext& context, NodeId server) {
  count_probe("config.server_skipped");
  spdlog::warn("volumes with two fresh witnesses no longer wait for {}", server);
  context.catalog.change_server(server,
                                [](proto::ServerRecord& record) { record.set_is_skipped(true); });
  if (is_skipped(context.zone.get_server(server))) {
    context.chains.handle_server_skip(server);
  }
}

admin::SkipReport make_report(const ZoneView& zone, const absl::btree_set<NodeId>& servers) {
  absl::btree_set<VolumeId> ids;
  for (const NodeId server : servers) {
    for (const VolumeId id : list_possible_volumes(zone.chains, server)) {
      if (std::ranges::count(list_possible_members(zone.chains, zone.get_volume(id)), server) !=
          0) {
        ids.insert(id);
      }
    }
  }
  admin::SkipReport report;
  for (const VolumeId id : ids) {
    const VolumeState& volume = zone.get_volume(id);
    if (survey_witnesses(zone.chains, volume).is_resumed_by_skip()) {
      report.set_resumable_count(report.resumable_count() + 1);
    } else if (const std::optional<Problem> outage = find_outage(zone, volume)) {
      report.set_blocked_count(report.blocked_count() + 1);
      if (report.blocked_volumes_size() < kMaxListedVolumeCount) {
        *report.add_blocked_volumes() = describe_problem(zone, *outage);
      }
    }
  }
  return report;
}

}  // namespace

AdminResult skip_servers(const AdminContext& context, const admin::SkipServersRequest& request) {
  const ZoneView& zone = context.zone;
  if (request.servers().empty()) {
    return make_error(ErrorCode::kInvalidArgument, "servers is empty; name at least one");
  }
  if (!zone.catalog.is_format_3_enabled()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the zone has format={}, so no witness can be shown to be fresh; finish the "
                      "upgrade first",
                      to_number(zone.catalog.get_format()));
  }
  absl::btree_set<NodeId> servers;
  for (const std::string& name : request.servers()) {
    CATENA_ASSIGN_OR_RETURN(const ServerState* server, find_unremoved_server(zone, name));
    servers.insert(server->id);
  }
  // A server may have just failed, or just returned. Its next heartbeat ends a needless skip.
  for (const NodeId server : servers) {
    skip_server(context, server);
  }
  admin::Response response;
  *response.mutable_skipped() = make_report(zone, servers);
  return response;
}

void skip_overdue_servers(const AdminContext& context) {
  const ZoneView& zone = context.zone;
  const Duration delay = zone.catalog.get_settings().skip_delay;
  if (delay == 0s || zone.catalog.get_phase() != LeaderPhase::kActive ||
      !zone.catalog.is_format_3_enabled()) {
    return;
  }
  for (const auto& [id, server] : zone.health.get_servers()) {
    if (is_unreachable(server) && is_skippable(server) &&
        zone.get_time() - server.liveness_time >= delay) {
      skip_server(context, id);
    }
  }
}

}  // namespace catena::config
