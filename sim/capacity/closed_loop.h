#pragma once

#include <memory>
#include <string>
#include <vector>

#include "sim/capacity/capacity_zone.h"

namespace catena::sim {

struct ClosedLoopOptions {
  std::uint64_t request_bytes = kMiB;
  std::uint32_t depth = 16;  // Of each connection.
  std::uint32_t connection_count = 1;
  bool is_read = false;
};

struct ClosedLoopCounts {
  std::uint64_t request_count = 0;
  Duration longest_request{0};
};

// One volume that always has the same number of sequential requests outstanding. It must be
// destroyed before its zone.
class ClosedLoop {
 public:
  // Runs the world until the volume is created, attached and filled. `index` is unique in the zone.
  ClosedLoop(CapacityZone& zone, std::size_t index, const ClosedLoopOptions& options);

  void start_requests();
  // Runs the world until the outstanding requests have finished.
  void stop_requests();
  // Returns the requests that have finished since the last call.
  ClosedLoopCounts take_counts() { return std::exchange(counts_, {}); }

 private:
  void attach_volume(const std::string& name);
  void submit_request(Attachment& attachment);
  void wait_until_idle();

  CapacityZone& zone_;
  ClosedLoopOptions options_;
  NodeId gateway_;
  Buffer data_;
  std::vector<std::unique_ptr<Attachment>> attachments_;
  bool is_running_ = false;
  std::uint64_t next_offset_ = 0;
  std::uint64_t pending_count_ = 1;  // At first, the write that fills the volume.
  ClosedLoopCounts counts_;
};

}  // namespace catena::sim
