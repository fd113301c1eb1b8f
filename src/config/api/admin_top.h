#pragma once

#include "config/api/admin_operation.h"
#include "config/catalog/zone.h"

namespace catena::config {

// Lists the volumes, tenants or servers with the highest load.
AdminResult list_top(Zone& zone, const admin::TopRequest& request);

}  // namespace catena::config
