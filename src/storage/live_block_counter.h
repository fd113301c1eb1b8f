#pragma once

#include <map>
#include <memory>

#include "chain/replica.h"

namespace catena {

// Counts the blocks that the live view of each replica with snapshots shows. Only snapshots hold
// its other blocks. That takes a pass over the block maps, so it runs only on a nearly full server,
// for one changed replica at a time, and in a small share of the time.
class LiveBlockCounter {
 public:
  using Replicas = std::map<VolumeId, std::unique_ptr<Replica>>;

  LiveBlockCounter(ChainContext& context, const Replicas& replicas)
      : context_(context), replicas_(replicas), timer_(context.loop) {}

  // Call periodically. Starts a pass if one is due.
  void handle_tick();

 private:
  // Continues the pass with the first changed replica after `volume_`.
  void start_next_replica();
  void count_blocks(std::uint64_t first_block);
  [[nodiscard]] Replica* find_full_replica() const;

  ChainContext& context_;
  const Replicas& replicas_;
  TimePoint start_time_;
  TimePoint next_start_time_ = TimePoint::min();  // TimePoint::max() during a pass.
  VolumeId volume_ = 0;
  Replica::LiveBlocks live_blocks_;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace catena
