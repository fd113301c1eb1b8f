#pragma once

#include "config/chains/chain_table.h"
#include "config/common/admin_operation.h"

namespace catena::config {

// Asks the reachable members of the volume's chain for its write position.
AdminOperation start_write_position_query(ChainTable& chains, const admin::VolumeName& request);

}  // namespace catena::config
