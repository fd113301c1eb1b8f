#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <vector>

#include "store/block_map.h"

namespace catena {

// Lists, in parts, the entries that an overlay had when this object was created. An entry is copied
// only if it is about to be replaced before its turn.
class OverlaySnapshot {
 public:
  explicit OverlaySnapshot(const BlockMap::Overlay& overlay) : overlay_(overlay) {}

  // Must precede each replacement of `range` by one entry. No other change is allowed.
  void prepare_replacement(Interval range);
  // Returns further entries, in any order, after examining at most `max_count`.
  std::vector<MapEntry> take_entries(std::size_t max_count);
  [[nodiscard]] bool is_finished() const {
    return cursor_ == kMaxVolumeBlockCount && saved_entries_.empty();
  }

 private:
  [[nodiscard]] bool is_pending(const MapEntry& entry) const {
    return entry.get_begin() >= cursor_ && !new_begins_.contains(entry.get_begin());
  }

  const BlockMap::Overlay& overlay_;
  std::uint64_t cursor_ = 0;  // The original entries that begin below this are listed or saved.
  // The first blocks of the newer entries, and of the remainders of partly replaced ones.
  absl::btree_set<std::uint64_t> new_begins_;
  std::vector<MapEntry> saved_entries_;
};

}  // namespace catena
