#pragma once

#include <cstdint>
#include <vector>

#include "store/layer_lookup.h"
#include "store/store.h"

namespace catena {

// The parts of a BlockBatch that are not older than the content of its layer.
struct InstallPlan {
  LayerLookup lookup;                  // The other fields are valid only if it needs no fetch.
  std::vector<MapEntry> data_entries;  // Each location is an index into the blocks of the batch.
  std::vector<MapEntry> tombstones;    // And lost entries.
  // For the map of a lost entry: that entry with a lower version, or a hole that exposes a block.
  std::vector<LayerEntry> lowered_entries;
  std::uint64_t restored_blocks = 0;   // The allocated blocks that replace lost ones.
  bool needs_unreadable_page = false;  // To tell whether an extent is newer than the map.
  std::uint64_t allocated_blocks = 0;  // Data entries that replace no data.
};

Status validate_batch(const BlockBatch& batch);
// Checks that `batch` belongs to exactly one layer of `layout`.
Status validate_batch_layer(const BlockBatch& batch, const LayerLayout& layout,
                            LogIndex commit_index);
InstallPlan plan_install(MapSpan maps, const BlockBatch& batch);

}  // namespace catena
