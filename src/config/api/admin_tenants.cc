#include "config/api/admin_tenants.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>
#include <array>

#include "base/assign_or_return.h"
#include "base/units.h"
#include "config/catalog/volume_ids.h"

namespace catena::config {
namespace {

constexpr int kMaxCredentialsPerTenant = 64;
constexpr std::size_t kMinKeyBytes = 16;
constexpr std::size_t kMaxKeyBytes = 64;
// By which the clock of the machine that issues a certificate may be behind the leader's.
constexpr double kMaxIssuerClockLagSeconds = 3600;

using Credentials = google::protobuf::RepeatedPtrField<proto::TenantCredential>;

std::array<const Credentials*, 2> list_credential_sets(const proto::TenantRecord& record) {
  return {&record.credentials(), &record.suspended_credentials()};
}

Result<TenantState*> find_tenant(Zone& zone, std::string_view name) {
  const auto entry = zone.tenants.find(name);
  if (entry == zone.tenants.end()) {
    return make_error(ErrorCode::kNotFound, "tenant {} does not exist", quote_text(name));
  }
  return &entry->second;
}

TenantState* find_credential_owner(Zone& zone, const std::string& identity) {
  for (auto& [name, tenant] : zone.tenants) {
    for (const Credentials* credentials : list_credential_sets(tenant.record)) {
      if (std::ranges::count(*credentials, identity, &proto::TenantCredential::identity) != 0) {
        return &tenant;
      }
    }
  }
  return nullptr;
}

admin::TenantInfo describe_tenant(const TenantState& tenant) {
  admin::TenantInfo info;
  info.set_name(tenant.record.name());
  info.set_quota_bytes(tenant.record.quota_bytes());
  info.set_provisioned_bytes(tenant.provisioned_bytes);
  info.set_volume_count(tenant.volume_count);
  for (const proto::TenantCredential& credential : tenant.record.credentials()) {
    info.add_credentials(credential.identity());
  }
  for (const proto::TenantCredential& credential : tenant.record.suspended_credentials()) {
    info.add_suspended_credentials(credential.identity());
  }
  return info;
}

admin::Response write_tenant(Zone& zone, const TenantState& tenant) {
  zone.committer.write(make_tenant_key(tenant.record.name()), tenant.record);
  if (proto::ClusterRecord& cluster = zone.committer.get_cluster();
      cluster.has_lost_revocations() && count_suspended_credentials(zone.tenants) == 0) {
    cluster.clear_has_lost_revocations();
  }
  admin::Response response;
  *response.mutable_tenant() = describe_tenant(tenant);
  return response;
}

void write_revocation(Zone& zone, const std::string& identity, const std::string& tenant) {
  proto::RevocationRecord& record = zone.revocations[identity];
  record.set_tenant(tenant);
  record.set_revision(zone.committer.allocate_revision());
  zone.committer.write(make_revocation_key(identity), record);
}

void revoke_credentials(Zone& zone, proto::TenantRecord& tenant,
                        const std::function<bool(const std::string& identity)>& is_selected) {
  const auto revoke_if_selected = [&](const proto::TenantCredential& credential) {
    if (!is_selected(credential.identity())) {
      return false;
    }
    write_revocation(zone, credential.identity(), tenant.name());
    return true;
  };
  erase_elements(*tenant.mutable_credentials(), revoke_if_selected);
  erase_elements(*tenant.mutable_suspended_credentials(), revoke_if_selected);
}

}  // namespace

void revoke_all_credentials(Zone& zone, proto::TenantRecord& tenant) {
  revoke_credentials(zone, tenant, [](const std::string&) { return true; });
}

void restore_revocations(Zone& zone, const std::set<std::string>& identities) {
  for (auto& [name, tenant] : zone.tenants) {
    revoke_credentials(zone, tenant.record,
                       [&](const std::string& identity) { return identities.contains(identity); });
  }
  for (const std::string& identity : identities) {
    if (!zone.revocations.contains(identity)) {
      write_revocation(zone, identity, {});
    }
  }
}

Status check_credential_capacity(const TenantStates& tenants,
                                 const proto::TenantCredential& added) {
  constexpr std::size_t kFieldHeaderSize = 3;
  std::size_t byte_count = kFieldHeaderSize + added.ByteSizeLong();
  for (const auto& [name, tenant] : tenants) {
    for (const Credentials* credentials : list_credential_sets(tenant.record)) {
      for (const proto::TenantCredential& credential : *credentials) {
        byte_count += kFieldHeaderSize + credential.ByteSizeLong();
      }
    }
  }
  if (byte_count > kMaxCredentialBytes) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "credential {} exceeds the limit of {} MiB for the names and keys of all "
                      "credentials; revoke unused ones",
                      quote_text(added.identity()), kMaxCredentialBytes / kMiB);
  }
  return {};
}

