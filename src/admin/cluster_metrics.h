#pragma once

#include "config/admin.pb.h"
#include "metrics/metrics_writer.h"

namespace catena {

// Writes the metrics that the config leader serves for the whole cluster.
void write_cluster_metrics(const admin::ClusterStatus& status, MetricsWriter& writer);

}  // namespace catena
