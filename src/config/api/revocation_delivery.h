#pragma once

#include <string>

#include "config/catalog/zone.h"
#include "config/common/admin_operation.h"
#include "config/liveness/slow_server_detector.h"

namespace catena::config {

// Delays a successful `result` until the revocation of `identity` is in force and some servers have
// it for a later rebuild. After a timeout it returns an error.
AdminOperation wait_for_revocation(Zone& zone, const LagJudge& lag_judge,
                                   const std::string& identity, AdminResult result);

// Does the same for all revocations of `tenant`, unless it exists. `result` may then be the error
// of a repeated deletion, which its client takes for completion.
AdminOperation wait_for_tenant_revocations(Zone& zone, const LagJudge& lag_judge,
                                           const std::string& tenant, AdminResult result);

}  // namespace catena::config
