#pragma once

#include "base/error.h"
#include "settings/node_config.h"

namespace catena {

// Runs a storage server until SIGTERM or SIGINT. Formats the store if it is missing or blank.
Status run_storage(const NodeConfig& config);

}  // namespace catena
