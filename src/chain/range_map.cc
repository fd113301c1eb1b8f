#include "chain/range_map.h"

#include <algorithm>

namespace catena {

IntervalSet select_blocks(const std::vector<Extent>& extents, ExtentKind kind) {
  IntervalSet blocks;
  for (const Extent& extent : extents) {
    if (extent.kind == kind) {
      blocks.add(extent.get_range());
    }
  }
  return blocks;
}

void truncate_batch(BlockBatch& batch, std::size_t count) {
  auto& [checksums, data] = batch.blocks;
  batch.extents.resize(std::min(batch.extents.size(), count));
  std::uint64_t block_count = 0;
  for (const Extent& extent : batch.extents) {
    block_count += data.empty() ? 0 : extent.get_data_block_count();
  }
  checksums = checksums.take_prefix(block_count * kChecksumSize);
  data = data.take_prefix(block_count * kBlockSize);
}

void lower_version_bounds(BlockBatch& batch, const IntervalSet& versions) {
  std::erase_if(batch.extents, [&](const Extent& extent) {
    return extent.has_version_bound() && !versions.overlaps({0, extent.version + 1});
  });
  for (Extent& extent : batch.extents) {
    if (extent.has_version_bound()) {
      extent.version = versions.intersect({{0, extent.version + 1}}).get_intervals().back().end - 1;
    }
  }
}

std::vector<Extent> RangeMap::list_lost_extents() const {
  std::vector<Extent> lost_extents = extents;
  std::erase_if(lost_extents,
                [](const Extent& extent) { return extent.kind != ExtentKind::kLost; });
  return lost_extents;
}

LogIndex RangeMap::get_version(std::uint64_t block) const {
  const auto extent = std::ranges::upper_bound(extents, block, {}, [](const Extent& candidate) {
    return candidate.first_block + candidate.block_count;
  });
  return extent != extents.end() && extent->first_block <= block ? extent->version : LogIndex{0};
}

void load_range_map(Store& store, VolumeId volume, Interval range,
                    Store::Completion<RangeMap> completion, bool verifies_data, const Layer& layer,
                    LogIndex first_version, RangeMap prefix) {
  IntervalSet versions = layer.versions;
  versions.remove({0, first_version});
  store.scan(volume,
             {.range = range,
              .versions = std::move(versions),
              .include_data = verifies_data,
              .layer_versions = layer.versions,
              .layout_index = layer.layout_index},
             [&store, volume, range, verifies_data, layer, first_version,
              completion = std::move(completion),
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
                                std::move(completion), verifies_data, layer, first_version,
                                std::move(map));
               }
             });
}

}  // namespace catena
