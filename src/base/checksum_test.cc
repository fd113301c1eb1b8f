#include "base/checksum.h"

#include <gtest/gtest.h>

#include "base/block.h"

namespace catena {
namespace {

TEST(ChecksumTest, MatchesTheStandardCheckValueAlsoWhenContinued) {
  EXPECT_EQ(compute_crc32c(to_bytes("123456789")), 0xe3069283);
  EXPECT_EQ(compute_crc32c(to_bytes("6789"), compute_crc32c(to_bytes("12345"))), 0xe3069283);
}

TEST(ChecksumTest, BlockChecksumIsTheLowHalfOfXxh3) {
  EXPECT_EQ(compute_block_checksum({}), 0x38d394c2);
}

TEST(ChecksumTest, BlocksThatEndWithTheirOwnCrcHaveDifferentChecksums) {
  const auto make_block = [](char content) {
    std::string block(kBlockSize - kChecksumSize, content);
    const std::uint32_t crc = compute_crc32c(to_bytes(block));
    return block.append(to_string_view(get_object_bytes(crc)));
  };
  const std::string first = make_block('a');
  const std::string second = make_block('b');
  ASSERT_EQ(compute_crc32c(to_bytes(first)), compute_crc32c(to_bytes(second)));
  EXPECT_NE(compute_block_checksum(to_bytes(first)), compute_block_checksum(to_bytes(second)));
}

TEST(ChecksumTest, RejectsAChangedOrShortPayload) {
  const std::string data(kBlockSize + kSectorSize, 'x');
  const BlockData blocks = BlockData::compute_checksums(Buffer::copy_from(to_bytes(data)));
  std::string encoded = std::string(to_string_view(blocks.checksums.get_bytes())) + data;
  const auto is_accepted = [&] {
    Buffer body = Buffer::copy_from(to_bytes(encoded));
    return BlockData::take_verified(body, data.size()).has_value();
  };

  EXPECT_TRUE(is_accepted());
  encoded.back() = 'y';
  EXPECT_FALSE(is_accepted());
  encoded.pop_back();
  EXPECT_FALSE(is_accepted());
}

}  // namespace
}  // namespace catena
