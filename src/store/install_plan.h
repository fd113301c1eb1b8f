#pragma once

#include <cstdint>
#include <vector>

#include "store/block_map.h"
#include "store/store.h"

namespace catena {

// The parts of a BlockBatch that are not older than the content of a block map.
struct InstallPlan {
  MapLookup lookup;                    // The other fields are valid only if it needs no fetch.
  std::vector<MapEntry> data_entries;  // Each location is an index into the blocks of the batch.
  std::vector<MapEntry> tombstones;    // And lost entries.
  std::uint64_t restored_blocks = 0;   // The allocated blocks that replace lost ones.
  bool needs_unreadable_page = false;  // To tell whether an extent is newer than the map.
  std::uint64_t allocated_blocks = 0;  // Data entries that replace no data.
};

Status validate_batch(const BlockBatch& batch);
InstallPlan plan_install(BlockMap& map, const BlockBatch& batch);

}  // namespace catena
