#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>

#include "base/clock.h"
#include "nbd/protocol.h"

namespace catena::nbd {

inline constexpr std::array<Duration, 14> kLatencyBounds = {
    100us, 250us, 500us, 1ms, 2500us, 5ms, 10ms, 25ms, 100ms, 250ms, 1s, 2500ms, 10s, 60s};

struct CommandStatistics {
  std::uint64_t byte_count = 0;
  Duration total_latency{};
  // Element i counts the latencies above bound i - 1 and up to bound i.
  std::array<std::uint64_t, kLatencyBounds.size() + 1> latency_counts{};

  void add_request(std::uint64_t length, Duration latency) {
    byte_count += length;
    total_latency += latency;
    ++latency_counts[std::ranges::lower_bound(kLatencyBounds, latency) - kLatencyBounds.begin()];
  }
};

// Counts the answered requests of one Server.
struct ServerStatistics {
  // Indexed by Command. Only successful requests that reached a volume.
  std::array<CommandStatistics, std::to_underlying(Command::kBlockStatus) + 1> commands;
  std::map<ErrorNumber, std::uint64_t> error_counts;
  std::uint64_t connection_count = 0;          // In the transmission phase now.
  std::uint64_t stalled_connection_count = 0;  // Closed because others needed their memory.
};

}  // namespace catena::nbd
