#pragma once

#include "front_end/memory_budget.h"
#include "front_end/statistics.h"
#include "gateway/gateway_context.h"
#include "metrics/metrics_writer.h"

namespace catena {

void write_gateway_metrics(MetricsWriter& writer, const GatewayStatistics& gateway,
                           const FrontEndStatistics& server, const MemoryBudget& memory_budget);

}  // namespace catena
