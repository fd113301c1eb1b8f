#pragma once

#include "base/error.h"
#include "settings/node_config.h"

namespace catena {

// Replaces this process with the etcd member of the config replica `config.id`. Returns only on
// an error.
//
// With an empty data directory it first waits until it can join the running cluster as a learner,
// which cannot vote, or until every other member is known to be empty too.
Status run_etcd(const NodeConfig& config);

}  // namespace catena
