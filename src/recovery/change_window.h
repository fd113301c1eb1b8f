#pragma once

#include <cstdint>

#include "base/token_bucket.h"
#include "recovery/zone.h"

namespace catena::recovery {

// Paces the changes of chains without waiting I/O, whose messages and syncs compete with guests'.
// They start at the rate that the heal deadline assumes, and a large backlog at a constant higher
// one (journal/design/rejoin-cost.md).
class ChangeWindow {
 public:
  explicit ChangeWindow(const Zone& zone);

  // Returns the changes per second that finish however many wait.
  static double get_required_rate(const Zone& zone);
  // Returns whether a batch of changes may start. The rest of a batch needs only may_run.
  [[nodiscard]] bool has_capacity(std::size_t running_count) const;
  [[nodiscard]] bool may_run(std::size_t running_count) const;

  // A zone in which no guest writes changes its chains at the highest rate.
  void record_guest_write() { guest_write_time_ = zone_.now; }
  // Call it before each round of starts. `is_limited` means that the last round used up the window.
  void begin_round(std::size_t waiting_count, bool is_limited);
  void record_start() { starts_.consume(1, zone_.now); }

 private:
  const Zone& zone_;
  TimePoint guest_write_time_ = TimePoint::min();
  std::size_t peak_waiting_count_ = 0;  // Since the window was last not used up.
  TokenBucket starts_;
};

}  // namespace catena::recovery
