#pragma once

#include "config/chains/chain_table.h"
#include "wire/client_messages.h"

// Witnesses that have all restarted may run on old copies of their disks. A gateway that has kept
// running knows the last write that it saw acknowledged.

namespace catena::config {

// Asks the gateways of `volume`, if its running change would rest on such witnesses. Returns
// whether the change must wait for them, for at most `timeout`, and then has it evaluated again.
bool query_gateway_commits(ChainTable& chains, VolumeState& volume, Duration timeout);
// Raises the volume's known commit index, if the witnesses lack the write.
void handle_commit_query_reply(ChainTable& chains, NodeId gateway, const CommitQuery& reply);

}  // namespace catena::config
