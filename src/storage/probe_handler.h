#pragma once

#include "storage/replica_table.h"

// A server's part in the probes of health/peer_monitor.h.

namespace catena {

void answer_probe(ReplicaTable& table, NodeId sender, const Buffer& body);
void probe_members(ReplicaTable& table, NodeId sender, Buffer body);

}  // namespace catena
