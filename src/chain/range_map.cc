#include "chain/range_map.h"

#include <algorithm>
#include <limits>

namespace catena {

IntervalSet RangeMap::get_allocated_blocks() const {
  IntervalSet blocks;
  for (const Extent& extent : extents) {
    if (extent.is_zero == 0) {
      blocks.add({extent.first_block, extent.first_block + extent.block_count});
    }
  }
  return blocks;
}

LogIndex RangeMap::get_version(std::uint64_t block) const {
  const auto extent = std::ranges::upper_bound(extents, block, {}, [](const Extent& candidate) {
    return candidate.first_block + candidate.block_count;
  });
  return extent != extents.end() && extent->first_block <= block ? extent->version : 0;
}

ScanRequest make_full_scan(Interval range, bool include_data) {
  return {.range = range,
          .versions = {{1, std::numeric_limits<LogIndex>::max()}},
          .include_data = include_data};
}

void load_range_map(Store& store, VolumeId volume, Interval range,
                    Store::Completion<RangeMap> completion, RangeMap prefix) {
  store.scan(volume, make_full_scan(range, false),
             [&store, volume, range, completion = std::move(completion),
              map = std::move(prefix)](const Result<ScanResult>& result) mutable {
               if (!result) {
                 completion(std::unexpected(result.error()));
                 return;
               }
               std::ranges::copy(result->batch.extents, std::back_inserter(map.extents));
               if (result->next_block == range.end) {
                 completion(std::move(map));
               } else {
                 load_range_map(store, volume, {result->next_block, range.end},
                                std::move(completion), std::move(map));
               }
             });
}

}  // namespace catena
