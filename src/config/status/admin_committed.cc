#include "config/status/admin_committed.h"

#include <algorithm>

#include "base/assign_or_return.h"
#include "config/catalog/missed_servers.h"
#include "config/catalog/tokens.h"
#include "config/status/admin_reports.h"
#include "config/status/credential_clients.h"
#include "config/status/metadata_backup.h"

namespace catena::config {
namespace {

AdminResult show_committed_volume(const ReplicaView& replica, const std::string& name,
                                  bool is_explanation) {
  CATENA_ASSIGN_OR_RETURN(
      const VolumeId id,
      find_known_volume_id(replica.committed, replica.committed.get_volume_names(), name));
  admin::Response response;
  if (is_explanation) {
    *response.mutable_explanation()->mutable_volume() = describe_committed_volume(replica, id);
    response.mutable_explanation()->set_reason("only the config leader knows the volume's health");
  } else {
    *response.mutable_volume() = describe_committed_volume(replica, id);
  }
  return response;
}

admin::Response list_committed_volumes(const ReplicaView& replica,
                                       const admin::ListVolumesRequest& request) {
  return list_volume_page(
      replica.committed, request, [](VolumeId) { return true; },
      [&](VolumeId id) { return describe_committed_volume(replica, id); });
}

admin::Response list_committed_servers(const MetadataState& state) {
  admin::Response response;
  admin::ServerList& list = *response.mutable_server_list();
  for (const auto& [id, record] : state.get_servers()) {
    (*list.add_servers() = describe_server_record(record)).set_state(kUnknownState);
  }
  return response;
}

admin::Response list_tenants(const TenantStates& tenants) {
  admin::Response response;
  for (const auto& [name, tenant] : tenants) {
    *response.mutable_tenant_list()->add_tenants() = describe_tenant(tenant);
  }
  return response;
}

admin::Response list_committed_tenants(const MetadataState& state, const std::string& scope) {
  TenantStates tenants = load_tenants(state, scope);
  for (const auto& [name, usage] : select_tenants(state.get_tenant_usages(), scope)) {
    tenants[name].provisioned_bytes = usage.provisioned_bytes;
    tenants[name].volume_count = usage.volume_count;
  }
  return list_tenants(tenants);
}

admin::Response list_tokens(const MetadataState& state) {
  admin::Response response;
  auto& tokens = *response.mutable_token_list()->mutable_tokens();
  for (const auto& [sha256, record] : state.get_tokens()) {
    if (!record.is_revoked()) {
      *tokens.Add() = record.info();
    }
  }
  std::ranges::sort(tokens, {}, &admin::TokenInfo::name);
  return response;
}

admin::Response get_committed_status(const ReplicaView& replica,
                                     const admin::StatusRequest& request) {
  const MetadataState& state = replica.committed;
  admin::Response response;
  admin::ClusterStatus& status = *response.mutable_status();
  status.set_time(replica.options.get_unix_time());
  status.mutable_volumes()->set_total(state.get_volume_names().size());
  status.mutable_volumes()->set_unknown(status.volumes().total());
  for (const auto& [id, record] : state.get_servers()) {
    if (record.mode() != proto::ServerRecord::REMOVED) {
      count_server_record(record, status);
    }
  }
  status.mutable_servers()->set_unknown(status.servers().total());
  describe_recovery_settings(merge_settings(replica.options, state.get_cluster()),
                             state.get_cluster(), *status.mutable_recovery());
  status.mutable_config()->set_format(to_number(state.get_format()));
  status.mutable_config()->set_term(state.get_cluster().term());
  status.mutable_config()->set_revision(state.get_cluster().revision());
  status.mutable_config()->set_rolled_back(state.get_cluster().is_rolled_back());
  if (request.include_servers()) {
    *status.mutable_server_list() = list_committed_servers(state).server_list().servers();
  }
  return response;
}

}  // namespace

admin::TenantInfo describe_tenant(const TenantState& tenant) {
  admin::TenantInfo info;
  info.set_name(tenant.record.name());
  info.set_id(tenant.record.id());
  info.set_quota_bytes(tenant.record.quota_bytes());
  info.set_provisioned_bytes(tenant.provisioned_bytes);
  info.set_volume_count(tenant.volume_count);
  info.set_snapshot_bytes(tenant.snapshot_bytes);
  for (const proto::TenantCredential& credential : tenant.record.credentials()) {
    info.add_credentials(credential.identity());
  }
  for (const proto::TenantCredential& credential : tenant.record.suspended_credentials()) {
    info.add_suspended_credentials(credential.identity());
  }
  return info;
}

admin::Response list_settings(const RecoverySettings& values) {
  admin::Response response;
  auto& settings = *response.mutable_settings()->mutable_settings();
  for (const RecoverySettingEntry& entry : list_recovery_settings(values)) {
    settings[std::string(entry.key)] = entry.value;
  }
  return response;
}

admin::Response list_usage(const ReplicaView& replica, const std::string& tenant_scope,
                           const GuestMonitor* guests) {
  admin::Response response;
  admin::UsageList& list = *response.mutable_usage_list();
  for (const auto& [name, usage] :
       select_tenants(replica.committed.get_usage_records(), tenant_scope)) {
    double end_time = replica.options.get_unix_time();
    if (guests != nullptr) {
      if (const auto tenant = guests->tenants.find(name);
          tenant != guests->tenants.end() && tenant->second.usage_time > usage.time()) {
        end_time = tenant->second.usage_time;
      }
    }
    accrue_usage(*list.add_tenants() = usage, end_time);
  }
  return response;
}

AdminResult answer_from_committed_state(const ReplicaView& replica, const admin::Request& request) {
  const std::string scope = get_tenant_scope(replica.committed, request);
  switch (request.operation_case()) {
    case admin::Request::kListVolumes:
      return list_committed_volumes(replica, request.list_volumes());
    case admin::Request::kShowVolume:
      return show_committed_volume(replica, request.show_volume().name(), false);
    case admin::Request::kExplainVolume:
      return show_committed_volume(replica, request.explain_volume().name(), true);
    case admin::Request::kListServers:
      return list_committed_servers(replica.committed);
    case admin::Request::kListTenants:
      return list_committed_tenants(replica.committed, scope);
    case admin::Request::kListTokens:
      return list_tokens(replica.committed);
    case admin::Request::kGetBackup:
      return get_backup_page(replica.committed, request.get_backup());
    case admin::Request::kListCredentials:
      return list_credentials(replica.committed, scope, nullptr);
    case admin::Request::kListUsage:
      return list_usage(replica, scope);
    case admin::Request::kListTop: {
      admin::Response response;
      response.mutable_top_list();  // Only a leader knows the load.
      return response;
    }
    case admin::Request::kGetWritePosition:
    case admin::Request::kListSnapshots:
      return make_error(ErrorCode::kUnavailable, "only the config leader can ask the chain");
    case admin::Request::kGetSettings:
      return list_settings(merge_settings(replica.options, replica.committed.get_cluster()));
    case admin::Request::kGetStatus:
      return get_committed_status(replica, request.get_status());
    default:
      return make_error(ErrorCode::kInvalidArgument, "operation={} does not only read",
                        std::to_underlying(request.operation_case()));
  }
}

}  // namespace catena::config
