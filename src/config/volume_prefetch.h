#pragma once

#include <span>

#include "config/zone.h"

// A volume's state is a tree of small objects, and in a large fault nearly every access to one
// misses the cache and the TLB. Loading each level for several volumes at once overlaps those
// misses (journal/config-throughput.md). It changes no state.

namespace catena::config {

enum class PrefetchDepth : std::uint8_t {
  kState,    // Only the VolumeState.
  kMembers,  // For a stall report.
  kChange,   // Also the running change and the scheduler's state, for a server's report.
  kAll,      // For an evaluation.
};

void prefetch_volumes(Zone& zone, std::span<const VolumeId> ids, PrefetchDepth depth);

// Calls `function` with each of `elements`, after prefetching the volume that `get_id` names.
template <typename Range, typename GetId, typename Function>
void for_each_prefetched(Zone& zone, const Range& elements, PrefetchDepth depth, GetId get_id,
                         Function function) {
  for (auto element = elements.begin(); element != elements.end();) {
    VolumeBatch ids;
    for (auto next = element; next != elements.end() && ids.size() < kPrefetchBatchSize; ++next) {
      ids.push_back(std::invoke(get_id, *next));
    }
    prefetch_volumes(zone, ids, depth);
    for (std::size_t index = 0; index < ids.size(); ++index, ++element) {
      function(*element);
    }
  }
}

}  // namespace catena::config
