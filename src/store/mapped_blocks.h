#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <memory>
#include <optional>

#include "store/allocator.h"
#include "store/page_cache.h"

namespace catena {

using MapRegistry = absl::btree_map<std::uint64_t, std::shared_ptr<BlockMap>>;  // By id.

// The data locations that the pages of all maps refer to. When a damaged page is dropped, its
// references are unknown, so a concurrent mark and sweep over the other pages recovers them.
class MappedBlocks {
 public:
  MappedBlocks(std::uint64_t data_blocks, ReleaseQueue& releases)
      : data_blocks_(data_blocks), releases_(releases), references_(data_blocks) {}

  [[nodiscard]] ReferenceCounts& get_references() { return references_; }
  // `entry` is a data entry that enters a page of `map`.
  void add(const BlockMap& map, const MapEntry& entry);
  // `entry` is a data entry that leaves a page of `map`. Releases its location. Returns false if
  // the location has no reference, so that the checkpoint contradicts the page.
  [[nodiscard]] bool remove(const BlockMap& map, const MapEntry& entry);

  // Starts or restarts the sweep.
  void request_sweep();
  [[nodiscard]] bool is_sweep_pending() const { return is_sweep_pending_; }
  [[nodiscard]] bool is_sweeping() const { return marked_.has_value(); }
  // Marks one page. Returns false if the sweep is finished or waits.
  bool advance_sweep(const MapRegistry& maps, PageCache& cache);

 private:
  [[nodiscard]] bool is_marked(const BlockMap& map, const MapEntry& entry) const {
    return marked_ && std::pair(map.id, entry.get_begin()) < cursor_;
  }
  void finish_sweep();

  std::uint64_t data_blocks_;
  ReleaseQueue& releases_;
  ReferenceCounts references_;
  bool is_sweep_pending_ = false;
  bool is_sweep_loading_ = false;
  std::optional<ReferenceCounts> marked_;           // The references from below `cursor_`.
  std::pair<std::uint64_t, std::uint64_t> cursor_;  // Map id and block.
};

}  // namespace catena
