#pragma once

#include "config/catalog/zone.h"
#include "config/liveness/server_health.h"

// Executes the plans of chain_planner.h.

namespace catena::config {

// Starts the change that `volume` needs now, if any. Requires can_start_change.
void start_urgent_change(Zone& zone, FailureDetector& detector, VolumeState& volume);

// Chooses the servers of a volume that has never been active, and records them as its members.
Status place_new_volume(const Zone& zone, proto::Volume& record);

}  // namespace catena::config
