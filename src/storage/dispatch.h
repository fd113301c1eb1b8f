#pragma once

#include "storage/replica_table.h"

namespace catena {

// Decodes a message of a gateway or another storage server and passes it to its replica. A request
// that no replica serves is refused, and any other unexpected or malformed message is dropped.
void dispatch_message(ReplicaTable& table, NodeId sender, Lane lane, MessageType type, Buffer body);

}  // namespace catena
