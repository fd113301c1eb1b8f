#pragma once

#include "gateway/gateway_context.h"
#include "metrics/metrics_writer.h"
#include "nbd/memory_budget.h"
#include "nbd/statistics.h"

namespace catena {

void write_gateway_metrics(MetricsWriter& writer, const GatewayStatistics& gateway,
                           const nbd::ServerStatistics& server,
                           const nbd::MemoryBudget& memory_budget);

}  // namespace catena
