#pragma once

#include "base/error.h"
#include "drill/options.h"

namespace catena::drill {

// Creates a cluster in a private network namespace, runs the scenario, destroys the cluster, and
// publishes the results.
Status run_local_drill(DrillOptions options);

}  // namespace catena::drill
