#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/buffer.h"

namespace catena::bench {

// Numbers the writes and trims of one volume in one run, in the order in which they were issued.
using Version = std::uint32_t;

struct SectorContent {
  enum class Kind : std::uint8_t { kZero, kWrite, kEarlierRun, kInvalid };

  [[nodiscard]] std::string to_string() const;
  bool operator==(const SectorContent&) const = default;

  Kind kind = Kind::kInvalid;
  Version version = 0;  // Only for kWrite.
};

// Generates and recognizes the data of one volume. Each sector begins with its run and version, and
// the rest is a pseudorandom function of those, the volume's name and the sector's offset.
class DataPattern {
 public:
  DataPattern(std::string_view volume_name, std::uint32_t run_id);

  // `offset` and the size of `destination` are multiples of kSectorSize.
  void fill(std::span<std::byte> destination, std::uint64_t offset, Version version) const;
  [[nodiscard]] SectorContent identify_sector(ByteSpan sector, std::uint64_t offset) const;
  [[nodiscard]] std::uint32_t get_run_id() const { return run_id_; }

 private:
  void fill_sector(std::byte* sector, std::uint64_t offset, std::uint64_t stamp) const;

  std::uint64_t volume_key_;
  std::uint32_t run_id_;
};

}  // namespace catena::bench
