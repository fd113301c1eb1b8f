#include "config/api/admin_tenants.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>
#include <array>

#include "base/assign_or_return.h"
#include "base/units.h"
#include "config/api/admin_tokens.h"
#include "config/catalog/volume_ids.h"
#include "config/status/admin_committed.h"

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

Result<const TenantState*> find_tenant(const Catalog& catalog, std::string_view name) {
  const auto entry = catalog.get_tenants().find(name);
  if (entry == catalog.get_tenants().end()) {
    return make_error(ErrorCode::kNotFound, "tenant {} does not exist", quote_text(name));
  }
  return &entry->second;
}

const TenantState* find_credential_owner(const Catalog& catalog, const std::string& identity) {
  for (const auto& [name, tenant] : catalog.get_tenants()) {
    for (const Credentials* credentials : list_credential_sets(tenant.record)) {
      if (std::ranges::count(*credentials, identity, &proto::TenantCredential::identity) != 0) {
        return &tenant;
      }
    }
  }
  return nullptr;
}

admin::Response write_tenant(Catalog& catalog, const proto::TenantRecord& record) {
  catalog.write_tenant(record);
  if (catalog.get_cluster().has_lost_revocations() &&
      count_suspended_credentials(catalog.get_tenants()) == 0) {
    catalog.change_cluster(
        [](proto::ClusterRecord& cluster) { cluster.clear_has_lost_revocations(); });
  }
  admin::Response response;
  *response.mutable_tenant() = describe_tenant(catalog.get_tenants().at(record.name()));
  return response;
}

// Release 0.3.0 recorded no id of a deleted tenant.
bool is_known_as_deleted(const Catalog& catalog, const proto::TenantRecord& tenant) {
  const auto& names = catalog.committed.get_deleted_names();
  const auto entry = names.find(make_tenant_history_name(tenant.name()));
  return entry != names.end() &&
         (entry->second.tenant_id() == 0 || entry->second.tenant_id() >= tenant.id());
}

}  // namespace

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

Status check_quota(const Catalog& catalog, std::string_view tenant, std::uint64_t added_bytes) {
  CATENA_ASSIGN_OR_RETURN(const TenantState* state, find_tenant(catalog, tenant));
  const std::uint64_t quota_bytes = state->record.quota_bytes();
  const std::uint64_t snapshot_bytes = state->snapshot_bytes + *state->reserved_bytes;
  if (quota_bytes != 0 && added_bytes != 0 &&
      state->provisioned_bytes + snapshot_bytes + added_bytes > quota_bytes) {
    return make_error(ErrorCode::kNoSpace,
                      "quota of tenant {} exceeded: {} requested, {} of {} already provisioned{}",
                      quote_text(tenant), format_size(added_bytes),
                      format_size(state->provisioned_bytes), format_size(quota_bytes),
                      snapshot_bytes == 0
                          ? ""
                          : fmt::format(", and {} in snapshots", format_size(snapshot_bytes)));
  }
  return {};
}

Status check_own_credential(const Catalog& catalog, const std::string& identity,
                            const std::string& tenant) {
  const TenantState* owner = find_credential_owner(catalog, identity);
  const auto revocation = catalog.get_revocations().find(identity);
  if (owner != nullptr ? owner->record.name() == tenant
                       : revocation != catalog.get_revocations().end() &&
                             revocation->second.tenant() == tenant) {
    return {};
  }
  return make_error(ErrorCode::kNotFound, "credential {} does not exist", quote_text(identity));
}

bool is_active_credential(const Catalog& catalog, const std::string& identity) {
  const TenantState* tenant = find_credential_owner(catalog, identity);
  return tenant != nullptr && std::ranges::count(tenant->record.credentials(), identity,
                                                 &proto::TenantCredential::identity) != 0;
}

