#include "config/api/revocation_guard.h"

#include <algorithm>
#include <map>

#include "base/assign_or_return.h"
#include "config/api/admin_tenants.h"
#include "config/api/revocation_delivery.h"
#include "config/chains/attachments.h"
#include "config/status/credential_clients.h"

namespace catena::config {
namespace {

// Gateways report once a second. After this time, the chains are asked about the silent ones.
constexpr Duration kReportTimeout = 3s;
constexpr Duration kChainTimeout = 2s;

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

// Returns the time of the oldest report among the threads of `gateways`.
TimePoint get_oldest_report_time(const ZoneView& zone, const std::vector<NodeId>& gateways) {
  TimePoint time = kNever;
  for (const NodeId id : gateways) {
    for (const auto& [shard, report] : zone.guests.gateways.at(id).reported_shards) {
      time = std::min(time, report.time);
    }
  }
  return time;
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

std::vector<VolumeId> list_accessible_volumes(const Catalog& catalog, const std::string& identity) {
  std::vector<VolumeId> ids;
  const auto tenant = std::ranges::find_if(catalog.get_tenants(), [&](const auto& entry) {
    return std::ranges::count(entry.second.record.credentials(), identity,
                              &proto::TenantCredential::identity) != 0;
  });
  for (const auto& [name, id] : catalog.get_volume_names()) {
    if (const proto::VolumeSpec& spec = catalog.get_volume(id).volume().spec();
        tenant != catalog.get_tenants().end() && spec.tenant() == tenant->first &&
        !spec.is_hidden()) {
      ids.push_back(id);
    }
  }
  return ids;
}

// Shows that a credential has no client. A gateway serves new ones without the config service, so
// for one that is silent, the chains of the tenant's volumes must show that.
class CredentialGuard {
 public:
  CredentialGuard(const AdminContext& context, std::string identity)
      : context_(context), identity_(std::move(identity)) {}

  // Returns false while it waits for reports.
  Result<bool> check_clients() {
    const TimePoint now = zone_.get_time();
    const std::vector<NodeId> gateways = list_silent_gateways(zone_, start_time_);
    if (!gateways.empty() && now - start_time_ < kReportTimeout) {
      return false;
    }
    CATENA_RETURN_IF_ERROR(check_unused(zone_, identity_));
    if (gateways.empty()) {
      return true;
    }
    if (query_time_ == kNever) {
      query_time_ = now;
      unchecked_ids_ = list_accessible_volumes(context_.catalog, identity_);
      for (const VolumeId id : unchecked_ids_) {
        statuses_[id] = context_.chains.collect_statuses(id);
        context_.chains.request_client_reports(id);
      }
    }
    while (!unchecked_ids_.empty() && !may_have_client(unchecked_ids_.back(), gateways)) {
      unchecked_ids_.pop_back();
    }
    if (unchecked_ids_.empty() || now - query_time_ < kChainTimeout) {
      return unchecked_ids_.empty();
    }
    return make_error(
        ErrorCode::kFailedPrecondition,
        "credential {} may have a client of volume {} on {}, which the config leader "
        "does not hear; reconnect or remove those gateways, or use --force",
        quote_text(identity_),
        quote_text(zone_.get_volume(unchecked_ids_.back()).record.volume().spec().name()),
        format_nodes(gateways));
  }

 private:
  [[nodiscard]] bool may_have_client(VolumeId id, const std::vector<NodeId>& gateways) const {
    const VolumeState* volume = zone_.find_volume(id);
    return volume != nullptr && !volume->record.volume().is_deleted() &&
           (!check_unreported_clients(zone_.chains, *volume, query_time_) ||
            std::ranges::find_first_of(volume->session_gateways, gateways) !=
                volume->session_gateways.end() ||
            (zone_.catalog.get_snapshots().get_summary(id).snapshot_count() != 0 &&
             may_have_snapshot_reader(zone_.chains, *volume, *statuses_.at(id), gateways,
                                      get_oldest_report_time(zone_, gateways))));
  }

  const AdminContext& context_;
  const ZoneView& zone_ = context_.zone;
  std::string identity_;
  TimePoint start_time_ = zone_.get_time();
  TimePoint query_time_ = kNever;
  std::vector<VolumeId> unchecked_ids_;
  std::map<VolumeId, std::shared_ptr<const StatusesByServer>> statuses_;
};

}  // namespace

AdminOperation start_revocation(const AdminContext& context, const admin::CredentialName& request) {
  const bool is_guarded =
      !request.force() && is_active_credential(context.catalog, request.identity());
  return [&context, request, is_guarded, guard = CredentialGuard(context, request.identity()),
          delivery = AdminOperation()]() mutable -> std::optional<AdminResult> {
    if (!delivery) {
      CATENA_ASSIGN_OR_RETURN(const bool is_unused, is_guarded ? guard.check_clients() : true);
      if (!is_unused) {
        return std::nullopt;
      }
      delivery = wait_for_revocation(context, request.identity(),
                                     revoke_credential(context.catalog, request));
    }
    return delivery();
  };
}

}  // namespace catena::config
