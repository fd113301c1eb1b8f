#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/block.h"

namespace catena::nbd {

// QEMU through version 8.0 forms each cookie from the heap address of its disk's state and the
// index of one of 16 request slots. That address is random, and lasts through reconnects. Returns
// it, or 0 if `cookie` is no random address, like the counters of libnbd and of later versions.
constexpr std::uint64_t get_cookie_base(std::uint64_t cookie) {
  constexpr std::uint64_t kSlotCount = 16;
  // Where Linux puts programs and mappings on x86-64 and AArch64 if it does not randomize them.
  constexpr std::array<std::uint64_t, 4> kFixedRegions{0x5555'5555'4000, 0x7fff'f000'0000,
                                                       0xaaaa'aaaa'0000, 0xffff'f000'0000};
  const bool is_random_address = cookie >> 32U != 0 && cookie >> 48U == 0 &&
                                 std::ranges::none_of(kFixedRegions, [cookie](std::uint64_t begin) {
                                   return cookie - begin < 128 * kMiB;
                                 });
  return is_random_address ? cookie - (cookie % kSlotCount) : 0;
}

}  // namespace catena::nbd
