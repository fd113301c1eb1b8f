#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <memory>
#include <vector>

#include "base/interval_set.h"
#include "store/reference_counts.h"
#include "store/temperature.h"

namespace catena {

// Allocates the locations of one area, in regions of 64 blocks. Each region belongs to the pool of
// one temperature. A cursor circles over the regions and fills only those with the most contiguous
// free space, so that consecutive allocations share disk requests.
//
// Only a prefix of the regions is active, a fixed multiple of the allocated space, so that the
// bitmaps of a nearly empty store take little memory.
class BlockAllocator {
 public:
  BlockAllocator(std::uint64_t location_count, ReferenceCounts allocated);

  [[nodiscard]] std::uint64_t get_free_count() const {
    return get_active_free_count() + location_count_ -
           std::min(location_count_, is_hot_.size() * kRegionBlocks);
  }
  // Requires a free location.
  Location allocate(Temperature temperature = Temperature::kCold);
  // Adds a reference. Returns false, and changes nothing, if `location` is free.
  [[nodiscard]] bool add_reference(Location location) {
    return allocated_.contains(location) && !allocated_.add(location);
  }
  // Removes one reference.
  void free(Location location);

  // A region is discardable from the start, and whenever it becomes entirely free.
  [[nodiscard]] bool has_discardable_regions() const { return discardable_count_ != 0; }
  // Allocates the next discardable regions that are consecutive and still free. May return none.
  Interval take_discardable_run(std::uint64_t max_block_count);
  void release_discarded_run(Interval locations);

 private:
  static constexpr std::size_t kRegionBlocks = ReferenceCounts::kWordBits;
  static constexpr std::size_t kSectionRegions = 512;

  struct Pool {
    std::uint64_t free_count = 0;
    std::uint64_t region_count = 0;
    std::array<std::uint64_t, kRegionBlocks + 1> region_counts{};  // By score.
    // For each section, an upper bound of the scores of its regions in this pool.
    std::vector<std::uint8_t> section_bounds;
    std::size_t cursor = 0;
    std::uint64_t available_mask = 0;  // Blocks of the region at `cursor` to allocate next.

    [[nodiscard]] unsigned compute_threshold() const;
  };

  [[nodiscard]] std::uint64_t get_free_mask(std::size_t region) const {
    return ~allocated_.get_word(region);
  }
  [[nodiscard]] std::uint64_t get_active_free_count() const {
    return pools_[0].free_count + pools_[1].free_count;
  }
  [[nodiscard]] bool is_free(std::size_t region) const { return allocated_.get_word(region) == 0; }
  void set_discardable(std::size_t region, bool is_discardable);
  void activate_regions();
  [[nodiscard]] bool should_take_hot_region(bool is_hot) const;
  std::size_t find_region(bool is_hot, std::size_t start);
  void select_region(bool is_hot);
  void add_to_pool(std::size_t region);
  void remove_from_pool(std::size_t region);

  std::uint64_t location_count_;
  ReferenceCounts allocated_;
  std::vector<bool> is_hot_;          // By active region.
  std::array<Pool, 2> pools_;         // Cold and hot.
  double hot_fraction_ = 0;           // Of the recent allocations.
  std::vector<bool> is_discardable_;  // By active region.
  std::size_t discardable_count_ = 0;
  std::size_t discard_cursor_ = 0;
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
  // Returns false if it stopped early to bound its duration.
  bool reclaim(std::uint64_t confirmed_position, BlockAllocator& allocator);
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
