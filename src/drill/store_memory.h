#pragma once

#include <span>

#include "base/error.h"
#include "deploy/node_group.h"

namespace catena::drill {

// Allocates every page of the stores that are on tmpfs, without changing their data. The first
// seconds of the load would otherwise pay for that (journal/bugs/cold-zone.md).
Status allocate_store_memory(std::span<const LocalNode> nodes);

}  // namespace catena::drill
