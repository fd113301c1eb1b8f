#include "base/huge_page_pool.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/buffer.h"

namespace catena {
namespace {

TEST(HugePagePoolTest, ReleasesMemoryOnlyWhenNoSlotIsAllocated) {
  HugePagePool pool;
  std::byte* slot = pool.allocate_slot();
  *slot = std::byte{1};
  pool.release_memory();
  EXPECT_EQ(*slot, std::byte{1});

  pool.free_slot(slot);
  EXPECT_EQ(pool.allocate_slot(), slot);
  pool.free_slot(slot);
  pool.release_memory();
  slot = pool.allocate_slot();
  EXPECT_EQ(*slot, std::byte{0});
  pool.free_slot(slot);
}

TEST(HugePagePoolTest, AlignedBuffersStayDisjointWhenThePoolIsExhausted) {
  std::vector<Buffer> buffers;
  for (std::size_t index = 0; index < HugePagePool::kSlotCount + 2; ++index) {
    const Buffer& buffer = buffers.emplace_back(Buffer::allocate_aligned(HugePagePool::kSlotSize));
    EXPECT_EQ(reinterpret_cast<std::uintptr_t>(buffer.data()) % kBlockSize, 0);
    std::ranges::fill(buffer.get_bytes(), static_cast<std::byte>(index));
  }
  for (std::size_t index = 0; index < buffers.size(); ++index) {
    EXPECT_EQ(std::ranges::count(buffers[index].get_bytes(), static_cast<std::byte>(index)),
              HugePagePool::kSlotSize);
  }
}

}  // namespace
}  // namespace catena
