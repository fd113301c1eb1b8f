#pragma once

#include <string_view>

#include "io/event_loop.h"

namespace catena {

// A gateway cancels a proto::FlattenStep this long after its arrival.
inline constexpr Duration kFlattenStepLifetime = 20s;
inline constexpr std::string_view kFlattenStepTimeoutText =
    "the clone, one of its ancestors or a gateway does not answer";

}  // namespace catena
