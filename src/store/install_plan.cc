#include "store/install_plan.h"

namespace catena {
namespace {

// Returns the highest version that a block of `extent` can have where the map has `entry`.
LogIndex get_version_bound(const BlockBatch& batch, const Extent& extent, const MapEntry& entry) {
  IntervalSet versions{{0, entry.get_version() + 1}};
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

// Plans the lowest version for `entry`, which survives `extent`, if it is lost.
void plan_lower_bound(InstallPlan& plan, const BlockBatch& batch, const Extent& extent,
                      const MapEntry& entry) {
  if (!entry.is_lost() || !batch.is_repair) {
    return;
  }
  if (const LogIndex version = get_version_bound(batch, extent, entry);
      version < entry.get_version()) {
    plan.tombstones.push_back(MapEntry::for_range(entry.get_range(), version, EntryKind::kLost));
  }
}

// The following two expect the existing entries in the range of `extent` in `plan.lookup`.

void plan_data(InstallPlan& plan, const BlockBatch& batch, const Extent& extent,
               Location& block_index) {
  const auto& existing = plan.lookup.entries;
  for (std::uint64_t block = extent.first_block; block < extent.get_range().end;
       ++block, ++block_index) {
    const auto* entry = std::lower_bound(existing.begin(), existing.end(), block, EntryOrder());
    const bool is_mapped = entry != existing.end() && entry->get_begin() <= block;
    if (!is_mapped || replaces_entry(batch, extent, *entry)) {
      plan.data_entries.push_back(MapEntry::for_data(
          block, extent.version, {block_index, batch.blocks.get_checksum(block_index)}));
      plan.allocated_blocks += is_mapped && entry->is_data() ? 0 : 1;
      plan.restored_blocks += is_mapped && entry->is_lost() ? 1 : 0;
    } else {
      plan_lower_bound(plan, batch, extent, entry->clip({block, block + 1}));
    }
  }
}

void plan_range(InstallPlan& plan, const BlockBatch& batch, const Extent& extent) {
  Interval range = extent.get_range();
  const auto add_piece = [&](std::uint64_t end) {
    if (range.begin < end && !(extent.kind == ExtentKind::kLost && batch.is_repair)) {
      plan.tombstones.push_back(MapEntry::for_range({range.begin, end}, extent.version,
                                                    static_cast<EntryKind>(extent.kind)));
    }
  };
  for (const MapEntry& entry : plan.lookup.entries) {
    if (!replaces_entry(batch, extent, entry)) {
      add_piece(entry.get_begin());
      plan_lower_bound(plan, batch, extent, entry);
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
        extent.version > MapEntry::kMaxVersion || !extent.has_valid_kind()) {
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

InstallPlan plan_install(BlockMap& map, const BlockBatch& batch) {
  InstallPlan plan;
  Location block_index = 0;
  for (const Extent& extent : batch.extents) {
    // A range needs only the entries that may survive it, so older pages are not loaded.
    plan.lookup.min_version = extent.kind == ExtentKind::kData || ranks_below_data(batch, extent)
                                  ? LogIndex{0}
                                  : extent.version;
    plan.lookup.entries.clear();
    map.look_up(extent.get_range(), plan.lookup);
    plan.needs_unreadable_page |=
        std::ranges::any_of(plan.lookup.entries, [&](const MapEntry& entry) {
          return entry.is_lost() && map.is_unreadable(entry.get_begin()) &&
                 !replaces_entry(batch, extent, entry);
        });
    if (extent.kind == ExtentKind::kData) {
      plan_data(plan, batch, extent, block_index);
    } else {
      plan_range(plan, batch, extent);
    }
  }
  return plan;
}

}  // namespace catena
