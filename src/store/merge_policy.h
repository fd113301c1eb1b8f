#pragma once

#include <cstdint>

#include "store/geometry.h"
#include "store/page_cache.h"

namespace catena {

// Decides how many entries may stay in the overlays. When the pages do not fit into the cache,
// merging a random write at once costs a page read and a page write. A deferred merge shares these
// among the entries of the page, but an overwritten block stays allocated until then.
class MergePolicy {
 public:
  static constexpr std::uint64_t kBytesPerEntry = 32;  // In an overlay, with the B-tree's overhead.

  // At most one entry per `blocks_per_entry` used blocks is deferred.
  MergePolicy(StoreIo& io, const PageCache& cache, const StoreGeometry& geometry,
              std::uint32_t blocks_per_entry);

  void record_put();
  // Takes the totals of all maps. Returns true if deferral has just ended.
  bool update(std::uint64_t used_blocks, std::uint64_t overlay_size);

  [[nodiscard]] bool is_deferring() const { return entries_per_block_ != 0; }
  // Returns whether overwritten blocks among `used_blocks` could soon hinder recovery or tenants.
  [[nodiscard]] bool is_nearly_full(std::uint64_t used_blocks) const;
  // Returns the number of entries that may stay in the overlay of `map`.
  [[nodiscard]] std::uint64_t get_deferral_limit(const BlockMap& map) const;
  // Returns the data blocks of `map`, assuming that its deferred entries are overwrites.
  [[nodiscard]] std::uint64_t estimate_live_blocks(const BlockMap& map) const;
  // Returns the total size of the overlays above which appends wait. It fits into a checkpoint.
  [[nodiscard]] std::uint64_t get_overlay_limit(std::uint64_t used_blocks) const;

 private:
  [[nodiscard]] bool is_map_larger_than_cache() const {
    return cache_.count_map_pages() > cache_.get_max_page_count();
  }
  void start_timer();

  StoreIo& io_;
  const PageCache& cache_;
  StoreGeometry geometry_;
  std::uint32_t blocks_per_entry_;
  Timer timer_;  // Runs unless the store is idle.
  double entries_per_block_ = 0;
  bool has_recent_put_ = false;
  bool is_suspended_ = false;  // Until the timer expires, because each end visits all maps.
};

}  // namespace catena
