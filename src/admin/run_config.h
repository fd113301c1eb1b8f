#pragma once

#include "base/error.h"
#include "settings/node_config.h"

namespace catena {

// Runs a config replica with its admin API until SIGTERM or SIGINT.
Status run_config(const NodeConfig& config);

}  // namespace catena
