#pragma once

#include <vector>

#include "config/chains/chain_table.h"

// A rollback can discard a fence that no member has reported. The writer's gateway still knows it.
namespace catena::config {

// Follows a rollback, and the caller writes the record. If it `may_lack_writes`, the clients from
// before it cannot write until every gateway has reported.
void start_fence_recovery(ChainTable& chains, VolumeState& volume, bool may_lack_writes);
// Records the fences that the gateways have reported, and ends that wait.
void advance_fence_recovery(ChainTable& chains, VolumeState& volume);
// Returns the gateways for which the writes of the volume's earlier clients wait.
std::vector<NodeId> list_awaited_gateways(const ChainTable& chains, const VolumeState& volume);

}  // namespace catena::config
