#pragma once

#include "config/catalog/zone.h"
#include "config/liveness/server_health.h"
#include "wire/volume_record.h"

namespace catena::config {

void add_delete_order(proto::Volume& record, NodeId server, Epoch epoch);

// Does whatever `volume` needs next, given only its current state: advances or starts a chain
// change, updates its record, delivers its activation and its delete orders, or erases it.
void evaluate_volume(Zone& zone, FailureDetector& detector, VolumeState& volume);

// Returns whether the last active epoch is committed and every member has the current record.
bool is_delivered(Zone& zone, const VolumeState& volume);

// Queues an order to delete the replica on `server`, if I5 allows it.
void order_replica_deletion(Zone& zone, VolumeState& volume, NodeId server);
// Marks the volume as deleted and orders the deletion of every replica.
void delete_volume(Zone& zone, VolumeState& volume);

}  // namespace catena::config
