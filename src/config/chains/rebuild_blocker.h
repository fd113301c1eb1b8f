#pragma once

#include <optional>

#include "config/catalog/zone.h"

namespace catena::config {

// Returns the servers that a rebuild has missed, and that have neither returned nor been removed.
std::vector<NodeId> list_missed_servers(const Zone& zone);

// A rebuild may have adopted `volume` from a former member. Members that have their disks and no
// replica suggest that: they were probably ordered to delete it. Returns why the chain must not
// change, until the servers that the rebuild missed have registered or the operator has decided.
std::optional<Blocker> find_rebuild_blocker(const Zone& zone, const VolumeState& volume);

}  // namespace catena::config
