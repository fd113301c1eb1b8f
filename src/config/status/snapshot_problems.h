#pragma once

#include <optional>

#include "config/status/problem.h"

namespace catena::config {

// Returns a warning if overwrites after snapshots are filling servers. It names the volumes whose
// snapshots hold the most.
std::optional<Problem> find_snapshot_space_problem(const ZoneView& zone);

}  // namespace catena::config
