#pragma once

#include "store/allocator.h"
#include "store/store_state.h"

namespace catena {

// Tells the disk which regions of the data area have become free, so that an SSD stops copying them
// and a sparse file shrinks. A region is allocated while its discard runs, so no write races with
// it (journal/design/discard.md).
class Discarder {
 public:
  Discarder(StoreState& state, BlockAllocator& allocator)
      : state_(state), allocator_(allocator), timer_(state.io.get_loop()) {}

  void make_progress();

 private:
  void discard_next_run();
  void finish_discard(Interval locations, Duration duration, const Status& status);

  StoreState& state_;
  BlockAllocator& allocator_;
  Timer timer_;
  bool is_discarding_ = false;
  bool has_failed_ = false;
};

}  // namespace catena
