#pragma once

#include <cstdint>

namespace catena {

// A server's last replica slots are for new members, so it takes no snapshot then.
inline constexpr std::uint64_t kReservedSlotCount = 8;

}  // namespace catena
