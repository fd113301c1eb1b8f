#pragma once

#include "sim/cluster/workload.h"

namespace catena::sim {

// Returns whether some guest waits, and every waiting guest needs an allocation that fits above the
// space reserve on no server. It judges by the stores, the writes that were sent and the committed
// log, not by the config service's reports.
[[nodiscard]] bool is_blocked_by_space_reserve(Cluster& cluster, Workload& workload);
// Returns whether `volume` needs such an allocation, or is new and lacks three servers with space.
[[nodiscard]] bool is_volume_blocked(Cluster& cluster, const proto::Volume& volume);

// Returns how many slots of its store the replicas and snapshots on `server` may take once their
// merges have ended. It judges by the records and the committed logs.
[[nodiscard]] std::uint64_t count_allowed_slots(Cluster& cluster, NodeId server);

}  // namespace catena::sim