Status check_quota(Zone& zone, std::string_view tenant, std::uint64_t added_bytes) {
  CATENA_ASSIGN_OR_RETURN(const TenantState* state, find_tenant(zone, tenant));
  const std::uint64_t quota_bytes = state->record.quota_bytes();
  if (quota_bytes != 0 && added_bytes != 0 &&
      state->provisioned_bytes + added_bytes > quota_bytes) {
    return make_error(ErrorCode::kNoSpace,
                      "quota of tenant {} exceeded: {} requested, {} of {} already provisioned",
                      quote_text(tenant), format_size(added_bytes),
                      format_size(state->provisioned_bytes), format_size(quota_bytes));
  }
  return {};
}

admin::Response list_tenants(const TenantStates& tenants) {
  admin::Response response;
  for (const auto& [name, tenant] : tenants) {
    *response.mutable_tenant_list()->add_tenants() = describe_tenant(tenant);
  }
  return response;
}

AdminResult set_tenant(Zone& zone, const admin::SetTenantRequest& request) {
  CATENA_RETURN_IF_ERROR(validate_name("tenant", request.name()));
  const auto [entry, is_new] = zone.tenants.try_emplace(request.name());
  TenantState& tenant = entry->second;
  if (is_new) {
    // The revision alone repeats in a store that was lost or restored.
    tenant.record.set_id(std::max(zone.committer.allocate_revision(), get_clock_id(zone)));
  }
  tenant.record.set_name(request.name());
  tenant.record.set_quota_bytes(request.quota_bytes());
  return write_tenant(zone, tenant);
}

AdminResult delete_tenant(Zone& zone, const admin::TenantName& request) {
  CATENA_ASSIGN_OR_RETURN(TenantState * tenant, find_tenant(zone, request.name()));
  if (request.name() == kDefaultTenant) {
    return make_error(ErrorCode::kFailedPrecondition, "tenant '{}' cannot be deleted",
                      kDefaultTenant);
  }
  if (tenant->volume_count != 0) {
    return make_error(ErrorCode::kFailedPrecondition, "tenant {} still has volume_count={}",
                      quote_text(request.name()), tenant->volume_count);
  }
  revoke_all_credentials(zone, tenant->record);
  zone.tenants.erase(request.name());
  zone.committer.erase(make_tenant_key(request.name()));
  return make_empty_response();
}

