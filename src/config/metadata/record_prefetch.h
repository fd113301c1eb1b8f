#pragma once

#include <absl/container/inlined_vector.h>

#include <functional>
#include <span>

#include "base/ids.h"
#include "config/metadata/records.pb.h"

// A volume's state is a tree of small objects, and in a large fault nearly every access to one
// misses the cache and the TLB. Loading each level for several volumes at once overlaps those
// misses (journal/design/config-throughput.md). Prefetching changes no state.

namespace catena::config {

inline constexpr std::size_t kPrefetchBatchSize = 32;
using VolumeBatch = absl::InlinedVector<VolumeId, kPrefetchBatchSize>;
using RecordBatch = absl::InlinedVector<const proto::VolumeRecord*, kPrefetchBatchSize>;

// Prefetches what a scan of the members reads.
void prefetch_members(const RecordBatch& records);
// Prefetches what serializing or parsing the records accesses.
void prefetch_records(const RecordBatch& records);

// Calls `function` with each of `elements`, after `prefetch` with the ids of the next batch.
template <typename Range, typename GetId, typename Prefetch, typename Function>
void for_each_prefetched(const Range& elements, GetId get_id, Prefetch prefetch,
                         Function function) {
  for (auto element = elements.begin(); element != elements.end();) {
    VolumeBatch ids;
    for (auto next = element; next != elements.end() && ids.size() < kPrefetchBatchSize; ++next) {
      ids.push_back(std::invoke(get_id, *next));
    }
    prefetch(ids);
    for (std::size_t index = 0; index < ids.size(); ++index, ++element) {
      function(*element);
    }
  }
}

}  // namespace catena::config
