#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/ids.h"
#include "http/server.h"
#include "io/uring_loop.h"
#include "metrics/metrics_writer.h"

namespace catena {

// The metrics of one event loop. `collect` runs on that loop, at each scrape and only then.
struct MetricsSource {
  UringLoop* loop = nullptr;
  std::function<void(MetricsWriter&)> collect;
};

// Serves GET /metrics over plain HTTP at `address`, on one thread. Returns nullptr if `address` is
// empty. Adds the probe counts of each loop, and with several sources the label "thread". Destroy
// the server after the loops have stopped and before they are destroyed.
Result<std::unique_ptr<HttpServer>> start_metrics_server(const std::string& address, NodeId node,
                                                         std::vector<MetricsSource> sources);

}  // namespace catena