AdminResult add_credential(Zone& zone, const admin::AddCredentialRequest& request) {
  CATENA_ASSIGN_OR_RETURN(TenantState * tenant, find_tenant(zone, request.tenant()));
  CATENA_RETURN_IF_ERROR(validate_name("credential", request.identity()));
  const std::string& key = request.pre_shared_key();
  if (!key.empty() &&
      (key.size() % 2 != 0 || key.size() < 2 * kMinKeyBytes || key.size() > 2 * kMaxKeyBytes ||
       !std::ranges::all_of(key, absl::ascii_isxdigit))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "pre_shared_key with length={} is not {} to {} bytes in hexadecimal",
                      key.size(), kMinKeyBytes, kMaxKeyBytes);
  }
  if (zone.revocations.contains(request.identity())) {
    return make_error(ErrorCode::kAlreadyExists,
                      "credential {} was revoked and its identity cannot be reused",
                      quote_text(request.identity()));
  }
  const std::string key_bytes = absl::HexStringToBytes(key);
  if (std::ranges::any_of(tenant->record.credentials(), [&](const auto& credential) {
        return credential.identity() == request.identity() &&
               credential.pre_shared_key() == key_bytes;
      })) {
    return write_tenant(zone, *tenant);  // A repeated request.
  }
  if (find_credential_owner(zone, request.identity()) != nullptr) {
    return make_error(ErrorCode::kAlreadyExists, "credential {} already exists",
                      quote_text(request.identity()));
  }
  if (tenant->record.credentials_size() + tenant->record.suspended_credentials_size() >=
      kMaxCredentialsPerTenant) {
    return make_error(ErrorCode::kFailedPrecondition, "tenant {} has the maximum of {} credentials",
                      quote_text(request.tenant()), kMaxCredentialsPerTenant);
  }
  proto::TenantCredential credential;
  credential.set_identity(request.identity());
  credential.set_tenant(request.tenant());
  credential.set_pre_shared_key(key_bytes);
  // Version 0.2.0 issued certificates for identities that did not exist.
  credential.set_min_certificate_time(
      std::max(zone.committer.get_cluster().rebuild_time(),
               static_cast<std::uint64_t>(
                   std::max(0.0, zone.options.get_unix_time() - kMaxIssuerClockLagSeconds))));
  CATENA_RETURN_IF_ERROR(check_credential_capacity(zone.tenants, credential));
  *tenant->record.add_credentials() = std::move(credential);
  return write_tenant(zone, *tenant);
}

AdminResult revoke_credential(Zone& zone, const admin::CredentialName& request) {
  TenantState* tenant = find_credential_owner(zone, request.identity());
  if (tenant == nullptr && zone.revocations.contains(request.identity())) {
    return make_empty_response();  // A rebuild may have restored what the operator now repeats.
  }
  if (tenant == nullptr) {
    return make_error(ErrorCode::kNotFound, "credential {} does not exist",
                      quote_text(request.identity()));
  }
  revoke_credentials(zone, tenant->record,
                     [&](const std::string& identity) { return identity == request.identity(); });
  write_tenant(zone, *tenant);
  return make_empty_response();
}

AdminResult resume_credentials(Zone& zone, const admin::ResumeCredentialsRequest& request) {
  if (request.all() != request.identity().empty()) {
    return make_error(ErrorCode::kInvalidArgument, "expected either an identity or all=true");
  }
  if (!request.all() && find_credential_owner(zone, request.identity()) == nullptr) {
    return make_error(ErrorCode::kNotFound, "credential {} does not exist",
                      quote_text(request.identity()));
  }
  if (request.all() && zone.committer.get_cluster().has_lost_revocations() &&
      count_suspended_credentials(zone.tenants) != 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the rebuild could not restore every revocation, so a suspended credential "
                      "may have been revoked; resume or revoke each by its identity");
  }
  for (auto& [name, tenant] : zone.tenants) {
    proto::TenantRecord& record = tenant.record;
    const auto resume_if_selected = [&](const proto::TenantCredential& credential) {
      const bool is_selected = request.all() || credential.identity() == request.identity();
      if (is_selected) {
        *record.add_credentials() = credential;
      }
      return is_selected;
    };
    if (erase_elements(*record.mutable_suspended_credentials(), resume_if_selected)) {
      write_tenant(zone, tenant);
    }
  }
  return make_empty_response();
}

std::size_t count_suspended_credentials(const TenantStates& tenants) {
  std::size_t count = 0;
  for (const auto& [name, tenant] : tenants) {
    count += tenant.record.suspended_credentials_size();
  }
  return count;
}

}  // namespace catena::config
