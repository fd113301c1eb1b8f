#pragma once

#include "gateway/gateway_context.h"
#include "metrics/metrics_writer.h"
#include "nbd/statistics.h"

namespace catena {

void write_gateway_metrics(MetricsWriter& writer, const GatewayStatistics& gateway,
                           const nbd::ServerStatistics& server);

}  // namespace catena
