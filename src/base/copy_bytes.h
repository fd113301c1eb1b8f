#pragma once

#include <algorithm>

#include "base/buffer.h"

namespace catena {

// Copies `source` to `destination` and returns the end of the copy. With libstdc++ 12,
// std::ranges::copy from a const range copies byte by byte.
inline std::byte* copy_bytes(ByteSpan source, std::byte* destination) {
  return std::copy_n(source.data(), source.size(), destination);
}

}  // namespace catena
