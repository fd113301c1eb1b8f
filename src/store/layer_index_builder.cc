#include "store/layer_index_builder.h"

#include <algorithm>

#include "base/probe.h"

namespace catena {
namespace {

constexpr std::size_t kStepPageCount = 16;
constexpr std::size_t kStepEntryCount = 2048;

}  // namespace

void LayerIndexBuilder::add_replica(const std::shared_ptr<LayerStack>& layers) {
  if (layers->get_maps().size() > 1) {
    std::erase_if(tasks_, [&](const Task& task) { return task.layers == layers; });
    tasks_.push_back({layers});
    state_.io.request_progress();
  }
}

void LayerIndexBuilder::make_progress() {
  if (tasks_.empty() || is_fetching_) {
    return;
  }
  Task& task = tasks_.front();
  LayerLookup lookup;
  Interval range{task.next_block, kMaxVolumeBlockCount};
  range.end = look_up_range(task.layers->get_maps({kBaseVersion + 1, kVersionRange.end}), range,
                            {.max_entry_count = kStepEntryCount,
                             .max_page_count = kStepPageCount,
                             .remaining_steps = 2 * kStepEntryCount},
                            lookup);
  if (lookup.needs_fetch) {
    is_fetching_ = true;
    state_.cache.fetch(lookup.pages, [this](PageCache::Pins pins) {
      pins_ = std::move(pins);
      is_fetching_ = false;
    });
    return;
  }
  // A step that ends inside a chunk needs memory for that chunk, even if it has no entry.
  const std::uint64_t chunk_begin = range.end - (range.end % LayerIndex::kChunkBlocks);
  range.end = chunk_begin > range.begin ? chunk_begin : range.end;
  LayerIndex& index = task.layers->get_index();
  index.reset_bounds(range);
  for (const LayerEntry& entry : lookup.entries) {
    if (entry.get_version() != 0 && entry.get_begin() < range.end) {
      index.raise_bounds(entry.clip(range).get_range(), entry.map->first_version);
    }
  }
  task.next_block = range.end;
  if (range.end == kMaxVolumeBlockCount) {
    count_probe("store.index_rebuilt");
    tasks_.pop_front();
    pins_.clear();
  }
  state_.io.request_progress_after_poll();
}

}  // namespace catena
