#pragma once

#include "config/chains/chain_table.h"
#include "config/common/admin_operation.h"

// `catena volume salvage`: continues a volume from what its replicas hold, when they lack
// acknowledged writes.
//
// If one replica holds everything that the others do, it declares its gaps lost, and the others are
// emptied and copied from it. Otherwise the replicas first become members, so that backfill merges
// them.

namespace catena::config {

// Reports the loss, and with `accept_loss` runs the change.
Result<AdminOperation> start_salvage(ChainTable& chains,
                                     const admin::SalvageVolumeRequest& request);

// Decides the log and the rollback of the running change from its seal reports. Decides nothing if
// they allow no salvage.
void reconcile_salvage(ChainTable& chains, VolumeState& volume);

}  // namespace catena::config
