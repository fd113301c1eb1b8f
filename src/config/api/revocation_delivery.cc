#include "config/api/revocation_delivery.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "config/api/admin_tenants.h"
#include "config/chains/chain_members.h"
#include "config/common/node_list.h"

namespace catena::config {
namespace {

constexpr int kCopyCount = 3;
// A new leader must first hear the servers and gateways.
constexpr Duration kDeliveryTimeout = 5s;
constexpr Duration kReminderInterval = 10ms;
// A gateway that has not confirmed by then is probably down, and the checks become less frequent.
constexpr Duration kGatewayTimeout = 500ms;
constexpr Duration kCheckInterval = 100ms;
constexpr int kMaxChangeCount = 128;  // In each check.
// It allows for clocks whose rates differ by 5%.
constexpr Duration kLeaseWaitDuration = (kCredentialLeaseDuration + kMaxLeadershipAge) * 21 / 20;

// The chain of a deleted volume works until one of its last members has deleted its replica.
ServerList list_serving_members(const ZoneView& zone, const VolumeState& volume) {
  if (!volume.record.volume().is_deleted()) {
    return list_possible_members(zone.chains, volume);
  }
  ServerList servers;
  for (const std::uint32_t server : volume.record.last_members()) {
    if (!has_delete_order(volume.record.volume(), NodeId{server})) {
      return {};
    }
    servers.push_back(NodeId{server});
  }
  return servers;
}

std::vector<VolumeId> list_tenant_volumes(const ZoneView& zone, const std::string& tenant) {
  std::vector<VolumeId> ids;
  for (const auto& [id, record] : zone.committed.get_volumes()) {
    if (record.volume().spec().tenant() == tenant) {
      ids.push_back(id);
    }
  }
  return ids;
}

// A revocation is in force once every gateway has it. A gateway that is down or cut off cannot
// confirm that, but once its leases have ended, it asks a volume's chain before it uses the volume.
class RevocationDelivery {
 public:
  RevocationDelivery(const AdminContext& context, const proto::RevocationRecord& record,
                     AdminResult result)
      : context_(context),
        revision_(record.revision()),
        uninformed_volumes_(list_tenant_volumes(zone_, record.tenant())),
        lease_end_time_(uninformed_volumes_.empty() ? kDistantPast : kNever),
        result_(std::move(result)) {}

  std::optional<AdminResult> operator()() {
    const TimePoint now = zone_.get_time();
    if (zone_.committed.get_revocation_log().get_highest_revision() < revision_ ||
        now < next_check_time_) {
      return std::nullopt;
    }
    next_check_time_ =
        now + (now - start_time_ < kGatewayTimeout ? kReminderInterval : kCheckInterval);
    const std::vector<NodeId> gateways = zone_.gateways.list_outdated_gateways(revision_);
    const std::set<NodeId> uninformed_servers = update_uninformed_volumes();
    std::set<NodeId> expected_servers = uninformed_servers;
    for (const ServerState& server : zone_.health.get_servers() | std::views::values |
                                         std::views::filter(is_commandable) |
                                         std::views::take(kCopyCount)) {
      expected_servers.insert(server.id);
    }
    remind_servers(expected_servers);
    const bool is_overdue = now - start_time_ >= kDeliveryTimeout;
    if (uninformed_servers.empty()) {
      lease_end_time_ = std::min(lease_end_time_, now + kLeaseWaitDuration);
    } else if (!gateways.empty() && is_overdue) {
      return make_error(
          ErrorCode::kPending,
          "the revocation is committed, but {} may still accept the credential, "
          "because it has not reached {} either; reconnect those gateways or start "
          "those servers. A gateway that is stopped learns it before it serves",
          format_nodes(gateways),
          format_nodes(std::vector(uninformed_servers.begin(), uninformed_servers.end())));
    } else if (!gateways.empty() && now - start_time_ >= kGatewayTimeout) {
      request_chain_changes();
    }
    if (!gateways.empty() && now < lease_end_time_) {
      return std::nullopt;
    }
    const Status status = check_copies(is_overdue ? 1 : kCopyCount);
    if (status) {
      return result_;
    }
    return is_overdue ? std::optional<AdminResult>(std::unexpected(status.error())) : std::nullopt;
  }

