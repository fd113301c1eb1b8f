#pragma once

#include "sim/cluster/workload.h"

namespace catena::sim {

// Returns whether some guest waits, and every waiting guest needs an allocation that fits above the
// space reserve on no server. It judges by the stores, the writes that were sent and the committed
// log, not by the config service's reports.
[[nodiscard]] bool is_blocked_by_space_reserve(Cluster& cluster, Workload& workload);

}  // namespace catena::sim
