#pragma once

#include <optional>

#include "config/chains/chain_table.h"

namespace catena::config {

// A rebuild may have adopted `volume` from a former member. Members that have their disks and no
// replica suggest that: they were probably ordered to delete it. Returns why the chain must not
// change, until the servers that the rebuild missed have registered or the operator has decided.
std::optional<Blocker> find_rebuild_blocker(const ChainTable& chains, const VolumeState& volume);

}  // namespace catena::config
