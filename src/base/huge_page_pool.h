#pragma once

#include <cstddef>
#include <vector>

#include "base/block.h"

namespace catena {

// Slots of equal size in transparent huge pages. A disk request from such memory is one
// scatter-gather segment instead of one per 4 KiB page (journal/design/disk-io.md). Not
// thread-safe.
class HugePagePool {
 public:
  static constexpr std::size_t kSlotSize = kMaxTransferBlockCount * kBlockSize;
  static constexpr std::size_t kSlotCount = 128;

  HugePagePool() = default;
  HugePagePool(const HugePagePool&) = delete;
  HugePagePool& operator=(const HugePagePool&) = delete;
  ~HugePagePool() { release_memory(); }

  static HugePagePool& get_thread_instance();

  // Returns kSlotSize uninitialized bytes at a multiple of kSlotSize, or null if no slot is free.
  std::byte* allocate_slot();
  void free_slot(std::byte* slot);
  // Returns the memory to the system. Does nothing while any slot is allocated.
  void release_memory();

 private:
  void map_slots();

  void* mapping_ = nullptr;
  std::vector<std::byte*> free_slots_;  // A stack, so that a light load touches one huge page.
};

}  // namespace catena
