#pragma once

#include "config/admin_operation.h"
#include "config/zone.h"

namespace catena::config {

// Lists the volumes, tenants or servers with the highest load.
AdminResult list_top(Zone& zone, const admin::TopRequest& request);

}  // namespace catena::config