 private:
  [[nodiscard]] bool is_informed(const ServerState& server) const {
    return server.heartbeat.revocation_revision() >= revision_;
  }

  // Returns the members that lack the revocation.
  std::set<NodeId> update_uninformed_volumes() {
    std::set<NodeId> servers;
    std::erase_if(uninformed_volumes_, [&](VolumeId id) {
      const VolumeState* volume = zone_.find_volume(id);
      bool is_complete = true;
      for (const NodeId server :
           volume == nullptr ? ServerList() : list_serving_members(zone_, *volume)) {
        if (!is_informed(zone_.get_server(server))) {
          servers.insert(server);
          is_complete = false;
        }
      }
      return is_complete;
    });
    return servers;
  }

  // A server that is down stays in the chain of an idle volume, and may only be cut off.
  void request_chain_changes() {
    const auto can_change = [this](VolumeId id) {
      const proto::Volume& record = zone_.get_volume(id).record.volume();
      return !record.is_deleted() &&
             std::ranges::any_of(record.members(), [this](const auto& member) {
               return is_commandable(zone_.get_server(NodeId{member.server()}));
             });
    };
    for (const VolumeId id :
         uninformed_volumes_ | std::views::filter(can_change) | std::views::take(kMaxChangeCount)) {
      context_.chains.request_working_chain(id, start_time_);
    }
  }

  // Causes a heartbeat of each of `servers`, whose reply has the revocations.
  void remind_servers(const std::set<NodeId>& servers) {
    for (const NodeId id : servers) {
      if (const ServerState& server = zone_.get_server(id);
          is_commandable(server) && !is_informed(server)) {
        context_.health.request_heartbeat(id);
      }
    }
  }

  // A zone with fewer than `copy_count` servers needs only those.
  [[nodiscard]] Status check_copies(std::ptrdiff_t copy_count) const {
    const auto states = zone_.health.get_servers() | std::views::values;
    const std::ptrdiff_t reachable_count = std::ranges::count_if(states, is_commandable);
    const std::ptrdiff_t informed_count =
        std::ranges::count_if(states, [this](const auto& server) { return is_informed(server); });
    if (!states.empty() &&
        informed_count < std::clamp<std::ptrdiff_t>(reachable_count, 1, copy_count)) {
      return make_error(ErrorCode::kPending,
                        "the revocation is committed, but no storage server has it, so a loss of "
                        "etcd would undo it; start the servers");
    }
    return {};
  }

  const AdminContext& context_;
  const ZoneView& zone_ = context_.zone;
  std::uint64_t revision_;
  std::vector<VolumeId> uninformed_volumes_;  // The tenant's, while a member lacks the revocation.
  TimePoint lease_end_time_;                  // Of the gateways that lack it.
  AdminResult result_;
  TimePoint start_time_ = zone_.get_time();
  TimePoint next_check_time_ = kDistantPast;
};

}  // namespace

AdminOperation wait_for_revocation(const AdminContext& context, const std::string& identity,
                                   AdminResult result) {
  if (!result) {
    return make_finished_operation(std::move(result));
  }
  return RevocationDelivery(context, context.catalog.get_revocations().at(identity),
                            std::move(result));
}

Result<AdminOperation> start_tenant_deletion(const AdminContext& context,
                                             const admin::TenantName& request,
                                             const SharedProgress& progress) {
  const ZoneView& zone = context.zone;
  const std::string& tenant = request.name();
  AdminResult result = make_empty_response();
  if (!progress->has_effect()) {
    result = delete_tenant(context.catalog, request);
    if (result) {
      progress->record_effect(0);
    }
  }
  const proto::RevocationRecord* latest = nullptr;
  for (const auto& [identity, record] : zone.catalog.get_revocations()) {
    if (record.tenant() == tenant &&
        (latest == nullptr || record.revision() > latest->revision())) {
      latest = &record;
    }
  }
  if (latest == nullptr || zone.catalog.get_tenants().contains(tenant)) {
    return make_finished_operation(std::move(result));
  }
  return RevocationDelivery(context, *latest, std::move(result));
}

}  // namespace catena::config
