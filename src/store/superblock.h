#pragma once

#include <cstdint>

#include "base/block.h"
#include "base/buffer.h"
#include "store/open.h"

namespace catena {

// Identifies the next group of the log.
struct LogCursor {
  std::uint64_t position = 0;     // In blocks; it keeps rising when the log wraps around.
  std::uint64_t previous_id = 0;  // Id of the group that ends at `position`.
};

struct Superblock {
  std::uint64_t cluster_id = 0;
  std::uint64_t node = 0;
  std::uint64_t disk_id = 0;
  StoreGeometry geometry;
  std::uint64_t checkpoint_sequence = 0;
  std::uint64_t checkpoint_size = 0;  // In bytes; 0 before the first checkpoint.
  std::uint64_t checkpoint_checksum = 0;
  LogCursor log_start;

  [[nodiscard]] StoreIdentity get_identity() const {
    return {cluster_id, static_cast<NodeId>(node)};
  }
};

// Returns block 0 of the disk, which holds two copies of `superblock` in different sectors.
Buffer encode_superblock(const Superblock& superblock);
inline std::uint64_t get_superblock_backup_offset(std::uint64_t disk_size) {
  return ((disk_size / kBlockSize) - 1) * kBlockSize;
}
// Returns whether a copy in block 0 begins like a superblock, of any version.
bool has_superblock_magic(const Buffer& disk_prefix);
// Returns how many of the two copies in `block` are unusable, for a disk of `disk_size` bytes.
std::size_t count_damaged_superblock_copies(const Buffer& block, std::uint64_t disk_size);
// Returns the newest intact copy. `disk_prefix` is the start of a disk of `disk_size` bytes, at
// least one block. The errors are those of open_store.
Result<Superblock> decode_superblock(const Buffer& disk_prefix, std::uint64_t disk_size);

}  // namespace catena