AdminResult set_tenant(Catalog& catalog, const admin::SetTenantRequest& request) {
  CATENA_RETURN_IF_ERROR(validate_name("tenant", request.name()));
  proto::TenantRecord record;
  if (const Result<const TenantState*> tenant = find_tenant(catalog, request.name())) {
    record = (*tenant)->record;
  } else {
    CATENA_RETURN_IF_ERROR(check_name_unreserved(catalog, request.name(), request.name()));
    // The revision alone repeats in a store that was lost or restored.
    record.set_id(std::max(catalog.allocate_revision(), get_clock_id(catalog.options)));
  }
  record.set_name(request.name());
  record.set_quota_bytes(request.quota_bytes());
  return write_tenant(catalog, record);
}

AdminResult delete_tenant(Catalog& catalog, const admin::TenantName& request) {
  CATENA_ASSIGN_OR_RETURN(const TenantState* tenant, find_tenant(catalog, request.name()));
  if (request.name() == kDefaultTenant) {
    return make_error(ErrorCode::kFailedPrecondition, "tenant '{}' cannot be deleted",
                      kDefaultTenant);
  }
  if (tenant->volume_count != 0) {
    return make_error(ErrorCode::kFailedPrecondition, "tenant {} still has volume_count={}{}",
                      quote_text(request.name()), tenant->volume_count,
                      tenant->provisioned_bytes == 0 ? ", which are deleted but have clones" : "");
  }
  proto::TenantRecord record = tenant->record;
  revoke_all_credentials(catalog, record);
  catalog.erase_tenant(request.name());
  return make_empty_response();
}

AdminResult add_credential(Catalog& catalog, const admin::AddCredentialRequest& request) {
  CATENA_ASSIGN_OR_RETURN(const TenantState* tenant, find_tenant(catalog, request.tenant()));
  CATENA_RETURN_IF_ERROR(validate_name("credential", request.identity()));
  CATENA_RETURN_IF_ERROR(check_name_unreserved(catalog, request.identity(), request.tenant()));
  const std::string& key = request.pre_shared_key();
  if (!key.empty() &&
      (key.size() % 2 != 0 || key.size() < 2 * kMinKeyBytes || key.size() > 2 * kMaxKeyBytes ||
       !std::ranges::all_of(key, absl::ascii_isxdigit))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "pre_shared_key with length={} is not {} to {} bytes in hexadecimal",
                      key.size(), kMinKeyBytes, kMaxKeyBytes);
  }
  if (catalog.get_revocations().contains(request.identity())) {
    return make_error(ErrorCode::kAlreadyExists,
                      "credential {} was revoked and its identity cannot be reused",
                      quote_text(request.identity()));
  }
  const std::string key_bytes = absl::HexStringToBytes(key);
  if (std::ranges::any_of(tenant->record.credentials(), [&](const auto& credential) {
        return credential.identity() == request.identity() &&
               credential.pre_shared_key() == key_bytes;
      })) {
    return write_tenant(catalog, tenant->record);  // A repeated request.
  }
  if (find_credential_owner(catalog, request.identity()) != nullptr) {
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
  credential.set_creation_time(static_cast<std::uint64_t>(catalog.options.get_unix_time()));
  // Version 0.2.0 issued certificates for identities that did not exist.
  credential.set_min_certificate_time(
      std::max(catalog.get_cluster().rebuild_time(),
               static_cast<std::uint64_t>(
                   std::max(0.0, catalog.options.get_unix_time() - kMaxIssuerClockLagSeconds))));
  CATENA_RETURN_IF_ERROR(check_credential_capacity(catalog.get_tenants(), credential));
  proto::TenantRecord record = tenant->record;
  *record.add_credentials() = std::move(credential);
  return write_tenant(catalog, record);
}

