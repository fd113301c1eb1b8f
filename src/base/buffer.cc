#include "base/buffer.h"

#include <algorithm>
#include <new>

#include "base/block.h"

namespace catena {
namespace {

constexpr std::align_val_t kAlignment{kBlockSize};

}  // namespace

Buffer Buffer::allocate(std::size_t size) {
  Buffer buffer;
  auto* memory = static_cast<std::byte*>(::operator new(sizeof(Allocation) + size));
  buffer.allocation_ = new (memory) Allocation{.reference_count = 1, .aligned_memory = nullptr};
  buffer.bytes_ = {memory + sizeof(Allocation), size};
  return buffer;
}

Buffer Buffer::allocate_aligned(std::size_t size) {
  Buffer buffer = allocate(0);
  buffer.allocation_->aligned_memory = static_cast<std::byte*>(::operator new(size, kAlignment));
  buffer.bytes_ = {buffer.allocation_->aligned_memory, size};
  return buffer;
}

Buffer Buffer::copy_from(ByteSpan bytes) {
  Buffer buffer = allocate(bytes.size());
  std::ranges::copy(bytes, buffer.data());
  return buffer;
}

void Buffer::release(Allocation* allocation) {
  if (allocation->aligned_memory != nullptr) {
    ::operator delete(allocation->aligned_memory, kAlignment);
  }
  ::operator delete(allocation);
}

}  // namespace catena
