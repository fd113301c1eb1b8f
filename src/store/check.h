#pragma once

#include <cstdint>
#include <vector>

#include "store/open.h"

namespace catena {

struct ReplicaReport {
  VolumeId volume = 0;
  LogIndex commit_index = 0;
  std::uint64_t snapshot_count = 0;
  std::uint64_t used_blocks = 0;  // Without those that a pending merge of layers will free.
  std::uint64_t uncommitted_blocks = 0;
  std::uint64_t damaged_blocks = 0;  // Committed blocks that fail their checksum.
  std::uint64_t damaged_pages = 0;   // Unreadable pages of the block map.
  std::uint64_t lost_ranges = 0;  // Map entries that read as damaged, and that the store knows of.
  // Hash of the number, version and checksum of each layer's data blocks, and of the trimmed ranges
  // that hide a lower layer or a parent. Replicas with the same committed content have the same
  // digest, however far their merges have come.
  std::uint64_t digest = 0;
};

struct StoreReport {
  StoreIdentity identity;
  std::uint64_t disk_id = 0;
  std::uint64_t capacity_blocks = 0;
  std::uint64_t used_blocks = 0;    // Sum over `replicas`.
  std::uint64_t leaked_blocks = 0;  // Allocated, but referenced by nothing.
  // Referenced, but free or also referenced by another block.
  std::uint64_t misallocated_blocks = 0;
  std::uint64_t damaged_blocks = 0;
  std::uint64_t damaged_pages = 0;
  std::uint64_t lost_ranges = 0;
  // Of the two in block 0. It does not affect is_clean, because the next start rewrites both.
  std::uint64_t damaged_superblock_copies = 0;
  std::vector<ReplicaReport> replicas;  // In ascending order of volume, including volume 0.

  [[nodiscard]] bool is_clean() const {
    return leaked_blocks + misallocated_blocks + damaged_blocks + damaged_pages + lost_ranges == 0;
  }
};

// Reads all metadata and data of a stopped store, and writes nothing. Fails like open_store.
void check_store(EventLoop& loop, Disk& disk, Store::Completion<StoreReport> completion);

}  // namespace catena
