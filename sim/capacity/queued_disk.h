#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <vector>

#include "base/block.h"
#include "io/disk.h"
#include "sim/runtime/world.h"

namespace catena::sim {

struct DiskOptions {
  std::uint32_t channel_count = 4;  // Requests that are served at the same time.
  // Each request takes half to one and a half times its latency, plus its transfer.
  Duration access_latency = 100us;
  Duration flush_latency = 300us;
  std::uint64_t channel_bytes_per_second = 400 * kMiB;
  Duration request_cost = 3us;  // Processor time.
};

// The state of a disk that outlives its process. Every completed write is durable.
struct DiskDevice {
  std::uint64_t size = 0;
  double slowdown = 1;
  // Without their trailing zeroes, so that a large zone fits in memory.
  absl::flat_hash_map<std::uint64_t, std::string> blocks;
};

// A disk whose requests take time and wait for each other. It must outlive the callbacks of `loop`.
class QueuedDisk final : public Disk {
 public:
  QueuedDisk(SimulatedLoop& loop, DiskDevice& device, const DiskOptions& options)
      : loop_(loop),
        device_(device),
        options_(options),
        channel_end_times_(options.channel_count) {}

  [[nodiscard]] std::uint64_t get_size() const override { return device_.size; }
  void read(std::uint64_t offset, Buffer destination, Completion completion) override;
  void write(std::uint64_t offset, Buffer source, Completion completion) override;
  void flush(Completion completion) override;

 private:
  // Returns the world's time at which the request completes.
  Duration queue_request(Duration latency, std::size_t byte_count);

  SimulatedLoop& loop_;
  DiskDevice& device_;
  DiskOptions options_;
  std::vector<Duration> channel_end_times_;
};

}  // namespace catena::sim
