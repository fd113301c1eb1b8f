#pragma once

#include <map>

#include "store/layer_layout.h"

namespace catena {

// Which layers of a replica may hold its damaged blocks. A `version` selects its layer of `layout`.
class LayerDamage {
 public:
  // Returns whether any of `blocks` is new in that layer.
  bool add_blocks(const LayerLayout& layout, LogIndex version, const IntervalSet& blocks);
  // Returns those of `blocks` that are damaged in no other layer.
  IntervalSet remove_blocks(const LayerLayout& layout, LogIndex version, IntervalSet blocks);
  void keep_blocks(const IntervalSet& blocks);
  // Joins the layers that have merged. Returns the blocks that only discarded layers had.
  IntervalSet apply_layout(const LayerLayout& layout);

  [[nodiscard]] bool has_blocks(const LayerLayout& layout, LogIndex version) const;
  // Counts a block once for each layer.
  [[nodiscard]] std::uint64_t count_blocks() const;

 private:
  [[nodiscard]] IntervalSet subtract_damage(IntervalSet blocks) const;

  std::map<LogIndex, IntervalSet> layers_;  // By the first version of the layer.
};

}  // namespace catena
