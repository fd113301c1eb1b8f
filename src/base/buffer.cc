#include "base/buffer.h"

#include <new>

#include "base/block.h"
#include "base/copy_bytes.h"

namespace catena {

Buffer Buffer::allocate(std::size_t size) {
  Buffer buffer;
  auto* memory = static_cast<std::byte*>(::operator new(sizeof(Allocation) + size));
  buffer.allocation_ = new (memory) Allocation{.reference_count = 1};
  buffer.bytes_ = {memory + sizeof(Allocation), size};
  return buffer;
}

Buffer Buffer::allocate_aligned(std::size_t size) {
  // The aligned operator new is slower, and glibc does not reuse its freed blocks for equal sizes.
  const Buffer buffer = allocate(size + kBlockSize - 1);
  return buffer.slice(-reinterpret_cast<std::uintptr_t>(buffer.data()) % kBlockSize, size);
}

Buffer Buffer::copy_from(ByteSpan bytes) {
  Buffer buffer = allocate(bytes.size());
  copy_bytes(bytes, buffer.data());
  return buffer;
}

void Buffer::release(Allocation* allocation) { ::operator delete(allocation); }

}  // namespace catena
