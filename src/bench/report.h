#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "bench/histogram.h"

namespace catena::bench {

// Latencies run from a request's scheduled arrival to its reply.
struct Statistics {
  void merge(const Statistics& other);
  [[nodiscard]] Histogram get_combined_latency() const;

  Histogram read_latency;
  Histogram write_latency;  // Includes trims.
  std::uint64_t read_bytes = 0;
  std::uint64_t written_bytes = 0;  // Excludes trims.
};

struct BlockWrite {
  std::uint32_t time_ms = 0;  // Of the reply, after Report::start_time.
  std::uint32_t block = 0;
};

struct VolumeReport {
  std::string name;
  std::uint32_t group = 0;
  std::uint64_t request_count = 0;
  Duration longest_stall{};           // The highest latency of any request.
  Duration longest_stall_start{};     // That request's arrival, after Report::start_time.
  std::vector<BlockWrite> write_log;  // Only with VolumeLabel::logs_writes.
};

struct Failures {
  void merge(const Failures& other);
  // Keeps the first few messages.
  void add_message(std::string message);
  // Returns whether anything but ENOSPC occurred.
  [[nodiscard]] bool has_any() const {
    return wrong_read_count + error_count + unanswered_count > 0;
  }

  std::uint64_t wrong_read_count = 0;  // In the read-back pass, these are lost writes.
  std::uint64_t error_count = 0;       // Error replies other than ENOSPC, and protocol violations.
  std::uint64_t no_space_count = 0;
  std::uint64_t unanswered_count = 0;  // Still without a reply at the timeout.
  std::vector<std::string> messages;
};

struct Report {
  // Adds the report of other volumes with the same start time and window.
  void merge(const Report& other);
  // Returns the sum over the windows that start in [begin, end), for one group or for all.
  [[nodiscard]] Statistics sum_windows(std::optional<std::uint32_t> group = std::nullopt,
                                       Duration begin = 0s, Duration end = Duration::max()) const;

  TimePoint start_time;  // On BootClock.
  Duration duration{};   // During which requests arrived.
  Duration window = 1s;
  // Indexed by group, then by the window in which a request arrived.
  std::vector<std::vector<Statistics>> timelines;
  std::vector<VolumeReport> volumes;  // From LoadGenerator, in the order of its targets.
  Failures failures;
  std::uint64_t reconnect_count = 0;
};

}  // namespace catena::bench
