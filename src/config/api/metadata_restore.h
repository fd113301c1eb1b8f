#pragma once

#include "config/api/admin_context.h"
#include "config/common/admin_operation.h"

namespace catena::config {

// Adds one record of a backup to a rebuilt store. It replaces no value that the store has, and
// leaves a restored credential suspended. See metadata_backup.h.
AdminResult restore_record(const AdminContext& context, const admin::RestoreRequest& request);

}  // namespace catena::config
