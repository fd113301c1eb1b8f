#pragma once

#include <limits>
#include <vector>

#include "store/store.h"

namespace catena {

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

inline IntervalSet get_all_versions() { return {{1, std::numeric_limits<LogIndex>::max()}}; }

// Scans until the whole of `range`, which should be small, is examined. Reads data only with
// `verifies_data`, which turns damaged blocks into lost extents.
void load_range_map(Store& store, VolumeId volume, Interval range,
                    Store::Completion<RangeMap> completion, bool verifies_data = false,
                    RangeMap prefix = {});

}  // namespace catena
