#pragma once

#include "config/chains/chain_table.h"

// A member that was dropped while it was unreachable was never sealed. It serves no I/O, because
// the other members have left its epoch, but it still holds that epoch's space credit.

namespace catena::config {

// Seals the replica of `volume` on `server` if `active_epoch`, which it serves, has ended without
// it.
void seal_if_dropped(ChainTable& chains, const VolumeState& volume, const ServerState& server,
                     Epoch active_epoch);

// Seals all dropped replicas of `server` if it is short of space credit. Otherwise they wait for
// their rejoin or deletion, which saves a command per replica after a cut.
void reclaim_space_credit(ChainTable& chains, const ServerState& server);

}  // namespace catena::config
