#include "store/bench/synthetic_map.h"

#include <algorithm>
#include <cmath>

#include "base/checksum.h"
#include "base/copy_bytes.h"
#include "store/log_format.h"
#include "store/reference_counts.h"

namespace catena::bench {
namespace {

constexpr std::uint64_t kPageEntries = 141;  // The average after insertions in random order.
constexpr LogIndex kVersion = 1;

}  // namespace

SyntheticMap::SyntheticMap(const StoreGeometry& geometry, std::uint64_t volume_count,
                           std::uint64_t volume_blocks)
    : geometry_(geometry),
      volume_count_(volume_count),
      volume_blocks_(volume_blocks),
      volume_pages_((volume_blocks + kPageEntries - 1) / kPageEntries),
      zero_checksum_(compute_block_checksum(std::array<std::byte, kBlockSize>{})) {}

Buffer SyntheticMap::encode_checkpoint(Superblock& superblock, std::uint64_t deferred_count) const {
  EntryEncoder encoder;
  for (VolumeId volume = 0; volume < volume_count_; ++volume) {
    encoder.add_entry(EntryType::kMetadata, volume);
    encoder.add_entry(EntryType::kCommit, volume, get_object_bytes(kVersion));
    const std::vector<MapEntry> overlay = make_overlay(volume, deferred_count / volume_count_);
    encoder.add_entry(EntryType::kPut, volume, std::as_bytes(std::span(overlay)));
    std::vector<PageRecord> records;
    for (std::uint64_t index = 0; index < volume_pages_; ++index) {
      const auto location = static_cast<Location>((volume * volume_pages_) + index);
      std::array<std::byte, kBlockSize> block{};
      const std::uint16_t count = encode_page(location, block);
      records.push_back({kVersion,
                         {location, compute_crc32c(block)},
                         static_cast<std::uint32_t>(index * kPageEntries),
                         count,
                         static_cast<std::uint8_t>(count)});
    }
    encoder.add_entry(EntryType::kPages, volume, std::as_bytes(std::span(records)));
  }
  ReferenceCounts mapped(geometry_.get_data_blocks());
  for (std::uint64_t index = 0; index < volume_count_ * volume_blocks_; ++index) {
    mapped.add(get_data_location(index));
  }
  encoder.add_entry(EntryType::kMappedBlocks, 0, std::as_bytes(mapped.get_words()));

  superblock.checkpoint_size = encoder.size();
  superblock.checkpoint_checksum = compute_crc32c(encoder.get_bytes());
  ++superblock.checkpoint_sequence;
  const Buffer checkpoint = Buffer::allocate_aligned(count_blocks(encoder.size()) * kBlockSize);
  std::fill(copy_bytes(encoder.get_bytes(), checkpoint.data()),
            checkpoint.data() + checkpoint.size(), std::byte{0});
  return checkpoint;
}

void SyntheticMap::supply_page(std::uint64_t offset, const Buffer& block) const {
  const std::uint64_t page_index = (offset - geometry_.get_page_offset()) / kBlockSize;
  if (offset >= geometry_.get_page_offset() && page_index < volume_count_ * volume_pages_ &&
      compute_block_checksum(block.get_bytes()) == zero_checksum_) {
    encode_page(page_index, block.get_bytes());
  }
}

// Returns about `count` overwrites. Their density falls linearly with the block number, as it does
// when the merge cursor is at block 0. Each uses the free location after its block's.
std::vector<MapEntry> SyntheticMap::make_overlay(VolumeId volume, std::uint64_t count) const {
  std::vector<MapEntry> entries;
  const std::uint64_t start = volume * volume_blocks_;
  for (std::uint64_t index = 0, block = 0; index < count; ++index) {
    const double fraction =
        1 - std::sqrt(static_cast<double>(count - index) / static_cast<double>(count));
    block =
        std::max(block, static_cast<std::uint64_t>(fraction * static_cast<double>(volume_blocks_)));
    for (; block < volume_blocks_; ++block) {
      if (const Location location = get_data_location(start + block) + 1;
          location < get_data_location(start + block + 1)) {
        entries.push_back(MapEntry::for_data(block++, kVersion, {location, zero_checksum_}));
        break;
      }
    }
  }
  return entries;
}

Location SyntheticMap::get_data_location(std::uint64_t block_index) const {
  return block_index * geometry_.get_data_blocks() / (volume_count_ * volume_blocks_);
}

std::uint16_t SyntheticMap::encode_page(std::uint64_t page_index,
                                        std::span<std::byte> block) const {
  const std::uint64_t volume_start = page_index / volume_pages_ * volume_blocks_;
  const std::uint64_t first_block = page_index % volume_pages_ * kPageEntries;
  const std::uint64_t count = std::min(kPageEntries, volume_blocks_ - first_block);
  std::byte* output = block.data();
  for (std::uint64_t number = first_block; number < first_block + count; ++number) {
    const DataReference stored{get_data_location(volume_start + number), zero_checksum_};
    output = copy_bytes(get_object_bytes(MapEntry::for_data(number, kVersion, stored)), output);
  }
  return count;
}

}  // namespace catena::bench
