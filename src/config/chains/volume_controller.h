#pragma once

#include "config/chains/chain_table.h"
#include "wire/volume_record.h"

namespace catena::config {

// Does whatever `volume` needs next, given only its current state: advances or starts a chain
// change, updates its record, delivers its activation and its delete orders, or erases it.
void evaluate_volume(ChainTable& chains, VolumeState& volume);

// Returns whether the last active epoch is committed and every member has the current record.
bool is_delivered(const ChainTable& chains, const VolumeState& volume);
// Returns whether some server has stored the current spec, so that a rebuild would restore it.
bool has_stored_spec(const VolumeState& volume);

// Queues an order to delete the replica on `server`, if I5 allows it.
void order_replica_deletion(ChainTable& chains, VolumeState& volume, NodeId server);
// Marks the volume as deleted and orders the deletion of every replica.
void delete_volume(ChainTable& chains, VolumeState& volume);

}  // namespace catena::config
