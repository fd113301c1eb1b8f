#pragma once

#include "base/error.h"
#include "drill/options.h"
#include "settings/cluster_config.h"

// Both functions print the checks and write the reports, and fail if a promise was not kept.
namespace catena::drill {

// Creates a cluster in a private network namespace, and destroys it afterwards.
Status run_local_drill(DrillOptions options);
// Uses an existing cluster without volumes, and prints each fault for the operator to inject.
Status run_operator_drill(DrillOptions options, const ClusterConfig& cluster);

}  // namespace catena::drill
