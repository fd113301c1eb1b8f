#pragma once

#include <thread>

#include "base/error.h"
#include "settings/node_config.h"

namespace catena {

// Starts a thread that replaces an etcd leader whose host cannot move payloads. Raft keeps such a
// leader, because its heartbeats are small and have their own connections. See
// journal/config-host-faults.md. `config` must outlive the thread.
Result<std::jthread> start_raft_leader_monitor(const NodeConfig& config);

}  // namespace catena
