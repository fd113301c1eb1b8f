#pragma once

#include "store/layer_stack.h"

namespace catena {

// A part of an entry that no higher map hides.
struct LayerEntry : MapEntry {
  BlockMap* map = nullptr;

  [[nodiscard]] bool is_unreadable() const { return is_lost() && map->is_unreadable(get_begin()); }
};

using LayerEntries = absl::InlinedVector<LayerEntry, 4>;

// The output of a lookup in several maps. An entry with version 0 hides nothing.
struct LayerLookup {
  LayerEntries entries;       // Sorted and disjoint.
  IntervalSet allocated;      // Instead of `entries`, with MapLookup::needs_only_allocation.
  PageCache::Requests pages;  // Those that the result depends on. Further lookups add to them.
  bool needs_fetch = false;   // If set, the output is incomplete.
};

// Like BlockMap::look_up with the inputs in `limits`, which apply to each map. Replaces the
// previous entries of `lookup`. Entries below limits.min_version may be omitted, but still hide
// lower ones.
std::uint64_t look_up_range(MapSpan maps, Interval range, const MapLookup& limits,
                            LayerLookup& lookup);

// Finds the entries that a read of `range`, at most kMaxTransferBlockCount blocks, depends on. It
// consults only the maps that the index allows, and none below the entry of a block.
void look_up_view(const LayerStack& layers, LogIndex view_index, Interval range,
                  LayerLookup& lookup);

}  // namespace catena
