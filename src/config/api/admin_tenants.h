#pragma once

#include "config/catalog/zone.h"
#include "config/common/admin_operation.h"

// The operator requests about tenants and their credentials.

namespace catena::config {

// Gateways receive all credentials of the zone in one message.
inline constexpr std::size_t kMaxCredentialBytes = 4 * kMiB;

// Returns an error if `added` would exceed the zone's kMaxCredentialBytes.
Status check_credential_capacity(const TenantStates& tenants, const proto::TenantCredential& added);

// Returns an error if `tenant` is unknown or may not provision `added_bytes` more.
Status check_quota(Zone& zone, std::string_view tenant, std::uint64_t added_bytes);

admin::Response list_tenants(const TenantStates& tenants);
AdminResult set_tenant(Zone& zone, const admin::SetTenantRequest& request);
AdminResult delete_tenant(Zone& zone, const admin::TenantName& request);
AdminResult add_credential(Zone& zone, const admin::AddCredentialRequest& request);
AdminResult revoke_credential(Zone& zone, const admin::CredentialName& request);
// The caller writes or erases `tenant`.
void revoke_all_credentials(Zone& zone, proto::TenantRecord& tenant);
// Revokes `identities`, also those without a credential. The caller writes every tenant.
void restore_revocations(Zone& zone, const std::set<std::string>& identities);

// A rebuild suspends every credential, because the store may have forgotten its revocation.
AdminResult resume_credentials(Zone& zone, const admin::ResumeCredentialsRequest& request);
std::size_t count_suspended_credentials(const TenantStates& tenants);

}  // namespace catena::config
