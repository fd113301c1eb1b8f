#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>

#include "base/buffer.h"
#include "base/ids.h"
#include "gateway/backlog_queue.h"
#include "gateway/client_store.h"
#include "gateway/exclusion_client.h"
#include "gateway/process_monitor.h"
#include "gateway/server_monitor.h"
#include "gateway/zone_sharing.h"
#include "io/event_loop.h"
#include "io/transport.h"

namespace catena {

class VolumeClient;

struct GatewayStatistics {
  std::uint64_t resent_message_count = 0;
  std::uint64_t attached_volume_count = 0;
  std::uint64_t stalled_volume_count = 0;
  std::uint64_t held_client_count = 0;
};

// What the volumes of one Gateway share.
struct GatewayContext {
  EventLoop& loop;
  Transport& transport;
  ServerMonitor& monitor;
  ZoneSharing& sharing;
  ClientStore& client_store;
  NodeId node;
  Buffer zeroes;  // As long as the largest fragment.
  ExclusionClient exclusion{loop, transport, monitor};
  BacklogQueue backlogs{loop};
  ProcessMonitor processes{loop, client_store};
  GatewayStatistics statistics;
  absl::flat_hash_set<VolumeClient*> volumes;
  std::uint64_t revocation_query_count = 0;  // To servers that have announced an unknown one.
  Format zone_format = client_store.load_zone_format();

  [[nodiscard]] bool is_format_3_enabled() const { return zone_format >= Format::k3; }
  [[nodiscard]] bool is_format_4_enabled() const { return zone_format >= Format::k4; }
};

}  // namespace catena
