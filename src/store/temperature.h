#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/ids.h"
#include "base/interval_set.h"

namespace catena {

// Hot blocks are expected to be overwritten soon. They are kept apart from cold ones, so that the
// space they release is contiguous. See journal/store-ageing.md.
enum class Temperature : std::uint8_t { kCold, kHot };

// Calls a write hot if the same block was written recently, according to a direct-mapped table.
class TemperaturePredictor {
 public:
  explicit TemperaturePredictor(std::uint64_t data_blocks)
      : slot_count_(std::clamp<std::uint64_t>(data_blocks / 32, 64, 1U << 20U)) {}

  Temperature record_write(VolumeId volume, Interval range) {
    constexpr std::uint64_t kMultiplier = 0x9e3779b97f4a7c15;
    tags_.resize(slot_count_);
    const std::uint64_t hash = ((volume << 32U) + range.begin + 1) * kMultiplier;
    const auto tag = static_cast<std::uint16_t>(hash >> 24U);
    const std::size_t slot = ((hash >> 40U) * tags_.size()) >> 24U;
    const bool is_hot = tags_[slot] == tag;
    // A write displaces one slot for each block, so that "recently" is measured in blocks.
    std::fill_n(&tags_[slot], std::min(range.end - range.begin, tags_.size() - slot), tag);
    return is_hot ? Temperature::kHot : Temperature::kCold;
  }
  // Frees the table, and so forgets the earlier writes.
  void release_memory() { tags_ = std::vector<std::uint16_t>(); }

 private:
  std::size_t slot_count_;
  std::vector<std::uint16_t> tags_;
};

}  // namespace catena
