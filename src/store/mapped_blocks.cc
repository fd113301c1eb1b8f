#include "store/mapped_blocks.h"

#include "base/probe.h"

namespace catena {

void MappedBlocks::add(const BlockMap& map, const MapEntry& entry) {
  references_.add(entry.get_location());
  if (is_marked(map, entry)) {
    marked_->add(entry.get_location());
  }
}

bool MappedBlocks::remove(const BlockMap& map, const MapEntry& entry) {
  if (!references_.contains(entry.get_location())) {
    return false;
  }
  references_.remove(entry.get_location());
  if (is_marked(map, entry)) {
    marked_->remove(entry.get_location());
  }
  releases_.release(entry.get_location());
  return true;
}

void MappedBlocks::request_sweep() {
  is_sweep_pending_ = true;
  marked_.emplace(data_blocks_);
  cursor_ = {0, 0};
}

bool MappedBlocks::advance_sweep(const MapRegistry& maps, PageCache& cache) {
  if (!marked_ || is_sweep_loading_) {
    return false;
  }
  const auto next_map = maps.lower_bound(cursor_.first);
  if (next_map == maps.end()) {
    finish_sweep();
    return false;
  }
  BlockMap& map = *next_map->second;
  cursor_ = std::max(cursor_, {map.id, 0});
  if (map.pages.empty() || cursor_.second == kMaxVolumeBlockCount) {
    cursor_ = {map.id + 1, 0};
    return true;
  }
  const auto page = map.find_page(cursor_.second);
  if (page->second.is_damaged) {
    marked_.reset();  // Dropping that page restarts the sweep.
    return false;
  }
  if (!page->second.is_loaded()) {
    is_sweep_loading_ = true;
    cache.fetch(map, {page->first}, [this](const PageCache::Pins&) { is_sweep_loading_ = false; });
    return false;
  }
  for (const MapEntry& entry : page->second.cached->entries) {
    if (entry.is_data() && entry.get_begin() >= cursor_.second) {
      marked_->add(entry.get_location());
    }
  }
  cursor_.second = map.get_page_range(page).end;
  return true;
}

void MappedBlocks::finish_sweep() {
  count_probe("store.sweep_finished");
  for (const Location location : references_.subtract(*marked_)) {
    references_.remove(location);
    releases_.release(location);
  }
  marked_.reset();
  is_sweep_pending_ = false;
}

}  // namespace catena
