#include "store/allocator.h"

#include <algorithm>
#include <bit>

namespace catena {
namespace {

// The cursor accepts the 1/kSelectivity of all regions with the highest scores.
constexpr std::size_t kSelectivity = 32;
// The hot pool's share of the free space is this multiple of its share of the allocations.
constexpr double kHotSpaceFactor = 0.6;
constexpr double kAveragedAllocations = 4096;
// The active regions hold this multiple of the allocated blocks, and at least the minimum.
constexpr std::uint64_t kActiveFactor = 4;
constexpr std::uint64_t kMinActiveBlocks = count_blocks(32 * kGiB);
// Per call of reclaim. Removing a large replica releases millions of blocks at once.
constexpr std::size_t kMaxReclaimCount = 4096;
constexpr std::size_t kMaxDiscardScanCount = 65536;  // Regions per call, for the same reason.

// Returns the free blocks that are in runs of at least 4, or else of at least 2, or else all. A
// shorter run that is left alone may grow when a neighbour is freed.
std::uint64_t select_longest_runs(std::uint64_t free_mask) {
  const auto extend = [](std::uint64_t mask, unsigned distance) {
    return mask | (mask << distance);
  };
  const std::uint64_t pairs = free_mask & (free_mask >> 1U);
  const std::uint64_t quadruples = pairs & (pairs >> 2U);
  if (quadruples != 0) {
    return extend(extend(quadruples, 1), 2);
  }
  return pairs != 0 ? extend(pairs, 1) : free_mask;
}

// Returns 0 for a full region, and else 1 plus the number of free blocks that follow a free block.
unsigned compute_score(std::uint64_t free_mask) {
  return free_mask == 0 ? 0 : 1 + std::popcount(free_mask & (free_mask >> 1U));
}

}  // namespace

BlockAllocator::BlockAllocator(std::uint64_t location_count, ReferenceCounts allocated)
    : location_count_(location_count), allocated_(std::move(allocated)) {
  const std::size_t region_count = ReferenceCounts::count_words(location_count);
  for (Pool& pool : pools_) {
    pool.section_bounds.resize((region_count / kSectionRegions) + 1);
  }
  activate_regions();
  for (Pool& pool : pools_) {
    pool.cursor = is_hot_.size() - 1;
  }
}

void BlockAllocator::activate_regions() {
  const std::uint64_t active_blocks =
      std::max({kMinActiveBlocks, kActiveFactor * allocated_.get_total(),
                allocated_.get_words().size() * kRegionBlocks});
  const std::size_t end = ReferenceCounts::count_words(std::min(active_blocks, location_count_));
  for (std::size_t region = is_hot_.size(); region < end; ++region) {
    if ((region + 1) * kRegionBlocks > location_count_) {
      allocated_.add_word(region, ~std::uint64_t{0} << (location_count_ % kRegionBlocks));
    }
    is_hot_.push_back(false);
    is_discardable_.push_back(false);
    set_discardable(region, is_free(region));
    add_to_pool(region);
  }
}

Location BlockAllocator::allocate(Temperature temperature) {
  CATENA_CHECK(get_free_count() != 0, "no free location");
  const bool is_hot = temperature == Temperature::kHot;
  // The lower bound keeps the average from decaying into slow subnormal numbers.
  hot_fraction_ += ((is_hot ? 1 : 1e-9) - hot_fraction_) / kAveragedAllocations;
  Pool& pool = pools_[is_hot];
  pool.available_mask &= get_free_mask(pool.cursor);  // The other pool may have taken the region.
  if (pool.available_mask == 0) {
    select_region(is_hot);
  }
  const auto location =
      static_cast<Location>((pool.cursor * kRegionBlocks) + std::countr_zero(pool.available_mask));
  pool.available_mask &= pool.available_mask - 1;
  remove_from_pool(pool.cursor);
  allocated_.add(location);
  add_to_pool(pool.cursor);
  return location;
}

void BlockAllocator::free(Location location) {
  remove_from_pool(location / kRegionBlocks);
  allocated_.remove(location);
  add_to_pool(location / kRegionBlocks);
  if (is_free(location / kRegionBlocks)) {
    set_discardable(location / kRegionBlocks, true);
  }
}

Interval BlockAllocator::take_discardable_run(std::uint64_t max_block_count) {
  if (discard_cursor_ == is_discardable_.size()) {
    discard_cursor_ = 0;
  }
  const std::size_t end = std::min(discard_cursor_ + kMaxDiscardScanCount, is_discardable_.size());
  const auto can_take = [&] {
    return is_discardable_[discard_cursor_] && is_free(discard_cursor_);
  };
  for (; discard_cursor_ < end && !can_take(); ++discard_cursor_) {
    set_discardable(discard_cursor_, false);
  }
  Interval run{discard_cursor_ * kRegionBlocks, discard_cursor_ * kRegionBlocks};
  for (; discard_cursor_ < end && can_take() &&
         run.end + kRegionBlocks <= run.begin + max_block_count;
       ++discard_cursor_) {
    set_discardable(discard_cursor_, false);
    remove_from_pool(discard_cursor_);
    allocated_.add_word(discard_cursor_, ~std::uint64_t{0});
    add_to_pool(discard_cursor_);
    run.end += kRegionBlocks;
  }
  return run;
}

void BlockAllocator::release_discarded_run(Interval locations) {
  for (std::size_t region = locations.begin / kRegionBlocks; region < locations.end / kRegionBlocks;
       ++region) {
    remove_from_pool(region);
    allocated_.clear_word(region);
    add_to_pool(region);
  }
}

void BlockAllocator::set_discardable(std::size_t region, bool is_discardable) {
  discardable_count_ -= is_discardable_[region] ? 1 : 0;
  discardable_count_ += is_discardable ? 1 : 0;
  is_discardable_[region] = is_discardable;
}

unsigned BlockAllocator::Pool::compute_threshold() const {
  unsigned threshold = kRegionBlocks;
  for (std::uint64_t count = region_counts[threshold];
       count <= region_count / kSelectivity && threshold > 1;) {
    count += region_counts[--threshold];
  }
  return threshold;
}

// Taking a region from the other pool moves the hot pool's free space towards its target.
bool BlockAllocator::should_take_hot_region(bool is_hot) const {
  if (pools_[0].free_count == 0 || pools_[1].free_count == 0) {
    return pools_[0].free_count == 0;
  }
  const double target =
      kHotSpaceFactor * hot_fraction_ * static_cast<double>(get_active_free_count());
  return static_cast<double>(pools_[1].free_count) >=
         (is_hot ? target : (target * 1.25) + kRegionBlocks);
}

// Returns the next acceptable region of a pool that has a free block.
std::size_t BlockAllocator::find_region(bool is_hot, std::size_t start) {
  Pool& pool = pools_[is_hot];
  const unsigned threshold = pool.compute_threshold();
  for (std::size_t next = start;;) {
    const std::size_t first = next < is_hot_.size() ? next : 0;
    const std::size_t section = first / kSectionRegions;
    next = std::min((section + 1) * kSectionRegions, is_hot_.size());
    if (pool.section_bounds[section] < threshold) {
      continue;
    }
    for (std::size_t region = first; region < next; ++region) {
      if (is_hot_[region] == is_hot && compute_score(get_free_mask(region)) >= threshold) {
        return region;
      }
    }
    if (first % kSectionRegions == 0) {
      pool.section_bounds[section] = threshold - 1;
    }
  }
}

void BlockAllocator::select_region(bool is_hot) {
  activate_regions();
  Pool& pool = pools_[is_hot];
  pool.cursor = find_region(should_take_hot_region(is_hot), pool.cursor + 1);
  pool.available_mask = select_longest_runs(get_free_mask(pool.cursor));
  remove_from_pool(pool.cursor);
  is_hot_[pool.cursor] = is_hot;
  add_to_pool(pool.cursor);
}

void BlockAllocator::add_to_pool(std::size_t region) {
  Pool& pool = pools_[is_hot_[region]];
  const unsigned score = compute_score(get_free_mask(region));
  pool.free_count += std::popcount(get_free_mask(region));
  ++pool.region_count;
  ++pool.region_counts[score];
  std::uint8_t& bound = pool.section_bounds[region / kSectionRegions];
  bound = std::max<unsigned>(bound, score);
}

void BlockAllocator::remove_from_pool(std::size_t region) {
  Pool& pool = pools_[is_hot_[region]];
  pool.free_count -= std::popcount(get_free_mask(region));
  --pool.region_count;
  --pool.region_counts[compute_score(get_free_mask(region))];
}

void ReleaseQueue::close_batch(std::uint64_t position) {
  if (!open_batch_.locations.empty()) {
    open_batch_.position = position;
    closed_batches_.push_back(std::exchange(open_batch_, {}));
  }
}

bool ReleaseQueue::reclaim(std::uint64_t confirmed_position, BlockAllocator& allocator) {
  std::size_t remaining_count = kMaxReclaimCount;
  while (!closed_batches_.empty() && closed_batches_.front().position <= confirmed_position &&
         closed_batches_.front().readers.use_count() == 1) {
    for (auto& locations = closed_batches_.front().locations; !locations.empty();
         locations.pop_back()) {
      if (remaining_count-- == 0) {
        return false;
      }
      allocator.free(locations.back());
    }
    closed_batches_.pop_front();
  }
  return true;
}

}  // namespace catena
