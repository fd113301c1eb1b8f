#pragma once

#include <cstdint>

#include "store/store_state.h"

namespace catena {

// Restores a StoreState from the checkpoint that its superblock names, which may be empty.
class CheckpointReader {
 public:
  explicit CheckpointReader(StoreState& state);

  // Takes the next part of the checkpoint, which must end with a complete entry.
  void restore_entries(const Buffer& entries);
  // Verifies the checksum of all parts. After an error the state must be discarded.
  Status finish();

 private:
  bool restore_entry(LogEntry& entry);
  bool restore_pages(LogEntry& entry);
  bool restore_mapped_blocks(LogEntry& entry);
  bool restore_extra_references(LogEntry& entry);

  StoreState& state_;
  const StoreGeometry& geometry_;
  MappedBlocks& mapped_;
  ReferenceCounts page_locations_;
  std::uint32_t checksum_ = 0;
  Status status_;  // Of the first malformed entry.
};

// Returns the offsets of the first entry that ends beyond `entries`, or of its header if that does.
Interval find_incomplete_entry(const Buffer& entries);

}  // namespace catena
