#pragma once

#include "config/chains/chain_table.h"

// Executes the plans of chain_planner.h.

namespace catena::config {

// Starts the change that `volume` needs now, if any. Requires can_start_change.
void start_urgent_change(ChainTable& chains, VolumeState& volume);

// Chooses the servers of a volume that has never been active, and records them as its members.
Status place_new_volume(const ChainTable& chains, proto::Volume& record);

}  // namespace catena::config
