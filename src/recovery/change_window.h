#pragma once

#include <cstdint>

#include "base/token_bucket.h"
#include "recovery/guest_latency.h"
#include "recovery/zone.h"

namespace catena::recovery {

// Paces the changes of chains without waiting I/O, whose messages and syncs compete with guests'.
// They start at the rate that the heal deadline assumes, and faster while the latency of guests'
// writes stays normal (journal/design/recovery-pacing.md).
class ChangeWindow {
 public:
  explicit ChangeWindow(const Zone& zone);

  // Returns the changes per second that finish however guests' latency develops.
  static double get_required_rate(const Zone& zone);
  // Returns whether a batch of changes may start. The rest of a batch needs only may_run.
  [[nodiscard]] bool has_capacity(std::size_t running_count) const;
  [[nodiscard]] bool may_run(std::size_t running_count) const;

  void add_latency_sample(Duration latency) { guest_latency_.add_sample(latency); }
  // Call it before each round of starts. `has_backlog` means that changes wait for this window.
  void begin_round(bool has_backlog);
  void record_start() { starts_.consume(1, zone_.now); }

 private:
  const Zone& zone_;
  GuestLatencyMonitor guest_latency_;
  double rate_;  // Changes per second. Each round bounds it by the zone's size and settings.
  TokenBucket starts_;
};

}  // namespace catena::recovery
