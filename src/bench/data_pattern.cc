#include "bench/data_pattern.h"

#include <algorithm>
#include <array>
#include <random>

#include "base/block.h"
#include "base/checksum.h"

namespace catena::bench {
namespace {

constexpr std::size_t kWordsPerSector = kSectorSize / sizeof(std::uint64_t);
constexpr std::size_t kPoolOffsetCount = 2048;  // 16 KiB, which stays in the processor's cache.
using Sector = std::array<std::uint64_t, kWordsPerSector>;

// Fixed, so that a run recognizes the data of earlier runs.
const auto kRandomPool = [] {
  std::array<std::uint64_t, kPoolOffsetCount + kWordsPerSector> pool{};
  std::ranges::generate(pool, std::mt19937_64());
  return pool;
}();

// A bijection in which every input bit affects every output bit.
std::uint64_t mix_bits(std::uint64_t value) {
  constexpr std::uint64_t kMultiplier = 0xd6e8feb86659fd93;
  value = (value ^ (value >> 32U)) * kMultiplier;
  value = (value ^ (value >> 32U)) * kMultiplier;
  return value ^ (value >> 32U);
}

}  // namespace

std::string SectorContent::to_string() const {
  switch (kind) {
    case Kind::kZero:
      return "zeros";
    case Kind::kWrite:
      return fmt::format("version {}", version);
    case Kind::kEarlierRun:
      return "data of an earlier run";
    case Kind::kInvalid:
      break;
  }
  return "data that no run wrote there";
}

DataPattern::DataPattern(std::string_view volume_name, std::uint32_t run_id)
    : volume_key_(mix_bits(compute_crc32c(to_bytes(volume_name)))), run_id_(run_id) {}

void DataPattern::fill(std::span<std::byte> destination, std::uint64_t offset,
                       Version version) const {
  const std::uint64_t stamp = (std::uint64_t{run_id_} << 32U) | version;
  for (std::size_t position = 0; position < destination.size(); position += kSectorSize) {
    fill_sector(destination.data() + position, offset + position, stamp);
  }
}

SectorContent DataPattern::identify_sector(ByteSpan sector, std::uint64_t offset) const {
  std::uint64_t stamp = 0;
  std::memcpy(&stamp, sector.data(), sizeof(stamp));
  std::array<std::byte, kSectorSize> expected{};
  if (stamp != 0) {
    fill_sector(expected.data(), offset, stamp);
  }
  if (std::memcmp(sector.data(), expected.data(), kSectorSize) != 0) {
    return {.kind = SectorContent::Kind::kInvalid};
  }
  if (stamp == 0) {
    return {.kind = SectorContent::Kind::kZero};
  }
  if (stamp >> 32U != run_id_) {
    return {.kind = SectorContent::Kind::kEarlierRun};
  }
  return {.kind = SectorContent::Kind::kWrite, .version = static_cast<Version>(stamp)};
}

void DataPattern::fill_sector(std::byte* sector, std::uint64_t offset, std::uint64_t stamp) const {
  const std::uint64_t key = mix_bits(mix_bits(volume_key_ ^ offset) ^ stamp);
  const std::uint64_t* source = &kRandomPool[key % kPoolOffsetCount];
  Sector words;
  for (std::size_t index = 0; index < kWordsPerSector; ++index) {
    words[index] = source[index] ^ key;
  }
  std::memcpy(sector, words.data(), kSectorSize);
  std::memcpy(sector, &stamp, sizeof(stamp));
}

}  // namespace catena::bench
