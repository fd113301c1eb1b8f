#include "store/install_plan.h"

namespace catena {
namespace {

// Returns the highest version that a block of `extent` can have where the map has `entry`.
LogIndex get_version_bound(const BlockBatch& batch, const Extent& extent, const MapEntry& entry) {
  IntervalSet versions = batch.layer_versions.intersect({{0, entry.get_version() + 1}});
  versions.remove_all(batch.covered_versions);
  versions.add({0, extent.version + 1});
  return versions.get_intervals().back().end - 1;
}

// A merged tombstone from version 0.2.0 or earlier may span a written block, so it ranks below
// evidence of that write. A real trim of the block arrives through the log or a backfill.
bool ranks_below_data(const BlockBatch& batch, const Extent& extent) {
  return batch.is_repair && extent.kind == ExtentKind::kMergedTombstone;
}

// Returns whether `extent` of `batch` is newer than `entry`, or repairs it.
bool replaces_entry(const BlockBatch& batch, const Extent& extent, const MapEntry& entry) {
  if (extent.kind == ExtentKind::kLost) {
    return !batch.is_repair && entry.get_version() < extent.version;
  }
  if (ranks_below_data(batch, extent) && entry.is_data()) {
    return false;
  }
  if (entry.is_lost() ||
      (entry.get_kind() == EntryKind::kMergedTombstone && extent.kind == ExtentKind::kData)) {
    return get_version_bound(batch, extent, entry) == extent.version;
  }
  return extent.kind == ExtentKind::kData ? entry.get_version() <= extent.version
                                          : entry.get_version() < extent.version;
}

// Plans a hole in the lost `entry` for each block whose last write, which has at most `version`, a
// lower map of the layer holds. The pages of these blocks are in `plan.lookup`.
void plan_exposure(InstallPlan& plan, MapSpan maps, const LayerEntry& entry, LogIndex version) {
  const auto upper = std::ranges::find(maps, entry.map, &std::shared_ptr<BlockMap>::get);
  LayerLookup lookup;
  look_up_range({maps.begin(), upper}, entry.get_range(), {.min_version = version}, lookup);
  for (const LayerEntry& hidden : lookup.entries) {
    if (hidden.get_version() == version &&
        (hidden.is_data() || hidden.get_kind() == EntryKind::kTombstone)) {
      plan.lowered_entries.push_back(
          {MapEntry::for_range(hidden.get_range(), 0, EntryKind::kHole), entry.map});
    }
  }
}

// Plans the lowest version for `entry`, which survives `extent`, if it is lost.
void plan_lower_bound(InstallPlan& plan, MapSpan maps, const BlockBatch& batch,
                      const Extent& extent, const LayerEntry& entry) {
  if (!entry.is_lost() || !batch.is_repair) {
    return;
  }
  const LogIndex version = get_version_bound(batch, extent, entry);
  if (version < entry.get_version()) {
    plan.lowered_entries.push_back(
        {MapEntry::for_range(entry.get_range(), version, EntryKind::kLost), entry.map});
  }
  if (version != 0 && version <= entry.get_version()) {
    plan_exposure(plan, maps, entry, version);
  }
}

// Returns whether the lowest of `maps` has data that `entry` hides. Its page is in `plan.lookup`.
bool hides_data(MapSpan maps, const LayerEntry& entry, std::uint64_t block) {
  MapLookup lookup;
  if (entry.map != maps.front().get()) {
    maps.front()->look_up({block, block + 1}, lookup);
  }
  return !lookup.entries.empty() && lookup.entries.front().is_data();
}

// The following two expect the existing entries in the range of `extent` in `plan.lookup`.

void plan_data(InstallPlan& plan, MapSpan maps, const BlockBatch& batch, const Extent& extent,
               Location& block_index) {
  const auto& existing = plan.lookup.entries;
  for (std::uint64_t block = extent.first_block; block < extent.get_range().end;
       ++block, ++block_index) {
    const auto* entry = std::lower_bound(existing.begin(), existing.end(), block, EntryOrder());
    const bool is_mapped = entry != existing.end() && entry->get_begin() <= block;
    if (!is_mapped || replaces_entry(batch, extent, *entry)) {
      plan.data_entries.push_back(MapEntry::for_data(
          block, extent.version, {block_index, batch.blocks.get_checksum(block_index)}));
      if (!is_mapped || !(entry->is_data() || hides_data(maps, *entry, block))) {
        ++plan.allocated_blocks;
        if (is_mapped && entry->is_lost()) {
          ++plan.restored_blocks;
        }
      }
    } else {
      plan_lower_bound(plan, maps, batch, extent, {entry->clip({block, block + 1}), entry->map});
    }
  }
}

void plan_range(InstallPlan& plan, MapSpan maps, const BlockBatch& batch, const Extent& extent) {
  Interval range = extent.get_range();
  const auto add_piece = [&](std::uint64_t end) {
    if (range.begin < end && !(extent.kind == ExtentKind::kLost && batch.is_repair)) {
      plan.tombstones.push_back(MapEntry::for_range({range.begin, end}, extent.version,
                                                    static_cast<EntryKind>(extent.kind)));
    }
  };
  for (const LayerEntry& entry : plan.lookup.entries) {
    if (!replaces_entry(batch, extent, entry)) {
      add_piece(entry.get_begin());
      plan_lower_bound(plan, maps, batch, extent, entry);
      range.begin = entry.get_end();
    }
  }
  add_piece(range.end);
}

}  // namespace

Status validate_batch(const BlockBatch& batch) {
  std::uint64_t previous_end = 0;
  std::uint64_t block_count = 0;
  for (const Extent& extent : batch.extents) {
    if (extent.first_block < previous_end || extent.block_count == 0 ||
        !is_valid_block_range(extent.first_block, extent.block_count) ||
        extent.version > MapEntry::kMaxVersion || !extent.has_valid_kind() ||
        (extent.version == 0 && extent.kind == ExtentKind::kData)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "invalid extent: first_block={} block_count={} version={} kind={}",
                        extent.first_block, extent.block_count, extent.version,
                        std::to_underlying(extent.kind));
    }
    previous_end = extent.first_block + extent.block_count;
    block_count += extent.get_data_block_count();
  }
  if (block_count > kMaxTransferBlockCount || block_count != batch.blocks.get_block_count() ||
      block_count * kBlockSize != batch.blocks.data.size()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "batch describes {} blocks but has {} checksums and {} bytes", block_count,
                      batch.blocks.get_block_count(), batch.blocks.data.size());
  }
  return {};
}

