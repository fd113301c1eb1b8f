#pragma once

#include <string>

#include "config/status/zone_view.h"

namespace catena::config {

// Returns a warning if fewer than three servers could hold a full volume of `size_bytes`, and
// otherwise an empty string.
std::string describe_size_risk(const ZoneView& zone, std::uint64_t size_bytes);

}  // namespace catena::config
