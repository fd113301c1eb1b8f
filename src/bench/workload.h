#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/block.h"
#include "base/clock.h"
#include "base/error.h"
#include "bench/volume_model.h"

namespace catena::bench {

struct VolumeLabel {
  std::uint32_t group = 0;   // Latency is reported per group. Use small numbers.
  bool logs_writes = false;  // Fills VolumeReport::write_log.
};

struct VolumeTarget {
  std::string server_uri;  // See parse_server_uri.
  std::string name;
  VolumeLabel label;
  std::optional<VolumeState> state;  // Without it, data of any earlier run is accepted.
  // If not empty, it is opened instead of `name`: a subsystem NQN, or a snapshot or clone.
  std::string export_name;
};

struct WeightedSize {
  std::uint32_t size = kBlockSize;  // A multiple of kSectorSize.
  double weight = 1;
};

// Parses "SIZE[:WEIGHT],...", for example "512:5,4k:75,64k:20".
Result<std::vector<WeightedSize>> parse_sizes(const std::string& text);

struct Workload {
  // Requests per second over all volumes, in an open loop. 0 selects a closed loop.
  double rate = 0;
  // Spaces the arrivals of each thread evenly instead of drawing them from a Poisson process.
  bool has_fixed_interval = false;
  std::uint32_t burst_size = 1;  // Requests that arrive together at one volume, in an open loop.
  // Requests in flight per volume: always in a closed loop, and at most in an open loop, where the
  // others wait in the generator and their wait counts as latency. QEMU's limit is 16.
  std::uint32_t depth = 16;
  double read_fraction = 0;
  double trim_fraction = 0;  // The remaining requests are writes.
  std::vector<WeightedSize> sizes = std::vector<WeightedSize>(1);
  // Zipf exponents; 0 is uniform. The first volume is the busiest. A closed loop has no volume
  // skew.
  double volume_skew = 0;
  double block_skew = 0;
  bool is_sequential = false;
  Duration window = 1s;  // The resolution of the report's timeline.
};

Status check_workload(const Workload& workload);

}  // namespace catena::bench
