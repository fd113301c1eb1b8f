#include "store/layer_stack.h"

#include <algorithm>

#include "base/probe.h"

namespace catena {
namespace {

MapList::const_iterator find_first_map(const MapList& maps, LogIndex version) {
  return std::ranges::lower_bound(maps, version, {}, &BlockMap::first_version);
}

}  // namespace

LayerStack::LayerStack(MapUpdater& updater, std::shared_ptr<IndexMemory> index_memory,
                       VolumeId volume)
    : updater_(updater), volume_(volume), index_(std::move(index_memory)) {
  add_map(kBaseVersion);
}

MapSpan LayerStack::get_maps(Interval versions) const {
  return {find_first_map(maps_, versions.begin), find_first_map(maps_, versions.end)};
}

MapList LayerStack::list_maps(const IntervalSet& versions) const {
  MapList maps;
  std::ranges::copy_if(maps_, std::back_inserter(maps),
                       [&](const auto& map) { return versions.contains(map->first_version); });
  return maps;
}

LayerStack::Layer LayerStack::get_layer(LogIndex version) const {
  if (layout_.snapshot_indexes.empty()) {
    return {kVersionRange, maps_};
  }
  const Interval bounds = layout_.get_layer_bounds(version);
  return {bounds, get_maps(bounds)};
}

BlockMap* LayerStack::find_map(LogIndex first_version) const {
  const auto map = find_first_map(maps_, first_version);
  return map != maps_.end() && (*map)->first_version == first_version ? map->get() : nullptr;
}

BlockMap* LayerStack::find_upper_map(LogIndex first_version) const {
  const auto map = std::find_if(
      find_first_map(maps_, first_version), maps_.end(),
      [&](auto& other) { return get_layer(other->first_version).maps.front() != other; });
  return map == maps_.end() ? nullptr : map->get();
}

std::size_t LayerStack::count_upper_maps() const {
  std::size_t count = 0;
  for (const BlockMap* map = find_upper_map(0); map != nullptr;
       map = find_upper_map(map->first_version + 1)) {
    ++count;
  }
  return count;
}

// The trims of a replica whose tombstones would merge if it were complete are not limited, so that
// guests do not notice its state. It leaves its chain instead.
bool LayerStack::has_map_space(MapDemand demand) const {
  const BlockMap& base_map = *maps_.front();
  const bool has_limited_trims =
      !layout_.snapshot_indexes.empty() || layout_.has_parent || damaged_block_count_ != 0;
  if (demand == MapDemand::kTrim) {
    return !has_limited_trims || updater_.has_share_for_trims(base_map) ||
           std::ranges::all_of(get_layer(kLiveView).maps,
                               [](const auto& map) { return map->pages.size() <= 1; });
  }
  if (std::ranges::any_of(maps_, [this](const auto& map) {
        return updater_.is_blocked_by_unreadable_pages(*map);
      })) {
    return false;
  }
  return (demand == MapDemand::kRecord && has_limited_trims) ||
         updater_.has_share_for_recovery(base_map, demand);
}

void LayerStack::set_layout(const LayerLayout& layout) {
  layout_ = layout;
  for (const auto& map : list_maps(layout_.discarded_versions)) {
    count_probe("store.layer_discarded");
    remove_map(*map);
  }
  update_tombstone_merging(*maps_.front());
}

void LayerStack::set_complete(bool is_complete) {
  if (std::exchange(is_complete_, is_complete) != is_complete) {
    for (const auto& map : maps_) {
      update_tombstone_merging(*map);
    }
  }
}

void LayerStack::set_damaged_block_count(std::uint64_t block_count) {
  damaged_block_count_ = block_count;
  for (const auto& map : maps_) {
    updater_.update_repair_space(*map, &RepairSpace::set_damaged_block_count, block_count);
  }
}

LayerStack::Layer LayerStack::prepare_layer(LogIndex version) {
  if (const Layer layer = get_layer(version); !layer.maps.empty()) {
    return layer;
  }
  add_map(layout_.get_layer_versions(version).get_intervals().front().begin);
  return get_layer(version);
}

BlockMap& LayerStack::add_map(LogIndex first_version) {
  CATENA_CHECK(
      find_map(first_version) == nullptr && !layout_.discarded_versions.contains(first_version),
      "volume={} first_version={}", volume_, first_version);
  const BlockMap* base_map = maps_.empty() ? nullptr : maps_.front().get();
  BlockMap& map = **maps_.insert(find_first_map(maps_, first_version),
                                 updater_.create_map(volume_, first_version, base_map));
  update_tombstone_merging(map);
  updater_.update_repair_space(map, &RepairSpace::set_damaged_block_count, damaged_block_count_);
  return map;
}

// A write releases only blocks of its own layer, so every snapshot keeps its content.
void LayerStack::put_in_layer(const Layer& layer, const MapEntry& entry) {
  const LogIndex version = entry.get_version();
  CATENA_CHECK(version == 0 || (layer.bounds.begin <= version && version < layer.bounds.end),
               "volume={} version={} is outside the layer from {} to {}", volume_, version,
               layer.bounds.begin, layer.bounds.end - 1);
  layer.maps.size() == 1 ? put_in_map(*layer.maps.front(), entry) : put_in_maps(layer.maps, entry);
}

// Each hole costs a page read and a page write, so a data block gets only those that the index
// needs.
void LayerStack::put_in_maps(MapSpan maps, const MapEntry& entry) {
  const LogIndex bound = entry.is_data() ? index_.get_bound(entry.get_begin()) : kLiveView;
  for (const auto& upper : maps.subspan(1)) {
    if (upper->first_version <= bound) {
      count_probe("store.upper_entry_erased");
      updater_.put(*upper, MapEntry::for_range(entry.get_range(), 0, EntryKind::kHole));
    }
  }
  if (maps.front()->first_version < bound && bound <= maps.back()->first_version) {
    index_.lower_bounds(entry.get_range(), bound, maps.front()->first_version);
  }
  put_in_map(*maps.front(), entry);
}

void LayerStack::put_in_map(BlockMap& map, const MapEntry& entry) {
  updater_.put(map, entry);
  if (map.first_version != kBaseVersion && entry.get_version() != 0) {
    index_.raise_bounds(entry.get_range(), map.first_version);
  }
}

void LayerStack::move_entries(BlockMap& source, std::span<const MapEntry> entries) {
  const MapSpan lower_maps =
      get_maps({layout_.get_layer_bounds(source.first_version).begin, source.first_version});
  CATENA_CHECK(!lower_maps.empty(), "volume={} first_version={} is the lowest map of its layer",
               volume_, source.first_version);
  for (const MapEntry& entry : entries) {
    if (entry.get_kind() == EntryKind::kHole) {
      updater_.erase_entries(source, entry.get_range());
      index_.lower_bounds(entry.get_range(), source.first_version,
                          lower_maps.back()->first_version);
    } else {
      put_in_maps(lower_maps, entry);
    }
  }
}

void LayerStack::remove_map(BlockMap& map) {
  CATENA_CHECK(map.first_version != kBaseVersion, "volume={}", volume_);
  updater_.remove_map(map);
  index_.release_code(map.first_version);
  maps_.erase(find_first_map(maps_, map.first_version));
  if (maps_.size() == 1) {
    index_.clear();
  }
}

void LayerStack::remove_all_maps() {
  for (const auto& map : std::exchange(maps_, {})) {
    updater_.remove_map(*map);
  }
  index_.clear();
}

// The page will read as lost entries with its max_version. In a merging layer those also hide the
// newer writes in the lowest map, which had erased the page's entries.
void LayerStack::handle_damaged_page(BlockMap& map, PageCache::Page page, LogIndex commit_index) {
  LogIndex& lost_version = page->second.max_version;
  if (lost_version == 0) {
    return;
  }
  const IntervalSet committed_versions =
      layout_.get_layer_versions(map.first_version).intersect({{1, commit_index + 1}});
  if (get_layer(map.first_version).maps.size() > 1 && !committed_versions.empty()) {
    count_probe("store.merging_page_damaged");
    lost_version =
        std::max<LogIndex>(lost_version, committed_versions.get_intervals().back().end - 1);
  }
  index_.raise_bounds(map.get_page_range(page), map.first_version);
}

void LayerStack::check_index(const BlockMap& map, const MapEntry& entry) const {
  for (const std::uint64_t block : {entry.get_begin(), entry.get_end() - 1}) {
    CATENA_CHECK(entry.get_version() == 0 || index_.get_bound(block) >= map.first_version,
                 "the index of volume={} omits block={} of the map with first_version={}", volume_,
                 block, map.first_version);
  }
}

// A tombstone across unwritten blocks would hide their content in a lower map or in the parent.
void LayerStack::update_tombstone_merging(BlockMap& map) {
  const bool has_content_below = map.first_version != kBaseVersion || layout_.has_parent;
  const TombstoneMerging merging =
      has_content_below ? TombstoneMerging::kAdjacent : TombstoneMerging::kAcrossUnwritten;
  updater_.set_tombstone_merging(map, is_complete_ ? merging : TombstoneMerging::kNone);
}

}  // namespace catena
