#include "store/install_plan.h"

namespace catena {
namespace {

// The following two expect the existing entries of `range` in `plan.lookup`.

void plan_data(InstallPlan& plan, Interval range, LogIndex version, const BlockData& blocks,
               Location& block_index) {
  const auto& existing = plan.lookup.entries;
  for (std::uint64_t block = range.begin; block < range.end; ++block, ++block_index) {
    const auto* entry = std::lower_bound(existing.begin(), existing.end(), block, EntryOrder());
    const bool is_mapped = entry != existing.end() && entry->get_begin() <= block;
    if (!is_mapped || entry->get_version() <= version) {
      plan.data_entries.push_back(
          MapEntry::for_data(block, version, {block_index, blocks.get_checksum(block_index)}));
      plan.allocated_blocks += is_mapped && entry->is_data() ? 0 : 1;
    }
  }
}

void plan_tombstone(InstallPlan& plan, Interval range, LogIndex version, EntryKind kind) {
  const auto add_piece = [&](std::uint64_t end) {
    if (range.begin < end) {
      plan.tombstones.push_back(MapEntry::for_range({range.begin, end}, version, kind));
    }
  };
  for (const MapEntry& newer : plan.lookup.entries) {
    add_piece(newer.get_begin());
    range.begin = newer.get_end();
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
        extent.version > MapEntry::kMaxVersion || extent.is_zero > kMergedTombstone) {
      return make_error(ErrorCode::kInvalidArgument,
                        "invalid extent: first_block={} block_count={} version={} is_zero={}",
                        extent.first_block, extent.block_count, extent.version, extent.is_zero);
    }
    previous_end = extent.first_block + extent.block_count;
    block_count += extent.is_zero == 0 ? extent.block_count : 0;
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
    const Interval range{extent.first_block, extent.first_block + extent.block_count};
    // A tombstone needs only the entries that survive it, so older pages are not loaded.
    plan.lookup.min_version = extent.is_zero == 0 ? 0 : extent.version;
    plan.lookup.entries.clear();
    map.look_up(range, plan.lookup);
    if (extent.is_zero == 0) {
      plan_data(plan, range, extent.version, batch.blocks, block_index);
    } else {
      plan_tombstone(plan, range, extent.version, static_cast<EntryKind>(extent.is_zero));
    }
  }
  return plan;
}

}  // namespace catena
