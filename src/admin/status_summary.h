#pragma once

#include "config/admin.pb.h"

namespace catena {

// Orders the problems of `status` by severity, keeps the first 20, and writes its summary. The CLI
// and the dashboard print those sentences, so that they cannot disagree with the API.
void summarize_status(admin::ClusterStatus& status);

// Returns whether the metadata store waits for a bootstrap or a rebuild.
[[nodiscard]] bool is_store_empty(const admin::ClusterStatus& status);

// Returns whether the metadata store needs a rebuild, or lacks volumes that the last one missed.
[[nodiscard]] bool needs_rebuild(const admin::ClusterStatus& status);

}  // namespace catena
