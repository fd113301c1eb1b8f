#pragma once

#include "config/catalog/zone.h"
#include "config/common/admin_operation.h"

namespace catena::config {

// Lists the volumes, tenants or servers with the highest load.
AdminResult list_top(Zone& zone, const admin::TopRequest& request);

}  // namespace catena::config
