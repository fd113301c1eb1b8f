#include "config/api/tenant_share.h"

#include <algorithm>
#include <ranges>

#include "base/arithmetic.h"
#include "config/api/admin_volumes.h"
#include "config/catalog/tokens.h"

namespace catena::config {
namespace {

std::unexpected<Error> make_share_error(const std::string& tenant) {
  return make_error(ErrorCode::kNoSpace,
                    "tenant {} has its share of the replicas and snapshots that the servers can "
                    "hold; delete some, or ask the operator",
                    quote_text(tenant));
}

std::uint64_t count_snapshots(const ZoneView& zone, VolumeId id) {
  const proto::SnapshotSummary& summary = zone.catalog.get_snapshots().get_summary(id);
  return summary.snapshot_count() + summary.hidden_ids_size();
}

// Counts one copy of each volume and snapshot.
std::uint64_t count_zone_slots(const ZoneView& zone, const std::string& tenant) {
  std::uint64_t slot_count = zone.catalog.get_tenants().at(tenant).volume_count;
  for (const auto& [name, usage] : select_tenants(zone.committed.get_tenant_usages(), tenant)) {
    for (const auto& [volume_name, id] : usage.volume_names) {
      slot_count += count_snapshots(zone, id);
    }
  }
  return slot_count;
}

std::uint64_t count_tenant_slots(const ZoneView& zone, NodeId server, const std::string& tenant) {
  std::uint64_t slot_count = 0;
  for (const VolumeId id : zone.chains.get_inventory(server).volumes) {
    if (zone.get_volume(id).record.volume().spec().tenant() == tenant) {
      slot_count += 1 + count_snapshots(zone, id);
    }
  }
  return slot_count;
}

Status check_snapshot_share(const ZoneView& zone, const std::string& name,
                            const std::string& tenant) {
  const Result<const VolumeState*> volume = find_named_volume(zone.chains, name);
  if (!volume) {
    return {};
  }
  for (const proto::Member& member : (*volume)->record.volume().members()) {
    const ServerState& server = zone.get_server(NodeId{member.server()});
    // Only a server that is half used needs the pass over its replicas.
    if (const std::uint64_t free_count = count_free_slots(server);
        is_commandable(server) && free_count < server.heartbeat.space().used_slot_count() &&
        count_tenant_slots(zone, server.id, tenant) >= free_count) {
      return make_share_error(tenant);
    }
  }
  return {};
}

Status check_volume_share(const ZoneView& zone, std::uint64_t count, const std::string& tenant) {
  std::uint64_t free_count = 0;
  std::size_t server_count = 0;
  const auto servers = zone.health.get_servers() | std::views::values;
  for (const ServerState& server : servers) {
    if (is_commandable(server) && server.record.mode() == proto::ServerRecord::ACTIVE) {
      ++server_count;
      free_count += subtract_saturating(server.heartbeat.space().max_replica_count(),
                                        server.heartbeat.replica_count());
    }
  }
  const std::uint64_t slot_count = count_zone_slots(zone, tenant);
  const std::uint64_t added_count = std::max<std::uint64_t>(count, 1);
  // Placement decides on a first volume, and reports a zone without enough servers.
  if (slot_count + added_count == 1 || server_count < kCopyCount) {
    return {};
  }
  // The new replicas raise the tenant's number and lower the free one.
  if (kCopyCount * (slot_count + (2 * added_count)) <= free_count) {
    return {};
  }
  return std::ranges::any_of(servers, is_unknown)
             ? make_error(ErrorCode::kUnavailable, "the servers have not reported their space yet")
             : make_share_error(tenant);
}

}  // namespace

Status check_tenant_share(const ZoneView& zone, const admin::Request& request) {
  const std::string tenant = get_tenant_scope(zone.committed, request);
  if (tenant.empty()) {
    return {};
  }
  switch (request.operation_case()) {
    case admin::Request::kCreateSnapshot:
      return check_snapshot_share(zone, request.create_snapshot().name(), tenant);
    case admin::Request::kCreateVolume:
      return check_volume_share(zone, request.create_volume().count(), tenant);
    case admin::Request::kCloneVolume:
      return check_volume_share(zone, request.clone_volume().count(), tenant);
    default:
      return {};
  }
}

}  // namespace catena::config
