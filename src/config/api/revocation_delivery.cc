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

std::set<NodeId> list_tenant_servers(const ZoneView& zone, const std::string& tenant) {
  std::set<NodeId> servers;
  for (const auto& [id, record] : zone.committed.get_volumes()) {
    if (const VolumeState* volume =
            record.volume().spec().tenant() == tenant ? zone.find_volume(id) : nullptr) {
      std::ranges::copy(list_serving_members(zone, *volume), std::inserter(servers, servers.end()));
    }
  }
  return servers;
}

// A revocation is in force once every gateway has it. A gateway that is down or cut off cannot
// confirm that, but it learns the revocation from any server that it uses.
class RevocationDelivery {
 public:
  RevocationDelivery(const AdminContext& context, const proto::RevocationRecord& record,
                     AdminResult result)
      : context_(context),
        revision_(record.revision()),
        tenant_servers_(list_tenant_servers(zone_, record.tenant())),
        result_(std::move(result)),
        deadline_(zone_.get_time() + kDeliveryTimeout) {}

  std::optional<AdminResult> operator()() {
    if (zone_.committed.get_revocation_log().get_highest_revision() < revision_) {
      return std::nullopt;
    }
    std::set<NodeId> expected_servers = tenant_servers_;
    for (const ServerState& server : zone_.health.get_servers() | std::views::values |
                                         std::views::filter(is_commandable) |
                                         std::views::take(kCopyCount)) {
      expected_servers.insert(server.id);
    }
    remind_servers(expected_servers);
    const bool is_overdue = zone_.get_time() >= deadline_;
    const Status status = check_delivery(is_overdue ? 1 : kCopyCount);
    if (status) {
      return result_;
    }
    return is_overdue ? std::optional<AdminResult>(std::unexpected(status.error())) : std::nullopt;
  }

 private:
  [[nodiscard]] bool is_informed(const ServerState& server) const {
    return server.heartbeat.revocation_revision() >= revision_;
  }

  // Causes a heartbeat of each of `servers`, whose reply has the revocations.
  void remind_servers(const std::set<NodeId>& servers) {
    if (zone_.get_time() < reminder_time_ + kReminderInterval) {
      return;
    }
    reminder_time_ = zone_.get_time();
    for (const NodeId id : servers) {
      if (const ServerState& server = zone_.get_server(id);
          is_commandable(server) && !is_informed(server)) {
        context_.health.request_heartbeat(id);
      }
    }
  }

  // A zone with fewer than `copy_count` servers needs only those.
  [[nodiscard]] Status check_delivery(std::ptrdiff_t copy_count) const {
    std::vector<NodeId> servers;
    std::ranges::copy_if(tenant_servers_, std::back_inserter(servers),
                         [this](NodeId id) { return !is_informed(zone_.get_server(id)); });
    if (const std::vector<NodeId> gateways = zone_.gateways.list_outdated_gateways(revision_);
        !gateways.empty() && !servers.empty()) {
      return make_error(ErrorCode::kPending,
                        "the revocation is committed, but {} may still accept the credential, "
                        "because it has not reached {} either; reconnect those gateways or start "
                        "those servers. A gateway that is stopped learns it before it serves",
                        format_nodes(gateways), format_nodes(servers));
    }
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
  std::set<NodeId> tenant_servers_;
  AdminResult result_;
  TimePoint deadline_;
  TimePoint reminder_time_ = kDistantPast;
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
