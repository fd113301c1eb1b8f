#pragma once

#include <vector>

#include "store/store.h"

namespace catena {

// The committed extents of a range of blocks, in ascending order.
struct RangeMap {
  std::vector<Extent> extents;

  [[nodiscard]] IntervalSet get_allocated_blocks() const;
  // Returns 0 for a block that was never written.
  [[nodiscard]] LogIndex get_version(std::uint64_t block) const;
};

// Returns a request that selects every version in `range`.
ScanRequest make_full_scan(Interval range, bool include_data);

// Scans until the whole of `range`, which should be small, is examined. Reads no data.
void load_range_map(Store& store, VolumeId volume, Interval range,
                    Store::Completion<RangeMap> completion, RangeMap prefix = {});

}  // namespace catena
