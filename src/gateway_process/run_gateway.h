#pragma once

#include "base/error.h"
#include "settings/node_config.h"

namespace catena {

// Serves NBD until the process receives SIGTERM or SIGINT. Fails only at startup.
Status run_gateway(const NodeConfig& config);

}  // namespace catena
