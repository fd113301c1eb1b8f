#include "base/buffer.h"

#include <new>

#include "base/block.h"
#include "base/copy_bytes.h"
#include "base/huge_page_pool.h"

namespace catena {
namespace {

constexpr std::size_t kMinPooledSize = 4 * kBlockSize;

}  // namespace

Buffer Buffer::allocate(std::size_t size) {
  Buffer buffer;
  auto* memory = static_cast<std::byte*>(::operator new(sizeof(Allocation) + size));
  buffer.allocation_ = new (memory) Allocation{.reference_count = 1};
  buffer.bytes_ = {memory + sizeof(Allocation), size};
  return buffer;
}

Buffer Buffer::allocate_aligned(std::size_t size) {
  if (size >= kMinPooledSize && size <= HugePagePool::kSlotSize) {
    if (std::byte* slot = HugePagePool::get_thread_instance().allocate_slot()) {
      Buffer buffer = allocate(0);
      buffer.allocation_->pool_slot = slot;
      buffer.bytes_ = {slot, size};
      return buffer;
    }
  }
  // The aligned operator new is slower, and glibc does not reuse its freed blocks for equal sizes.
  const Buffer buffer = allocate(size + kBlockSize - 1);
  return buffer.slice(-reinterpret_cast<std::uintptr_t>(buffer.data()) % kBlockSize, size);
}

Buffer Buffer::copy_from(ByteSpan bytes) {
  Buffer buffer = allocate(bytes.size());
  copy_bytes(bytes, buffer.data());
  return buffer;
}

void Buffer::release(Allocation* allocation) {
  if (allocation->pool_slot != nullptr) {
    HugePagePool::get_thread_instance().free_slot(allocation->pool_slot);
  }
  ::operator delete(allocation);
}

}  // namespace catena
