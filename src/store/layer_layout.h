#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/error.h"
#include "base/ids.h"
#include "base/interval_set.h"

namespace catena {

// Selects the current content of a replica, where a snapshot's index selects that snapshot.
inline constexpr LogIndex kLiveView = std::numeric_limits<std::uint64_t>::max() - 1;
inline constexpr Interval kVersionRange{1, kLiveView + 1};

inline constexpr std::size_t kMaxSnapshotCount = 128;
inline constexpr std::size_t kMaxDiscardedIntervalCount = 32;

// Divides the versions of a replica into layers. A layer ends with the index of a snapshot, and the
// last one, which is open, with kLiveView. The layout is a function of the log.
struct LayerLayout {
  LogIndex index = 0;                      // Of the last record that changed the layout.
  std::vector<LogIndex> snapshot_indexes;  // Ascending.
  IntervalSet discarded_versions;          // By reverts. They belong to no layer.
  bool has_parent = false;  // In some view, a block without a write has the content of a parent.

  bool operator==(const LayerLayout&) const = default;

  [[nodiscard]] bool has_view(LogIndex view_index) const;
  // Returns the versions from the snapshot below `version` to the next one, with the discarded
  // ones.
  [[nodiscard]] Interval get_layer_bounds(LogIndex version) const;
  // The same without the discarded ones. It is never empty.
  [[nodiscard]] IntervalSet get_layer_versions(LogIndex version) const;
  // Returns the last version of each layer, oldest first.
  [[nodiscard]] std::vector<LogIndex> list_views() const;

  [[nodiscard]] std::string encode() const;
  // Removes an encoded layout from the start of `bytes`. Its values are not validated.
  static std::optional<LayerLayout> decode(Buffer& bytes);
};

// Checks that a log which has `previous` at `previous_commit_index` can have `next` at
// `next_commit_index`, whatever records lie between them.
Status validate_layout_change(const LayerLayout& previous, LogIndex previous_commit_index,
                              const LayerLayout& next, LogIndex next_commit_index);

}  // namespace catena
