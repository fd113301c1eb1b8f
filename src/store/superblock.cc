#include "store/superblock.h"

#include <algorithm>
#include <array>

#include "base/copy_bytes.h"

namespace catena {
namespace {

constexpr std::array<char, 8> kMagic = {'C', 'A', 'T', 'E', 'N', 'A', 'S', 'T'};
// Each version can represent all that the earlier ones wrote, so an upgrade rewrites only this
// number.
constexpr std::uint32_t kOldestFormatVersion = 1;
constexpr std::uint32_t kFormatVersion = 3;
constexpr std::array<std::size_t, 2> kCopyOffsets = {0, kBlockSize / 2};

struct SuperblockSector {
  std::array<char, 8> magic;
  std::uint32_t format_version;
  std::uint32_t checksum;  // Of `superblock`.
  Superblock superblock;
};
static_assert(sizeof(SuperblockSector) == 136 && sizeof(SuperblockSector) <= kSectorSize);

Result<Superblock> decode_sector(const SuperblockSector& sector, std::uint64_t disk_size) {
  if (sector.format_version < kOldestFormatVersion || sector.format_version > kFormatVersion) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "store has format version {}, but this program supports versions {} to {}",
                      sector.format_version, kOldestFormatVersion, kFormatVersion);
  }
  const Superblock& superblock = sector.superblock;
  if (sector.checksum != compute_crc32c(get_object_bytes(superblock)) ||
      !superblock.geometry.validate() || superblock.log_start.position >> 62U != 0 ||
      superblock.checkpoint_size > superblock.geometry.checkpoint_blocks * kBlockSize) {
    return make_error(ErrorCode::kCorruption, "superblock at offset 0 is damaged");
  }
  if (superblock.geometry.get_disk_size() > disk_size) {
    return make_error(ErrorCode::kCorruption, "store of {} bytes is truncated to {} bytes",
                      superblock.geometry.get_disk_size(), disk_size);
  }
  return superblock;
}

Result<Superblock> describe_unformatted_disk(ByteSpan disk_prefix) {
  const std::string_view bytes = to_string_view(disk_prefix);
  // Comparing with a shifted copy uses memcmp, which is much faster than a search.
  if (bytes[0] == 0 && bytes.starts_with(bytes.substr(1))) {
    return make_error(ErrorCode::kNotFound, "disk is blank");
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "disk is not a Catena store and holds other data at offset {}; erase its "
                    "first {} bytes to use it",
                    bytes.find_first_not_of('\0'), disk_prefix.size());
}

}  // namespace

Buffer encode_superblock(const Superblock& superblock) {
  const SuperblockSector sector{kMagic, kFormatVersion,
                                compute_crc32c(get_object_bytes(superblock)), superblock};
  Buffer block = Buffer::allocate_aligned(kBlockSize);
  std::ranges::fill(block.get_bytes(), std::byte{0});
  for (const std::size_t offset : kCopyOffsets) {
    copy_bytes(get_object_bytes(sector), block.data() + offset);
  }
  return block;
}

bool has_superblock_magic(const Buffer& disk_prefix) {
  return std::ranges::any_of(kCopyOffsets, [&](std::size_t offset) {
    return disk_prefix.slice(offset, kSectorSize).take_value<SuperblockSector>()->magic == kMagic;
  });
}

std::size_t count_damaged_superblock_copies(const Buffer& block, std::uint64_t disk_size) {
  return std::ranges::count_if(kCopyOffsets, [&](std::size_t offset) {
    const auto sector = *block.slice(offset, kSectorSize).take_value<SuperblockSector>();
    return sector.magic != kMagic || !decode_sector(sector, disk_size);
  });
}

Result<Superblock> decode_superblock(const Buffer& disk_prefix, std::uint64_t disk_size) {
  std::optional<Result<Superblock>> best;
  for (const std::size_t offset : kCopyOffsets) {
    const auto sector = *disk_prefix.slice(offset, kSectorSize).take_value<SuperblockSector>();
    if (sector.magic != kMagic) {
      continue;
    }
    Result<Superblock> copy = decode_sector(sector, disk_size);
    if (!best || (copy && (!best->has_value() ||
                           copy->checkpoint_sequence > (*best)->checkpoint_sequence))) {
      best = std::move(copy);
    }
  }
  return best ? *best : describe_unformatted_disk(disk_prefix.get_bytes());
}

}  // namespace catena
