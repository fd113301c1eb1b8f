#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <utility>

#include "base/block.h"
#include "base/checksum.h"
#include "base/ids.h"
#include "base/interval_set.h"

namespace catena {

using Location = std::uint32_t;  // Index of a block in one area of the disk.
inline constexpr Location kNoLocation = std::numeric_limits<Location>::max();

struct StoredBlock {
  Location location = kNoLocation;
  std::uint32_t checksum = 0;
};

// Only blocks that were written in disk format 1 have a CRC32C.
enum class ChecksumType : std::uint8_t { kCrc32c, kXxh3 };

// Where a block of guest data is, and how to verify it.
struct DataReference {
  Location location = kNoLocation;
  std::uint32_t checksum = 0;
  ChecksumType checksum_type = ChecksumType::kXxh3;

  [[nodiscard]] bool matches(ByteSpan block) const {
    return checksum == (checksum_type == ChecksumType::kXxh3 ? compute_block_checksum(block)
                                                             : compute_crc32c(block));
  }
};

// The values equal those of ExtentKind. A hole erases entries and is never part of a page.
enum class EntryKind : std::uint8_t { kData, kTombstone, kMergedTombstone, kHole, kLost };
inline constexpr EntryKind kLastEntryKind = EntryKind::kLost;

// One data block, or a range of blocks without data. The layout is that on the disk.
#pragma pack(push, 4)
class MapEntry {
 public:
  static constexpr unsigned kVersionBits = 60;
  static constexpr LogIndex kMaxVersion = (LogIndex{1} << kVersionBits) - 1;

  MapEntry() = default;
  static MapEntry for_data(std::uint64_t block, LogIndex version, DataReference data) {
    MapEntry entry{block, data.location, data.checksum, version, EntryKind::kData};
    entry.checksum_type_ = std::to_underlying(data.checksum_type);
    return entry;
  }
  static MapEntry for_range(Interval range, LogIndex version, EntryKind kind) {
    return {range.begin, static_cast<std::uint32_t>(range.end - 1), 0, version, kind};
  }

  [[nodiscard]] EntryKind get_kind() const {
    return static_cast<EntryKind>((high_kind_bit_ << 2U) | low_kind_bits_);
  }
  [[nodiscard]] bool is_data() const { return get_kind() == EntryKind::kData; }
  // No write has version 0, so a lost entry with that version is known to read as zeroes.
  [[nodiscard]] bool is_lost() const { return get_kind() == EntryKind::kLost && version_ != 0; }
  [[nodiscard]] LogIndex get_version() const { return version_; }
  [[nodiscard]] std::uint64_t get_begin() const { return first_block_; }
  [[nodiscard]] std::uint64_t get_end() const {
    return std::uint64_t{is_data() ? first_block_ : location_or_last_block_} + 1;
  }
  [[nodiscard]] Interval get_range() const { return {get_begin(), get_end()}; }
  [[nodiscard]] DataReference get_data_reference() const {
    return {location_or_last_block_, checksum_, static_cast<ChecksumType>(checksum_type_)};
  }
  [[nodiscard]] Location get_location() const { return location_or_last_block_; }

  // Returns the part of this entry inside `range`, which must overlap it.
  [[nodiscard]] MapEntry clip(Interval range) const {
    return is_data()
               ? *this
               : for_range({std::max(get_begin(), range.begin), std::min(get_end(), range.end)},
                           get_version(), get_kind());
  }

  // Checks an entry that was read from a disk with `data_blocks` locations.
  [[nodiscard]] bool is_valid(std::uint64_t data_blocks) const {
    return is_data() ? get_location() < data_blocks
                     : get_kind() <= kLastEntryKind && get_begin() < get_end();
  }

 private:
  MapEntry(std::uint64_t first_block, std::uint32_t value, std::uint32_t checksum, LogIndex version,
           EntryKind kind)
      : first_block_(static_cast<std::uint32_t>(first_block)),
        location_or_last_block_(value),
        checksum_(checksum),
        version_(version),
        high_kind_bit_(std::to_underlying(kind) >> 2U),
        low_kind_bits_(std::to_underlying(kind)) {}

  std::uint32_t first_block_ = 0;
  std::uint32_t location_or_last_block_ = 0;
  std::uint32_t checksum_ = 0;
  std::uint64_t version_ : kVersionBits = 0;
  std::uint64_t checksum_type_ : 1 = 0;  // This bit and the next are 0 in disk format 1.
  std::uint64_t high_kind_bit_ : 1 = 0;
  std::uint64_t low_kind_bits_ : 2 = 0;
};
#pragma pack(pop)

static_assert(sizeof(MapEntry) == 20);
static_assert(kMaxVolumeBlockCount <= std::uint64_t{1} << 32U);

inline constexpr std::size_t kMaxPageEntries = kBlockSize / sizeof(MapEntry);

}  // namespace catena
