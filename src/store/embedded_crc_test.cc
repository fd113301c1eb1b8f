#include "store/embedded_crc.h"

#include <gtest/gtest.h>

#include <random>

#include "base/block.h"
#include "base/checksum.h"
#include "base/copy_bytes.h"

namespace catena {
namespace {

std::vector<std::byte> make_random_block(std::uint64_t seed) {
  std::mt19937_64 random(seed);
  std::vector<std::byte> block(kBlockSize);
  std::ranges::generate(block, [&] { return static_cast<std::byte>(random()); });
  return block;
}

TEST(EmbeddedCrcTest, FindsAStructureThatEndsWithItsCrcAtAnySector) {
  for (std::size_t offset = 0; offset < kBlockSize; offset += kSectorSize) {
    for (const std::size_t size : {std::size_t{292}, kBlockSize - offset - kChecksumSize}) {
      for (const std::uint32_t inversion : {0U, ~0U}) {
        std::vector<std::byte> block = make_random_block(offset + size);
        ASSERT_FALSE(has_embedded_crc32c(block));
        const std::uint32_t crc =
            compute_crc32c(std::span(block).subspan(offset, size)) ^ inversion;
        copy_bytes(get_object_bytes(crc), block.data() + offset + size);
        EXPECT_TRUE(has_embedded_crc32c(block)) << "offset=" << offset << " size=" << size;
      }
    }
  }
}

TEST(EmbeddedCrcTest, FindsTheSeededStructuresOfExt4) {
  for (const std::uint32_t magic : {0x0005F30AU, 0x004D4D50U}) {
    std::vector<std::byte> block = make_random_block(magic);
    copy_bytes(get_object_bytes(magic), block.data());
    EXPECT_TRUE(has_embedded_crc32c(block));
  }
}

TEST(EmbeddedCrcTest, IgnoresBlocksOfOneByteValue) {
  for (int value = 0; value < 256; ++value) {
    EXPECT_FALSE(has_embedded_crc32c(std::vector(kBlockSize, static_cast<std::byte>(value))));
  }
}

}  // namespace
}  // namespace catena