Status validate_batch_layer(const BlockBatch& batch, const LayerLayout& layout,
                            LogIndex commit_index) {
  if (batch.layout_index != layout.index) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "batch has layout_index={}, but the replica has layout_index={}",
                      batch.layout_index, layout.index);
  }
  const IntervalSet& versions = batch.layer_versions;
  if (versions.empty() ||
      versions != layout.get_layer_versions(versions.get_intervals().front().begin)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the layer_versions of the batch are no layer of layout_index={}",
                      layout.index);
  }
  for (const Extent& extent : batch.extents) {
    // A later snapshot could otherwise find a version above its index in its layer.
    const bool is_committed = layout.index == 0 || extent.version <= commit_index;
    if (extent.version != 0 && (!versions.contains(extent.version) || !is_committed)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "extent with first_block={} has version={}, which is outside its layer or "
                        "above commit_index={}",
                        extent.first_block, extent.version, commit_index);
    }
  }
  return {};
}

InstallPlan plan_install(MapSpan maps, const BlockBatch& batch) {
  InstallPlan plan;
  Location block_index = 0;
  for (const Extent& extent : batch.extents) {
    // A range needs only the entries that may survive it, so older pages are not loaded.
    const bool needs_all = extent.kind == ExtentKind::kData || ranks_below_data(batch, extent);
    look_up_range(maps, extent.get_range(),
                  {.min_version = needs_all ? LogIndex{0} : extent.version}, plan.lookup);
    plan.needs_unreadable_page |=
        std::ranges::any_of(plan.lookup.entries, [&](const LayerEntry& entry) {
          return entry.is_unreadable() && !replaces_entry(batch, extent, entry);
        });
    if (extent.kind == ExtentKind::kData) {
      plan_data(plan, maps, batch, extent, block_index);
    } else {
      plan_range(plan, maps, batch, extent);
    }
  }
  return plan;
}

}  // namespace catena
