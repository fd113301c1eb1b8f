#pragma once

#include <optional>

#include "config/chains/chain_table.h"

namespace catena::config {

// Returns whether a rebuild may have adopted `volume` from a former member, while servers that it
// missed hold a later chain. The removal of those servers does not change the answer.
bool may_have_moved(const ChainTable& chains, const VolumeState& volume);

// Returns why the chain must not change, until the servers that the rebuild missed have registered
// or the operator has decided.
std::optional<Blocker> find_rebuild_blocker(const ChainTable& chains, const VolumeState& volume);

// Call when a missed server has returned or was removed, which affects volumes that do not name it.
void update_rebuild_blockers(ChainTable& chains);

}  // namespace catena::config
