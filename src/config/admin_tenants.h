#pragma once

#include "config/admin_operation.h"
#include "config/zone.h"

// The operator requests about tenants and their credentials.

namespace catena::config {

// Returns an error if `tenant` is unknown or may not provision `added_bytes` more.
Status check_quota(Zone& zone, std::string_view tenant, std::uint64_t added_bytes);

admin::Response list_tenants(const Zone& zone);
AdminResult set_tenant(Zone& zone, const admin::SetTenantRequest& request);
AdminResult delete_tenant(Zone& zone, const admin::TenantName& request);
AdminResult add_credential(Zone& zone, const admin::AddCredentialRequest& request);
AdminResult revoke_credential(Zone& zone, const admin::CredentialName& request);

}  // namespace catena::config
