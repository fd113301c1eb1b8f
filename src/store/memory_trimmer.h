#pragma once

#include "store/store_state.h"

namespace catena {

// Sizes the page cache by the data stored, and returns memory to the system when the store has been
// idle for a while. A small store may cache its whole block map under load, which is far more than
// its share of 1 GiB per TB.
class MemoryTrimmer {
 public:
  // `release_memory` frees the buffers and tables that an idle store does not need.
  MemoryTrimmer(StoreState& state, Callback release_memory)
      : state_(state), release_memory_(std::move(release_memory)), timer_(state.io.get_loop()) {}

  void record_activity() {
    if (!is_active_) {
      end_idle_period();
    }
  }

 private:
  void end_idle_period();
  void handle_timer();
  void set_cache_limit(std::uint64_t min_page_count);

  StoreState& state_;
  Callback release_memory_;
  Timer timer_;
  bool is_active_ = false;  // Since the timer started.
};

}  // namespace catena
