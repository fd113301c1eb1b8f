#pragma once

#include "config/admin.pb.h"

namespace catena {

// Orders the problems of `status` by severity, keeps the first 20, and writes its summary. The CLI
// and the dashboard print those sentences, so that they cannot disagree with the API.
void summarize_status(admin::ClusterStatus& status);

}  // namespace catena
