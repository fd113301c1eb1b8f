#pragma once

#include "config/common/admin_operation.h"
#include "config/status/zone_view.h"

namespace catena::config {

admin::TenantInfo describe_tenant(const TenantState& tenant);
admin::Response list_settings(const RecoverySettings& values);
// Advances the committed totals to now, or at the leader, which passes `guests`, to the time of a
// tenant's uncommitted record: its sizes may be smaller.
admin::Response list_usage(const ReplicaView& replica, const std::string& tenant_scope = {},
                           const GuestMonitor* guests = nullptr);

// Answers a request that only reads from the committed state, as a replica that does not lead can.
// Only the leader hears the servers, so every health and state is "unknown" and no usage is set.
AdminResult answer_from_committed_state(const ReplicaView& replica, const admin::Request& request);

}  // namespace catena::config
