#include "base/checksum.h"

#include <isa-l/crc.h>
#include <xxhash.h>
#ifdef __x86_64__
#include <xxh_x86dispatch.h>  // Selects the widest vector instructions at run time.
#endif

#include <algorithm>
#include <bit>

#include "base/block.h"

namespace catena {

static_assert(std::endian::native == std::endian::little, "the formats are little-endian");

std::uint32_t compute_crc32c(ByteSpan bytes, std::uint32_t previous) {
  // ISA-L declares the input without const but does not modify it.
  auto* input = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
  return ~crc32_iscsi(input, static_cast<int>(bytes.size()), ~previous);
}

std::uint32_t compute_block_checksum(ByteSpan block) {
  return static_cast<std::uint32_t>(XXH3_64bits(block.data(), block.size()));
}

BlockData BlockData::compute_checksums(Buffer data) {
  BlockData blocks{Buffer::allocate(count_blocks(data.size()) * kChecksumSize), std::move(data)};
  for (std::size_t index = 0; index < blocks.get_block_count(); ++index) {
    const std::uint32_t checksum = compute_block_checksum(blocks.get_block(index));
    std::memcpy(blocks.checksums.data() + (index * kChecksumSize), &checksum, kChecksumSize);
  }
  return blocks;
}

std::optional<BlockData> BlockData::take_verified(Buffer& body, std::size_t byte_count) {
  const std::size_t checksum_bytes = count_blocks(byte_count) * kChecksumSize;
  if (byte_count > body.size() || checksum_bytes > body.size() - byte_count) {
    return std::nullopt;
  }
  BlockData blocks{body.take_prefix(checksum_bytes), body.take_prefix(byte_count)};
  for (std::size_t index = 0; index < blocks.get_block_count(); ++index) {
    if (compute_block_checksum(blocks.get_block(index)) != blocks.get_checksum(index)) {
      return std::nullopt;
    }
  }
  return blocks;
}

std::uint32_t BlockData::get_checksum(std::size_t block_index) const {
  std::uint32_t checksum = 0;
  std::memcpy(&checksum, checksums.data() + (block_index * kChecksumSize), kChecksumSize);
  return checksum;
}

ByteSpan BlockData::get_block(std::size_t block_index) const {
  const std::size_t offset = block_index * kBlockSize;
  return data.get_bytes().subspan(offset, std::min(kBlockSize, data.size() - offset));
}

}  // namespace catena
