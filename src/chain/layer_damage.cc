#include "chain/layer_damage.h"

#include <utility>

namespace catena {
namespace {

LogIndex get_first_version(const LayerLayout& layout, LogIndex version) {
  return layout.get_layer_versions(version).get_intervals().front().begin;
}

void add_intervals(IntervalSet& set, const IntervalSet& other) {
  for (const Interval interval : other.get_intervals()) {
    set.add(interval);
  }
}

}  // namespace

bool LayerDamage::add_blocks(const LayerLayout& layout, LogIndex version,
                             const IntervalSet& blocks) {
  if (blocks.empty()) {
    return false;
  }
  IntervalSet& layer = layers_[get_first_version(layout, version)];
  const std::uint64_t previous_count = layer.count_values();
  add_intervals(layer, blocks);
  return layer.count_values() != previous_count;
}

IntervalSet LayerDamage::remove_blocks(const LayerLayout& layout, LogIndex version,
                                       IntervalSet blocks) {
  if (const auto layer = layers_.find(get_first_version(layout, version)); layer != layers_.end()) {
    layer->second.remove_all(blocks);
  }
  return subtract_damage(std::move(blocks));
}

void LayerDamage::keep_blocks(const IntervalSet& blocks) {
  for (auto& [version, layer] : layers_) {
    layer = layer.intersect(blocks);
  }
}

IntervalSet LayerDamage::apply_layout(const LayerLayout& layout) {
  IntervalSet discarded_blocks;
  for (const auto& [version, blocks] : std::exchange(layers_, {})) {
    if (layout.discarded_versions.contains(version)) {
      add_intervals(discarded_blocks, blocks);
    } else {
      add_blocks(layout, version, blocks);
    }
  }
  return subtract_damage(std::move(discarded_blocks));
}

bool LayerDamage::has_blocks(const LayerLayout& layout, LogIndex version) const {
  const auto layer = layers_.find(get_first_version(layout, version));
  return layer != layers_.end() && !layer->second.empty();
}

std::uint64_t LayerDamage::count_blocks() const {
  std::uint64_t block_count = 0;
  for (const auto& [version, blocks] : layers_) {
    block_count += blocks.count_values();
  }
  return block_count;
}

IntervalSet LayerDamage::subtract_damage(IntervalSet blocks) const {
  for (const auto& [version, layer] : layers_) {
    blocks.remove_all(layer);
  }
  return blocks;
}

}  // namespace catena
