#include "store/allocator.h"

#include <algorithm>
#include <bit>

namespace catena {
namespace {

// The cursor accepts the emptiest 1/kSelectivity of all regions.
constexpr std::size_t kSelectivity = 32;

}  // namespace

BlockAllocator::BlockAllocator(std::uint64_t location_count, ReferenceCounts allocated)
    : allocated_(std::move(allocated)),
      section_bounds_((allocated_.get_words().size() / kSectionRegions) + 1),
      region_(allocated_.get_words().size() - 1) {
  if (const std::uint64_t remainder = location_count % kRegionBlocks; remainder != 0) {
    allocated_.add_word(region_, ~std::uint64_t{0} << remainder);
  }
  for (std::size_t region = 0; region <= region_; ++region) {
    free_count_ += count_free_blocks(region);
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
  const unsigned free_blocks = count_free_blocks(region_);
  --region_counts_[free_blocks];
  ++region_counts_[free_blocks - 1];
  allocated_.add(location);
  --free_count_;
  return location;
}

void BlockAllocator::free(Location location) {
  if (allocated_.remove(location)) {
    const std::size_t region = location / kRegionBlocks;
    --region_counts_[count_free_blocks(region) - 1];
    record_region(region);
    ++free_count_;
  }
}

unsigned BlockAllocator::count_free_blocks(std::size_t region) const {
  return std::popcount(~allocated_.get_words()[region]);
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
      if (count_free_blocks(region_) >= threshold) {
        available_mask_ = ~allocated_.get_words()[region_];
        return;
      }
    }
    if (first % kSectionRegions == 0) {
      section_bounds_[section] = threshold - 1;
    }
  }
}

void BlockAllocator::record_region(std::size_t region) {
  const unsigned free_blocks = count_free_blocks(region);
  ++region_counts_[free_blocks];
  std::uint8_t& bound = section_bounds_[region / kSectionRegions];
  bound = std::max<unsigned>(bound, free_blocks);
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
