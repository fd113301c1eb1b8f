#pragma once

#include <memory>
#include <span>
#include <vector>

#include "store/layer_index.h"
#include "store/layer_layout.h"
#include "store/map_updater.h"

namespace catena {

using MapList = std::vector<std::shared_ptr<BlockMap>>;
using MapSpan = std::span<const std::shared_ptr<BlockMap>>;  // Lowest first.

// The block maps of one replica, and the layers that they form. A map belongs to the layer that
// contains its first version, and the highest map with an entry for a block determines that block.
//
// A layer gets its map with its first entry. It has several after a snapshot was deleted, until the
// LayerMerger has moved the entries of its upper maps into its lowest. The base map, whose first
// version is 1, always exists. See journal/design/store-layers.md.
class LayerStack {
 public:
  // Valid until a map is added or removed.
  struct Layer {
    Interval bounds;
    MapSpan maps;
  };

  LayerStack(MapUpdater& updater, std::shared_ptr<IndexMemory> index_memory, VolumeId volume);

  [[nodiscard]] VolumeId get_volume() const { return volume_; }
  [[nodiscard]] const LayerLayout& get_layout() const { return layout_; }
  [[nodiscard]] bool is_removed() const { return maps_.empty(); }
  [[nodiscard]] bool is_complete() const { return is_complete_; }
  [[nodiscard]] LayerIndex& get_index() { return index_; }
  [[nodiscard]] const LayerIndex& get_index() const { return index_; }

  [[nodiscard]] MapSpan get_maps() const { return maps_; }
  // The following two return the maps whose first version is in the argument.
  [[nodiscard]] MapSpan get_maps(Interval versions) const;
  [[nodiscard]] MapList list_maps(const IntervalSet& versions) const;
  [[nodiscard]] Layer get_layer(LogIndex version) const;
  // Returns null if no map has exactly this first version.
  [[nodiscard]] BlockMap* find_map(LogIndex first_version) const;
  // Returns the lowest map from `first_version` on that is not the lowest of its layer, or null.
  [[nodiscard]] BlockMap* find_upper_map(LogIndex first_version) const;
  [[nodiscard]] std::size_t count_upper_maps() const;

  // See Store::has_map_space.
  [[nodiscard]] bool has_map_space(MapDemand demand) const;

  // Removes the maps of the discarded versions.
  void set_layout(const LayerLayout& layout);
  // See Store::mark_complete and Store::set_damaged_block_count.
  void set_complete(bool is_complete);
  void set_damaged_block_count(std::uint64_t block_count);

  // Returns the layer of `version`, with at least one map.
  Layer prepare_layer(LogIndex version);
  BlockMap& add_map(LogIndex first_version);
  // Replaces what the layer holds in the range of `entry`.
  void put_in_layer(const Layer& layer, const MapEntry& entry);
  // Replaces what `map` holds in the range of `entry`.
  void put_in_map(BlockMap& map, const MapEntry& entry);
  // Applies the holes among `entries` to the upper map `source`, and the other entries to its layer
  // below it.
  void move_entries(BlockMap& source, std::span<const MapEntry> entries);
  void remove_map(BlockMap& map);
  void remove_all_maps();

  // Must precede each lookup in a page of `map` that was just found damaged.
  void handle_damaged_page(BlockMap& map, PageCache::Page page, LogIndex commit_index);
  // Aborts unless a read would consult `map` for `entry`, which is one of its current entries.
  void check_index(const BlockMap& map, const MapEntry& entry) const;

 private:
  void put_in_maps(MapSpan maps, const MapEntry& entry);
  void update_tombstone_merging(BlockMap& map);

  MapUpdater& updater_;
  VolumeId volume_;
  LayerLayout layout_;
  MapList maps_;
  LayerIndex index_;
  std::uint64_t damaged_block_count_ = 0;
  bool is_complete_ = false;
};

}  // namespace catena
