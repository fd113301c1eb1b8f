#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "base/ids.h"
#include "base/interval_set.h"

namespace catena {

// Hot blocks are expected to be overwritten soon. They are kept apart from cold ones, so that the
// space they release is contiguous. See journal/design/store-ageing.md.
enum class Temperature : std::uint8_t { kCold, kHot };

// Calls a write hot if its block is written more often than all others that share its slot of a
// direct-mapped table. Each slot holds a majority vote, so single writes displace no hot block.
class TemperaturePredictor {
 public:
  explicit TemperaturePredictor(std::uint64_t data_blocks)
      : slot_count_(std::clamp<std::uint64_t>(data_blocks / 16, 64, 1U << 20U)) {}

  Temperature record_write(VolumeId volume, Interval range) {
    constexpr std::uint64_t kMultiplier = 0x9e3779b97f4a7c15;
    slots_.resize(slot_count_);
    const std::uint64_t hash = ((volume << 32U) + range.begin + 1) * kMultiplier;
    const auto tag = static_cast<std::uint16_t>((hash >> 27U) % (1U << kTagBits));
    const std::span<Slot> slots = std::span(slots_).subspan(((hash >> 40U) * slot_count_) >> 24U);
    const bool is_hot = slots.front().tag == tag && slots.front().vote_count >= kMinHotVoteCount;
    // A write votes in one slot for each block, so that frequency is measured in blocks.
    for (Slot& slot : slots.first(std::min(range.end - range.begin, slots.size()))) {
      slot.add_vote(tag);
    }
    return is_hot ? Temperature::kHot : Temperature::kCold;
  }
  // Frees the table, and so forgets the earlier writes.
  void release_memory() { slots_ = std::vector<Slot>(); }

 private:
  static constexpr unsigned kTagBits = 13;
  static constexpr unsigned kVoteBits = 3;
  static constexpr unsigned kMinHotVoteCount = 2;

  struct Slot {
    std::uint16_t tag : kTagBits = 0;
    std::uint16_t vote_count : kVoteBits = 0;

    void add_vote(std::uint16_t written_tag) {
      if (tag == written_tag) {
        vote_count += vote_count + 1U < (1U << kVoteBits) ? 1 : 0;
      } else if (vote_count != 0) {
        --vote_count;
      } else {
        tag = written_tag;
      }
    }
  };

  std::size_t slot_count_;
  std::vector<Slot> slots_;
};

}  // namespace catena