AdminResult revoke_credential(Catalog& catalog, const admin::CredentialName& request) {
  const TenantState* tenant = find_credential_owner(catalog, request.identity());
  if (tenant == nullptr && catalog.get_revocations().contains(request.identity())) {
    return make_empty_response();  // A rebuild may have restored what the operator now repeats.
  }
  if (tenant == nullptr) {
    return make_error(ErrorCode::kNotFound, "credential {} does not exist",
                      quote_text(request.identity()));
  }
  proto::TenantRecord record = tenant->record;
  revoke_credentials(catalog, record,
                     [&](const std::string& identity) { return identity == request.identity(); });
  write_tenant(catalog, record);
  return make_empty_response();
}

AdminResult resume_credentials(Catalog& catalog, const admin::ResumeCredentialsRequest& request) {
  if (request.all() != request.identity().empty()) {
    return make_error(ErrorCode::kInvalidArgument, "expected either an identity or all=true");
  }
  if (!request.all() && find_credential_owner(catalog, request.identity()) == nullptr) {
    return make_error(ErrorCode::kNotFound, "credential {} does not exist",
                      quote_text(request.identity()));
  }
  if (request.all() && catalog.get_cluster().has_lost_revocations() &&
      count_suspended_credentials(catalog.get_tenants()) != 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the rebuild could not restore every revocation, so a suspended credential "
                      "may have been revoked; resume or revoke each by its identity");
  }
  for (const auto& [name, tenant] : catalog.get_tenants()) {
    proto::TenantRecord record = tenant.record;
    const auto resume_if_selected = [&](const proto::TenantCredential& credential) {
      const bool is_selected = request.all() || credential.identity() == request.identity();
      if (is_selected) {
        *record.add_credentials() = credential;
      }
      return is_selected;
    };
    if (erase_elements(*record.mutable_suspended_credentials(), resume_if_selected)) {
      write_tenant(catalog, record);
    }
  }
  return make_empty_response();
}

Result<bool> merge_saved_tenant(Catalog& catalog, const proto::TenantRecord& saved) {
  CATENA_RETURN_IF_ERROR(validate_name("tenant", saved.name()));
  const Result<const TenantState*> tenant = find_tenant(catalog, saved.name());
  if (tenant ? (*tenant)->record.id() > saved.id() : is_known_as_deleted(catalog, saved)) {
    return false;
  }
  proto::TenantRecord previous = tenant ? (*tenant)->record : proto::TenantRecord();
  if (tenant && previous.id() != saved.id()) {
    // The store has missed the deletion of this predecessor.
    if ((*tenant)->volume_count != 0) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the backup has a later tenant {} with id={}, but that with id={} has "
                        "volume_count={}; delete those volumes, and repeat the restore",
                        quote_text(saved.name()), saved.id(), previous.id(),
                        (*tenant)->volume_count);
    }
    revoke_all_credentials(catalog, previous);
    catalog.erase_tenant(saved.name());
    previous.Clear();
  }
  proto::TenantRecord record = previous;
  record.set_name(saved.name());
  record.set_id(saved.id());
  if (record.quota_bytes() == 0) {
    record.set_quota_bytes(saved.quota_bytes());
  }
  for (const Credentials* credentials : list_credential_sets(saved)) {
    for (const proto::TenantCredential& credential : *credentials) {
      CATENA_RETURN_IF_ERROR(validate_name("credential", credential.identity()));
      if (credential.tenant() == saved.name() &&
          !catalog.get_revocations().contains(credential.identity()) &&
          find_credential_owner(catalog, credential.identity()) == nullptr) {
        CATENA_RETURN_IF_ERROR(check_credential_capacity(catalog.get_tenants(), credential));
        *record.add_suspended_credentials() = credential;
      }
    }
  }
  if (record.SerializeAsString() == previous.SerializeAsString()) {
    return false;
  }
  // The servers may have forgotten a revocation that followed the backup.
  if (record.suspended_credentials_size() > previous.suspended_credentials_size()) {
    catalog.change_cluster(
        [](proto::ClusterRecord& cluster) { cluster.set_has_lost_revocations(true); });
  }
  catalog.write_tenant(record);
  return true;
}

}  // namespace catena::config
