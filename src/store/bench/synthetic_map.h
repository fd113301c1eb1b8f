#pragma once

#include <cstdint>

#include "store/map_entry.h"
#include "store/superblock.h"

namespace catena::bench {

// The block maps of fully written volumes of zeroes, for a store that is too large to fill. Their
// pages are computed on demand instead of stored, and the free locations are spread evenly.
class SyntheticMap {
 public:
  SyntheticMap(const StoreGeometry& geometry, std::uint64_t volume_count,
               std::uint64_t volume_blocks);

  // Returns a checkpoint that refers to every page, padded to whole blocks, and enters it in
  // `superblock`.
  Buffer encode_checkpoint(Superblock& superblock, std::uint64_t deferred_count) const;
  // Fills `block` if it was read from the offset of a synthetic page that is still unwritten.
  void supply_page(std::uint64_t offset, const Buffer& block) const;

 private:
  [[nodiscard]] std::vector<MapEntry> make_overlay(VolumeId volume, std::uint64_t count) const;
  [[nodiscard]] Location get_data_location(std::uint64_t block_index) const;
  // Fills the zeroed `block` and returns the entry count.
  std::uint16_t encode_page(std::uint64_t page_index, std::span<std::byte> block) const;

  StoreGeometry geometry_;
  std::uint64_t volume_count_;
  std::uint64_t volume_blocks_;
  std::uint64_t volume_pages_;
  std::uint32_t zero_checksum_;
};

}  // namespace catena::bench
