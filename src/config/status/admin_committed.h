#pragma once

#include "config/catalog/zone.h"
#include "config/common/admin_operation.h"

namespace catena::config {

// Answers a request that only reads from the committed state, as a replica that does not lead can.
// Only the leader hears the servers, so every health and state is "unknown" and no usage is set.
AdminResult answer_from_committed_state(const ReplicaContext& replica,
                                        const admin::Request& request);

}  // namespace catena::config
