#pragma once

#include <functional>
#include <vector>

#include "store/store_state.h"

namespace catena {

struct LoadedBlocks {
  BlockData blocks;                          // With XXH3 checksums, whatever type is stored.
  std::vector<std::size_t> damaged_indexes;  // Ascending.
  Status io_status;                          // The last failed read, whose blocks count as damaged.
  std::uint32_t unreadable_index = 0;        // The block of that read.
  std::uint32_t disk_request_count = 0;
};

using LoadCallback = std::move_only_function<void(LoadedBlocks)>;

// Reads and verifies the content of `blocks`. Those without a location are zero. No location is
// reused before `callback` runs.
void load_blocks(StoreState& state, const DataReferences& blocks, LoadCallback callback);

}  // namespace catena
