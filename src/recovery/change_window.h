#pragma once

#include <algorithm>
#include <cstdint>

#include "base/token_bucket.h"
#include "recovery/zone.h"

namespace catena::recovery {

// Paces the changes of chains without waiting I/O, whose messages and syncs compete with guests'.
// It limits their rate, and how many run at once. The latter rises while changes finish quickly;
// once they queue, more of them finish no sooner (journal/storm-latency.md).
class ChangeWindow {
 public:
  explicit ChangeWindow(const Zone& zone);

  // Returns the number of changes that may run however slow they are.
  static std::uint64_t get_min_limit(const Zone& zone);
  [[nodiscard]] std::uint64_t get_limit() const;
  [[nodiscard]] bool has_capacity(std::size_t running_count) const;

  // Call it before each round of starts. `is_idle` means that no change runs or waits, after which
  // earlier durations say nothing.
  void begin_round(bool is_idle);
  void record_start() { starts_.consume(std::min(starts_.get_tokens(zone_.now), 1.0), zone_.now); }
  void record_end(Duration duration);

 private:
  const Zone& zone_;
  TokenBucket starts_;
  std::uint64_t extra_count_ = 0;  // Above get_min_limit.
};

}  // namespace catena::recovery
