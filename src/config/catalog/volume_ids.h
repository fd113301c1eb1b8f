#pragma once

#include "base/interval_set.h"
#include "config/common/config_options.h"
#include "config/metadata/metadata_state.h"

// Volume ids, and the evidence that a volume without a record has been deleted.
//
// A store may be empty or restored without knowing it, so each leadership starts a new range of ids
// from the clock. An id is *tracked* if it lies in a range that this store has assigned, or if this
// store or a server has deleted its volume. Only for a tracked id does a missing record prove a
// deletion. Any other may belong to a volume on servers that the store has not heard.

namespace catena::config {

// More than a leader can assign. An id stays below 2^53, and so exact in JSON, until the year 2242.
inline constexpr std::uint64_t kVolumeIdsPerSecond = 1U << 20U;

// Returns the Unix time in units of 1 / kVolumeIdsPerSecond.
std::uint64_t get_clock_id(const ConfigOptions& options);

IntervalSet list_tracked_ids(const MetadataState& state);

}  // namespace catena::config
