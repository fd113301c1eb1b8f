#pragma once

#include "config/catalog/catalog.h"
#include "config/common/admin_operation.h"

// The operator requests about tenants and their credentials.

namespace catena::config {

// Gateways receive all credentials of the zone in one message.
inline constexpr std::size_t kMaxCredentialBytes = 4 * kMiB;

// Returns an error if `added` would exceed the zone's kMaxCredentialBytes.
Status check_credential_capacity(const TenantStates& tenants, const proto::TenantCredential& added);

// Returns an error if `tenant` is unknown or may not provision `added_bytes` more.
Status check_quota(const Catalog& catalog, std::string_view tenant, std::uint64_t added_bytes);

// Fails, with the error of a nonexistent credential, unless `tenant` has or has revoked it.
Status check_own_credential(const Catalog& catalog, const std::string& identity,
                            const std::string& tenant);
bool is_active_credential(const Catalog& catalog, const std::string& identity);

AdminResult set_tenant(Catalog& catalog, const admin::SetTenantRequest& request);
AdminResult delete_tenant(Catalog& catalog, const admin::TenantName& request);
AdminResult add_credential(Catalog& catalog, const admin::AddCredentialRequest& request);
AdminResult revoke_credential(Catalog& catalog, const admin::CredentialName& request);

// A rebuild suspends every credential, because the store may have forgotten its revocation.
AdminResult resume_credentials(Catalog& catalog, const admin::ResumeCredentialsRequest& request);

// Adds what the store lacks of a tenant from a backup, and returns whether there was any. It leaves
// a deleted tenant, and a later one of the same name, unchanged.
Result<bool> merge_saved_tenant(Catalog& catalog, const proto::TenantRecord& saved);

}  // namespace catena::config
