#pragma once

#include "base/ids.h"
#include "config/config_service.h"
#include "metrics/metrics_writer.h"

namespace catena {

// Writes the metrics of the replica `self` and, if it is the leader, those of the cluster.
void collect_config_metrics(ConfigService& service, NodeId self, MetricsWriter& writer);

}  // namespace catena
