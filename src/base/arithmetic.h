#pragma once

#include <cstdint>

namespace catena {

constexpr std::uint64_t subtract_saturating(std::uint64_t left, std::uint64_t right) {
  return left > right ? left - right : 0;
}

}  // namespace catena
