#include "config/api/revocation_guard.h"

#include <algorithm>

#include "config/api/admin_tenants.h"
#include "config/api/revocation_delivery.h"
#include "config/status/credential_clients.h"

namespace catena::config {
namespace {

// Gateways report once a second. After this time, their earlier reports count.
constexpr Duration kReportTimeout = 3s;

// Returns the gateways of which some thread has not reported to this leader since `time`.
std::vector<NodeId> list_silent_gateways(const ZoneView& zone, TimePoint time) {
  std::vector<NodeId> gateways;
  for (const auto& [id, gateway] : zone.guests.gateways) {
    const auto count = std::ranges::count_if(
        gateway.reported_shards, [time](const auto& shard) { return shard.second.time >= time; });
    if (std::cmp_less(count, zone.gateways.count_shards(id))) {
      gateways.push_back(id);
    }
  }
  for (const auto& [id, record] : zone.committed.get_gateways()) {
    if (!zone.guests.gateways.contains(id)) {
      gateways.push_back(id);
    }
  }
  return gateways;
}

Status check_unused(const ZoneView& zone, const std::string& identity) {
  const auto clients = list_credential_clients(zone.guests);
  if (const auto entry = clients.find(identity); entry != clients.end()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "credential {} has {}, whose I/O would stop; restart or migrate them with "
                      "another credential (see `catena credential list`), or use --force",
                      quote_text(identity), describe_clients(entry->second));
  }
  if (const std::vector<NodeId> gateways = list_silent_gateways(zone, kDistantPast);
      !gateways.empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "credential {} may have clients on {}, which the config leader has not "
                      "heard; start or remove those gateways, or use --force",
                      quote_text(identity), format_nodes(gateways));
  }
  return {};
}

}  // namespace

AdminOperation start_revocation(const AdminContext& context, const admin::CredentialName& request) {
  const bool is_guarded =
      !request.force() && is_active_credential(context.catalog, request.identity());
  return [&context, &zone = context.zone, request, is_guarded, start_time = context.zone.get_time(),
          delivery = AdminOperation()]() mutable -> std::optional<AdminResult> {
    if (!delivery) {
      if (is_guarded) {
        if (zone.get_time() - start_time < kReportTimeout &&
            !list_silent_gateways(zone, start_time).empty()) {
          return std::nullopt;
        }
        CATENA_RETURN_IF_ERROR(check_unused(zone, request.identity()));
      }
      delivery = wait_for_revocation(context, request.identity(),
                                     revoke_credential(context.catalog, request));
    }
    return delivery();
  };
}

}  // namespace catena::config
