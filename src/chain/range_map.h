#pragma once

#include <vector>

#include "store/store.h"

namespace catena {

// One layer of a replica, and the index of the layout that defines it.
struct Layer {
  IntervalSet versions{kVersionRange};
  LogIndex layout_index = 0;

  [[nodiscard]] LogIndex get_first_version() const {
    return versions.get_intervals().front().begin;
  }
  [[nodiscard]] LogIndex get_end_version() const { return versions.get_intervals().back().end; }
  [[nodiscard]] bool is_open() const { return get_end_version() == kVersionRange.end; }
};

inline Layer get_layer(const BlockBatch& batch) {
  return {batch.layer_versions, batch.layout_index};
}

IntervalSet select_blocks(const std::vector<Extent>& extents, ExtentKind kind);
// Removes all but the first `count` extents of `batch`, with their blocks.
void truncate_batch(BlockBatch& batch, std::size_t count);
// Lowers each version bound in `batch` to the highest of `versions` that it includes, or removes
// its extent if there is none. The receiver gets the writes with other versions separately.
void lower_version_bounds(BlockBatch& batch, const IntervalSet& versions);

// The committed extents of a range of blocks, in ascending order.
struct RangeMap {
  std::vector<Extent> extents;

  [[nodiscard]] IntervalSet get_allocated_blocks() const {
    return select_blocks(extents, ExtentKind::kData);
  }
  [[nodiscard]] std::vector<Extent> list_lost_extents() const;
  // Returns 0 for a block that was never written.
  [[nodiscard]] LogIndex get_version(std::uint64_t block) const;
};

// Scans until the whole of `range`, which should be small, is examined. Reads data only with
// `verifies_data`, which turns damaged blocks into lost extents. Fails with kFailedPrecondition
// once `layer` is outdated. Omits the blocks with a version below `first_version`.
void load_range_map(Store& store, VolumeId volume, Interval range,
                    Store::Completion<RangeMap> completion, bool verifies_data = false,
                    const Layer& layer = {}, LogIndex first_version = 0, RangeMap prefix = {});

}  // namespace catena
