#pragma once

#include <cstdint>
#include <optional>

#include "base/buffer.h"

namespace catena {

inline constexpr std::size_t kChecksumSize = sizeof(std::uint32_t);

// Returns the CRC32C of `bytes`. `previous` continues the checksum of preceding bytes. Not for
// guest data: all blocks that embed a CRC32C of their own content have the same one.
std::uint32_t compute_crc32c(ByteSpan bytes, std::uint32_t previous = 0);
// Returns the checksum of guest data, which is the low 32 bits of its XXH3 hash.
std::uint32_t compute_block_checksum(ByteSpan block);

// Bytes with one little-endian checksum for every kBlockSize of them. The last block is shorter
// than kBlockSize only in a sub-block write.
struct BlockData {
  Buffer checksums;
  Buffer data;

  static BlockData compute_checksums(Buffer data);
  // Removes the checksums and then `byte_count` bytes of data from the start of `body`. Returns
  // nullopt if `body` is too short or a checksum does not match.
  static std::optional<BlockData> take_verified(Buffer& body, std::size_t byte_count);

  [[nodiscard]] std::size_t get_block_count() const { return checksums.size() / kChecksumSize; }
  [[nodiscard]] std::uint32_t get_checksum(std::size_t block_index) const;
  [[nodiscard]] ByteSpan get_block(std::size_t block_index) const;
};

}  // namespace catena
