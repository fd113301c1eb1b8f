#pragma once

#include <deque>
#include <memory>

#include "store/layer_lookup.h"
#include "store/store_state.h"

namespace catena {

// Makes the bounds of a LayerIndex exact again, in the background, by reading the pages of all maps
// but the base map. The index serves reads meanwhile.
class LayerIndexBuilder {
 public:
  explicit LayerIndexBuilder(StoreState& state) : state_(state) {}

  void add_replica(const std::shared_ptr<LayerStack>& layers);
  // Runs at most one step. It finishes one replica at a time, because its steps share pages.
  void make_progress();

 private:
  struct Task {
    std::shared_ptr<LayerStack> layers;
    std::uint64_t next_block = 0;
  };

  StoreState& state_;
  std::deque<Task> tasks_;
  PageCache::Pins pins_;
  bool is_fetching_ = false;
};

}  // namespace catena
