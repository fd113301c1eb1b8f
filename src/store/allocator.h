#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <memory>
#include <vector>

#include "store/reference_counts.h"

namespace catena {

// Allocates the locations of one area. A cursor circles over regions of 64 blocks and fills only
// those with the most contiguous free space, so that consecutive allocations share disk requests.
class BlockAllocator {
 public:
  BlockAllocator(std::uint64_t location_count, ReferenceCounts allocated);

  [[nodiscard]] std::uint64_t get_free_count() const { return free_count_; }
  // Requires a free location.
  Location allocate();
  // Removes one reference.
  void free(Location location);

 private:
  static constexpr std::size_t kRegionBlocks = ReferenceCounts::kWordBits;
  static constexpr std::size_t kSectionRegions = 512;

  [[nodiscard]] unsigned compute_score(std::size_t region) const;
  [[nodiscard]] unsigned compute_threshold() const;
  void select_region();
  void record_region(std::size_t region);

  ReferenceCounts allocated_;
  std::uint64_t free_count_ = 0;
  std::array<std::uint64_t, kRegionBlocks + 1> region_counts_{};  // By score.
  // For each section, an upper bound of the scores of its regions.
  std::vector<std::uint8_t> section_bounds_;
  std::size_t region_;
  std::uint64_t available_mask_ = 0;  // Blocks of `region_` that allocate has yet to return.
};

// Delays the reuse of released data blocks until neither recovery nor a read can access them.
class ReleaseQueue {
 public:
  void release(Location location) { open_batch_.locations.push_back(location); }
  // Blocks that are released from now on are not reused while the returned object exists.
  [[nodiscard]] std::shared_ptr<void> protect_blocks() const { return open_batch_.readers; }
  // Declares that the log below `position` holds the cause of every release so far.
  void close_batch(std::uint64_t position);
  // Frees the batches that were closed at or below `confirmed_position` and have no readers.
  void reclaim(std::uint64_t confirmed_position, BlockAllocator& allocator);
  void discard_open_batch() { open_batch_.locations.clear(); }

 private:
  struct Batch {
    std::vector<Location> locations;
    std::shared_ptr<void> readers = std::make_shared<char>();
    std::uint64_t position = 0;
  };

  Batch open_batch_;
  std::deque<Batch> closed_batches_;
};

}  // namespace catena
