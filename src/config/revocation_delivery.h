#pragma once

#include <string>
#include <vector>

#include "config/admin_operation.h"
#include "config/lag_judge.h"
#include "config/zone.h"

namespace catena::config {

// Returns the identities of the active and suspended credentials of `tenant`, if it exists.
std::vector<std::string> list_identities(const Zone& zone, const std::string& tenant);

// Delays a successful `result` until the revocations of `identities`, which have one tenant, are in
// force and some servers have them for a later rebuild. After a timeout it returns an error.
AdminOperation wait_for_revocations(Zone& zone, const LagJudge& lag_judge,
                                    const std::vector<std::string>& identities, AdminResult result);

}  // namespace catena::config
