#pragma once

#include <cstddef>

namespace catena {

inline constexpr std::size_t kCacheLineSize = 64;

// Starts to load `count` objects into the cache, and does not wait for them.
template <typename Object>
void prefetch_objects(const Object* objects, std::size_t count = 1) {
  const auto* bytes = reinterpret_cast<const char*>(objects);
  const std::size_t size = count * sizeof(Object);  // NOLINT(bugprone-sizeof-expression)
  for (std::size_t offset = 0; offset < size; offset += kCacheLineSize) {
    __builtin_prefetch(bytes + offset);
  }
  if (size != 0) {
    __builtin_prefetch(bytes + size - 1);
  }
  // GCC otherwise takes a function that only prefetches for pure, and removes its calls.
  asm volatile("");
}

template <typename Container>
void prefetch_elements(const Container& container) {
  prefetch_objects(container.data(), container.size());
}

}  // namespace catena
