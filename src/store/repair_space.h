#pragma once

#include <algorithm>
#include <cstdint>

#include "base/arithmetic.h"

namespace catena {

// The space that the damaged pages of one block map leave to their repair. It counts as used after
// the sweep has freed it, so nothing else takes it and the repair does not lower the free space.
// All amounts are blocks.
class RepairSpace {
 public:
  void add_damaged_page(std::uint64_t data_count) {
    page_blocks_ += data_count;
    unrepaired_blocks_ += data_count;
  }
  void drop_page(std::uint64_t data_count) { unswept_blocks_ += data_count; }
  void record_sweep(std::uint64_t block_count) {
    page_blocks_ -= block_count;
    unswept_blocks_ -= block_count;
  }
  void restore_page(std::uint64_t data_count) { page_blocks_ -= data_count; }
  void record_repair(std::uint64_t block_count) {
    unrepaired_blocks_ = subtract_saturating(unrepaired_blocks_, block_count);
  }
  // A lost entry has released these. A replay meets the blocks of a dropped page in this way, if
  // the checkpoint is older than that page.
  void add_released_blocks(std::uint64_t block_count) { unrepaired_blocks_ += block_count; }
  // Takes a value of count_dropped_blocks from a checkpoint.
  void add_dropped_blocks(std::uint64_t block_count) {
    add_damaged_page(block_count);
    drop_page(block_count);
  }
  // See Store::set_damaged_block_count.
  void set_damaged_block_count(std::uint64_t block_count) {
    damaged_block_count_ = block_count;
    if (block_count == 0) {
      unrepaired_blocks_ = std::min(unrepaired_blocks_, page_blocks_);
    }
  }

  [[nodiscard]] std::uint64_t get_page_blocks() const { return page_blocks_; }
  [[nodiscard]] std::uint64_t get_unrepaired_blocks() const { return unrepaired_blocks_; }
  [[nodiscard]] std::uint64_t get_unswept_blocks() const { return unswept_blocks_; }
  [[nodiscard]] std::uint64_t count_dropped_blocks() const {
    return subtract_saturating(unrepaired_blocks_, page_blocks_ - unswept_blocks_);
  }
  [[nodiscard]] std::uint64_t count_reserved_blocks() const {
    return std::min(subtract_saturating(unrepaired_blocks_, page_blocks_), damaged_block_count_);
  }
  // Returns the blocks that count as used for the store but no longer for the map.
  [[nodiscard]] std::uint64_t count_held_blocks() const {
    return std::min(count_dropped_blocks(), damaged_block_count_);
  }
  // Returns how many blocks await a repair while their old locations are still allocated.
  [[nodiscard]] std::uint64_t count_unreplaced_blocks() const {
    return std::min(page_blocks_, unrepaired_blocks_);
  }

 private:
  std::uint64_t page_blocks_ = 0;        // Of the damaged pages whose blocks are still allocated.
  std::uint64_t unswept_blocks_ = 0;     // The part of them whose pages are dropped.
  std::uint64_t unrepaired_blocks_ = 0;  // Of all damaged pages.
  std::uint64_t damaged_block_count_ = 0;
};

}  // namespace catena
