#pragma once

#include "config/api/admin_context.h"

// A skipped server keeps its replicas, but a volume with two fresh witnesses does not wait for it
// (change/reconcile.h). The skip is committed, and ends when the server works again.

namespace catena::config {

AdminResult skip_servers(const AdminContext& context, const admin::SkipServersRequest& request);
// Skips the servers that have been unreachable for `recovery.skip_delay`.
void skip_overdue_servers(const AdminContext& context);

}  // namespace catena::config
