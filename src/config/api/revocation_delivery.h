#pragma once

#include <string>

#include "config/api/admin_context.h"
#include "config/common/admin_operation.h"

namespace catena::config {

// Delays a successful `result` until the revocation of `identity` is in force and some servers have
// it for a later rebuild. After a timeout it returns an error.
AdminOperation wait_for_revocation(const AdminContext& context, const std::string& identity,
                                   AdminResult result);

// Does the same for all revocations of `tenant`, unless it exists. `result` may then be the error
// of a repeated deletion, which its client takes for completion.
AdminOperation wait_for_tenant_revocations(const AdminContext& context, const std::string& tenant,
                                           AdminResult result);

}  // namespace catena::config
