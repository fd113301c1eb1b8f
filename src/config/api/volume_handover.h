#pragma once

#include "config/api/admin_context.h"
#include "config/api/request_progress.h"

namespace catena::config {

Result<AdminOperation> start_volume_handover(const AdminContext& context,
                                             const admin::AttachVolumeRequest& request,
                                             const SharedProgress& progress);

}  // namespace catena::config
