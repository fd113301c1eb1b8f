#pragma once

#include <cstddef>
#include <cstdint>

namespace catena {

inline constexpr std::size_t kKiB = 1024;
inline constexpr std::size_t kMiB = 1024 * kKiB;
inline constexpr std::size_t kGiB = 1024 * kMiB;
inline constexpr std::size_t kTiB = 1024 * kGiB;

inline constexpr std::size_t kSectorSize = 512;      // Unit of atomicity that guests see.
inline constexpr std::size_t kBlockSize = 4 * kKiB;  // Unit of allocation, versions and checksums.
inline constexpr std::uint64_t kMaxVolumeSize = 16 * kTiB;
inline constexpr std::uint64_t kMaxVolumeBlockCount = kMaxVolumeSize / kBlockSize;

// Largest payload of one log record, one read and one backfill batch.
inline constexpr std::uint32_t kMaxTransferBlockCount = 64;

// Returns the number of blocks that `byte_count` bytes occupy.
constexpr std::uint64_t count_blocks(std::uint64_t byte_count) {
  return (byte_count + kBlockSize - 1) / kBlockSize;
}

// Returns whether `block_count` blocks from `first_block` are inside the largest volume.
constexpr bool is_valid_block_range(std::uint64_t first_block, std::uint64_t block_count) {
  return first_block <= kMaxVolumeBlockCount && block_count <= kMaxVolumeBlockCount - first_block;
}

}  // namespace catena
