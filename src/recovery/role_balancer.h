#pragma once

#include "recovery/zone.h"

namespace catena::recovery {

// Reorders the chains of healthy volumes until each server is the head of about a third of its
// chains, and the tail of another third. A returning replica joins at the tail, so after a fault
// its server would otherwise serve the reads of all of its volumes, and sequence no write.
//
// It sets Volume::reordering on a bounded number of volumes, which the planner then changes.
void balance_roles(Zone& zone);

}  // namespace catena::recovery
