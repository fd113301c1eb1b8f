#pragma once

#include "config/admin.pb.h"
#include "config/status/zone_view.h"

namespace catena::config {

// Lists the nodes that are not removed by the version that each has last reported.
void add_versions(const ZoneView& zone, admin::ClusterStatus& status);

}  // namespace catena::config
