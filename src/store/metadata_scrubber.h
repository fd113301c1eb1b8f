#pragma once

#include <absl/container/flat_hash_set.h>

#include <memory>

#include "store/checkpoint.h"

namespace catena {

// Removes damage from what only a restart would read: the superblock, the checkpoint, the log, and
// the stored copies of cached map pages. Memory has all of their content.
class MetadataScrubber {
 public:
  MetadataScrubber(StoreState& state, CheckpointWriter& checkpoints)
      : state_(state), checkpoints_(checkpoints) {}

  // See Store::scrub_metadata.
  void scrub_replica(const LayerStack& layers);

 private:
  void verify_cached_pages(const std::shared_ptr<BlockMap>& map,
                           BlockMap::Directory::iterator page);
  void handle_page_read(const std::shared_ptr<BlockMap>& map, std::uint32_t key, bool is_intact);

  StoreState& state_;
  CheckpointWriter& checkpoints_;
  absl::flat_hash_set<VolumeId> scrubbed_volumes_;  // In the current round of scrubs.
};

}  // namespace catena
