#include "store/merge_policy.h"

#include <algorithm>

namespace catena {
namespace {

constexpr Duration kMinIdlePeriod = 450ms;
constexpr Duration kMaxIdlePeriod = 500ms;
// Well below the usage at which overwritten blocks would hinder recovery or tenants.
constexpr std::uint64_t kMaxUsedPercent = 90;
// A restart restores every deferred entry, and must take at most 5 s in a store of 7 TB.
constexpr std::uint64_t kMaxDeferredCount = 1U << 22U;

}  // namespace

MergePolicy::MergePolicy(StoreIo& io, const PageCache& cache, const StoreGeometry& geometry,
                         std::uint32_t blocks_per_entry)
    : io_(io),
      cache_(cache),
      geometry_(geometry),
      blocks_per_entry_(blocks_per_entry),
      timer_(io.get_loop()) {}

void MergePolicy::record_put() {
  has_recent_put_ = true;
  if (!timer_.is_running()) {
    start_timer();
  }
}

bool MergePolicy::update(std::uint64_t used_blocks, std::uint64_t overlay_size) {
  const bool was_deferring = is_deferring();
  if (!timer_.is_running() || is_suspended_ || used_blocks == 0 || !is_map_larger_than_cache() ||
      is_nearly_full(used_blocks) || overlay_size > get_overlay_limit(used_blocks)) {
    entries_per_block_ = 0;
    is_suspended_ |= was_deferring && timer_.is_running();
    return was_deferring;
  }
  const std::uint64_t half_of_map_memory = cache_.get_max_page_count() * kBlockSize / 2;
  const std::uint64_t max_entry_count =
      std::min(kMaxDeferredCount, half_of_map_memory / kBytesPerEntry);
  entries_per_block_ = std::min(1.0 / blocks_per_entry_, static_cast<double>(max_entry_count) /
                                                             static_cast<double>(used_blocks));
  return false;
}

bool MergePolicy::is_nearly_full(std::uint64_t used_blocks) const {
  return used_blocks * 100 > geometry_.capacity_blocks * kMaxUsedPercent;
}

std::uint64_t MergePolicy::get_deferral_limit(const BlockMap& map) const {
  const double limit = static_cast<double>(map.used_blocks) * entries_per_block_;
  return map.is_removed ? 0 : static_cast<std::uint64_t>(limit);
}

std::uint64_t MergePolicy::estimate_live_blocks(const BlockMap& map) const {
  const std::uint64_t max_deferred_count =
      is_map_larger_than_cache() ? map.used_blocks / blocks_per_entry_ : 0;
  // The overlay exceeds its limit while pages are loading.
  return map.used_blocks - std::min(map.overlay_data_count, 2 * max_deferred_count);
}

// A checkpoint slot has space for a record of every location in the page area. Each unused record
// can hold an entry instead.
std::uint64_t MergePolicy::get_overlay_limit(std::uint64_t used_blocks) const {
  const std::uint64_t base_limit = geometry_.get_overlay_limit();
  const std::uint64_t deferred_count = std::min(kMaxDeferredCount, used_blocks / blocks_per_entry_);
  return std::clamp((base_limit / 2) + deferred_count, base_limit,
                    base_limit + geometry_.page_blocks - cache_.count_map_pages());
}

void MergePolicy::start_timer() {
  timer_.start_deferrable(kMinIdlePeriod, kMaxIdlePeriod, [this] {
    is_suspended_ = false;
    if (std::exchange(has_recent_put_, false)) {
      start_timer();
    } else if (is_deferring()) {
      io_.request_progress();
    }
  });
}

}  // namespace catena
