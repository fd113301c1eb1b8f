#include "store/allocator.h"

#include <algorithm>
#include <bit>

namespace catena {
namespace {

// The cursor accepts the 1/kSelectivity of all regions with the highest scores.
constexpr std::size_t kSelectivity = 32;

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

}  // namespace

BlockAllocator::BlockAllocator(std::uint64_t location_count, ReferenceCounts allocated)
    : allocated_(std::move(allocated)),
      section_bounds_((allocated_.get_words().size() / kSectionRegions) + 1),
      region_(allocated_.get_words().size() - 1) {
  if (const std::uint64_t remainder = location_count % kRegionBlocks; remainder != 0) {
    allocated_.add_word(region_, ~std::uint64_t{0} << remainder);
  }
  for (std::size_t region = 0; region <= region_; ++region) {
    free_count_ += std::popcount(~allocated_.get_words()[region]);
    record_region(region);
  }
}

Location BlockAllocator::allocate() {
  CATENA_CHECK(free_count_ != 0, "no free location");
  if (available_mask_ == 0) {
    select_region();
  }
  const auto location =
      static_cast<Location>((region_ * kRegionBlocks) + std::countr_zero(available_mask_));
  available_mask_ &= available_mask_ - 1;
  --region_counts_[compute_score(region_)];
  allocated_.add(location);
  record_region(region_);
  --free_count_;
  return location;
}

void BlockAllocator::free(Location location) {
  const std::size_t region = location / kRegionBlocks;
  --region_counts_[compute_score(region)];
  free_count_ += allocated_.remove(location) ? 1 : 0;
  record_region(region);
}

// Returns 0 for a full region, and else 1 plus the number of free blocks that follow a free block.
unsigned BlockAllocator::compute_score(std::size_t region) const {
  const std::uint64_t free_mask = ~allocated_.get_words()[region];
  return free_mask == 0 ? 0 : 1 + std::popcount(free_mask & (free_mask >> 1U));
}

unsigned BlockAllocator::compute_threshold() const {
  const std::uint64_t required_count = (allocated_.get_words().size() / kSelectivity) + 1;
  unsigned threshold = kRegionBlocks;
  for (std::uint64_t count = region_counts_[threshold]; count < required_count && threshold > 1;) {
    count += region_counts_[--threshold];
  }
  return threshold;
}

void BlockAllocator::select_region() {
  const unsigned threshold = compute_threshold();
  const std::size_t region_count = allocated_.get_words().size();
  for (std::size_t next = region_ + 1;;) {
    const std::size_t first = next < region_count ? next : 0;
    const std::size_t section = first / kSectionRegions;
    next = std::min((section + 1) * kSectionRegions, region_count);
    if (section_bounds_[section] < threshold) {
      continue;
    }
    for (region_ = first; region_ < next; ++region_) {
      if (compute_score(region_) >= threshold) {
        available_mask_ = select_longest_runs(~allocated_.get_words()[region_]);
        return;
      }
    }
    if (first % kSectionRegions == 0) {
      section_bounds_[section] = threshold - 1;
    }
  }
}

void BlockAllocator::record_region(std::size_t region) {
  const unsigned score = compute_score(region);
  ++region_counts_[score];
  std::uint8_t& bound = section_bounds_[region / kSectionRegions];
  bound = std::max<unsigned>(bound, score);
}

void ReleaseQueue::close_batch(std::uint64_t position) {
  if (!open_batch_.locations.empty()) {
    open_batch_.position = position;
    closed_batches_.push_back(std::exchange(open_batch_, {}));
  }
}

void ReleaseQueue::reclaim(std::uint64_t confirmed_position, BlockAllocator& allocator) {
  while (!closed_batches_.empty() && closed_batches_.front().position <= confirmed_position &&
         closed_batches_.front().readers.use_count() == 1) {
    for (const Location location : closed_batches_.front().locations) {
      allocator.free(location);
    }
    closed_batches_.pop_front();
  }
}

}  // namespace catena
