#pragma once

#include "config/api/admin_context.h"

namespace catena::config {

// Refuses a creation by a tenant's token once the tenant has as many replica slots as remain free.
// An empty volume or snapshot takes a slot, but no quota.
Status check_tenant_share(const ZoneView& zone, const admin::Request& request);

}  // namespace catena::config
