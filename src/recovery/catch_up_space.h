#pragma once

#include "recovery/heal_deadline.h"
#include "recovery/move_table.h"
#include "recovery/placement.h"

namespace catena::recovery {

// Frees space on the servers where volumes with one copy have a replica that cannot catch up above
// the reserve. Other replicas move away, and if none can, volumes with three copies give one up
// (journal/bugs/full-stores.md).
void free_space_for_catch_ups(Zone& zone, const Placement& placement, MoveTable& moves,
                              const BlockedVolumes& blocked_volumes);

}  // namespace catena::recovery
