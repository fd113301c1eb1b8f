#pragma once

#include "config/api/admin_context.h"
#include "config/common/admin_operation.h"

namespace catena::config {

// Revokes a credential. Without `force`, it first waits for the gateways' next reports, and refuses
// a credential that has clients.
AdminOperation start_revocation(const AdminContext& context, const admin::CredentialName& request);

}  // namespace catena::config
