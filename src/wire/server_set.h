#pragma once

#include <cstddef>
#include <string>

#include "base/interval_set.h"

// The node numbers of a zone's storage servers, in the form that each of them stores for a rebuild.

namespace catena {

inline constexpr std::size_t kMaxServerSetSize = 800;  // About 400 intervals.

// Joins the closest intervals if they exceed kMaxServerSetSize, so the result may have more
// numbers.
std::string encode_server_set(const IntervalSet& numbers);
IntervalSet decode_server_set(const std::string& bytes);

}  // namespace catena
