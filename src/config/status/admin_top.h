#pragma once

#include "config/common/admin_operation.h"
#include "config/status/zone_view.h"

namespace catena::config {

// Lists the volumes, tenants or servers with the highest load.
AdminResult list_top(const ZoneView& zone, const admin::TopRequest& request);

}  // namespace catena::config
