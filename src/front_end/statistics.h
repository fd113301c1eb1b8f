#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>
#include <utility>

#include "base/clock.h"

namespace catena {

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

enum class GuestCommand : std::uint8_t { kRead, kWrite, kTrim, kWriteZeroes, kBlockStatus };

// Counts the answered requests of one thread's NBD and NVMe servers.
struct FrontEndStatistics {
  CommandStatistics& get_command(GuestCommand command) {
    return commands[std::to_underlying(command)];
  }

  // Indexed by GuestCommand. Only successful requests that reached a volume.
  std::array<CommandStatistics, std::to_underlying(GuestCommand::kBlockStatus) + 1> commands;
  std::map<int, std::uint64_t> error_counts;   // By errno.
  std::uint64_t connection_count = 0;          // Open now. An NVMe controller counts as one.
  std::uint64_t stalled_connection_count = 0;  // Closed because others needed their memory.
};

}  // namespace catena
