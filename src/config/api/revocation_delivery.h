#pragma once

#include <string>

#include "config/api/admin_context.h"
#include "config/api/request_progress.h"
#include "config/common/admin_operation.h"

namespace catena::config {

// Delays a successful `result` until the revocation of `identity` is in force and some servers have
// it for a later rebuild. After a timeout it returns kPending.
AdminOperation wait_for_revocation(const AdminContext& context, const std::string& identity,
                                   AdminResult result);

// Deletes the tenant, and waits in the same way for all of its revocations. It also waits before it
// reports that the tenant does not exist, which a client without a key takes for completion.
Result<AdminOperation> start_tenant_deletion(const AdminContext& context,
                                             const admin::TenantName& request,
                                             const SharedProgress& progress);

}  // namespace catena::config
