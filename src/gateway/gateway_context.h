#pragma once

#include <cstdint>

#include "base/buffer.h"
#include "base/ids.h"
#include "flow/backlog_queue.h"
#include "gateway/client_store.h"
#include "gateway/server_monitor.h"
#include "io/event_loop.h"
#include "io/transport.h"

namespace catena {

struct GatewayStatistics {
  std::uint64_t resent_message_count = 0;
  std::uint64_t attached_volume_count = 0;
  std::uint64_t stalled_volume_count = 0;
};

// What the volumes of one Gateway share.
struct GatewayContext {
  EventLoop& loop;
  Transport& transport;
  ServerMonitor& monitor;
  ClientStore& client_store;
  NodeId node;
  Buffer zeroes;  // As long as the largest fragment.
  CreditController flow{loop.get_time()};
  BacklogQueue backlogs{loop, flow};
  GatewayStatistics statistics;
};

}  // namespace catena
