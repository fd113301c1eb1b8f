#pragma once

#include "metrics/metrics_writer.h"
#include "storage/storage_server.h"

namespace catena {

void write_storage_metrics(StorageServer& server, MetricsWriter& writer);

}  // namespace catena
