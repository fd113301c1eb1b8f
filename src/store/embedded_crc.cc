#include "store/embedded_crc.h"

#include <cstring>

#include "base/block.h"
#include "base/checksum.h"

namespace catena {
namespace {

// Four bytes of 0xFF are followed by their own CRC32C in any block that is filled with them.
constexpr std::size_t kMinCoveredSize = 16;
constexpr std::uint32_t kExt4ExtentMagic = 0xF30A;
constexpr std::uint32_t kExt4MultiMountMagic = 0x004D4D50;

std::uint32_t load_word(ByteSpan bytes, std::size_t offset) {
  std::uint32_t word = 0;
  std::memcpy(&word, bytes.data() + offset, sizeof(word));
  return word;
}

// The CRC may be stored with or without its final inversion.
bool has_prefix_with_crc(ByteSpan bytes) {
  std::uint32_t crc = compute_crc32c(bytes.first(kMinCoveredSize));
  for (std::size_t offset = kMinCoveredSize; offset < bytes.size(); offset += kChecksumSize) {
    if (const std::uint32_t word = load_word(bytes, offset); word == crc || word == ~crc) {
      return true;
    }
    crc = compute_crc32c(bytes.subspan(offset, kChecksumSize), crc);
  }
  return false;
}

}  // namespace

// A seeded CRC cannot be verified, so the structures of ext4 that end with one count by their
// magic.
bool has_embedded_crc32c(ByteSpan block) {
  for (std::size_t offset = 0; offset < block.size(); offset += kSectorSize) {
    const std::uint32_t magic = load_word(block, offset);
    if ((offset == 0 && (magic & 0xFFFFU) == kExt4ExtentMagic) || magic == kExt4MultiMountMagic ||
        has_prefix_with_crc(block.subspan(offset))) {
      return true;
    }
  }
  return false;
}

}  // namespace catena
