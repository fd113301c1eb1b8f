#pragma once

#include <vector>

#include "drill/judge.h"

namespace catena::drill {

// Adds the checks of each of `record.server_faults`. They cover the reads and writes of all
// volumes.
void check_server_faults(const DrillRecord& record, std::vector<Check>& checks);

}  // namespace catena::drill
