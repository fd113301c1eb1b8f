#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>

#include "base/token_bucket.h"
#include "recovery/planner.h"
#include "recovery/zone.h"

namespace catena::recovery {

// Paces the changes of chains without waiting I/O, whose messages and syncs compete with guests'.
// They start at a fixed rate, spread evenly over the servers (journal/recovery-pacing.md).
class ChangeWindow {
 public:
  explicit ChangeWindow(const Zone& zone);

  // Returns the changes per second that the heal deadline may assume.
  static double get_required_rate(const Zone& zone);
  // Returns whether a batch of changes may start. The rest of a batch needs only may_run.
  [[nodiscard]] bool has_capacity(std::size_t running_count) const;
  [[nodiscard]] bool may_run(std::size_t running_count) const;
  // Returns the earliest time at which the retained replicas among `members` join `volume`.
  [[nodiscard]] TimePoint get_rejoin_time(const Volume& volume, const ReplicaList& members) const;

  void update_server(const ServerView& server);
  // Call it before each round of starts.
  void update_rate();
  void record_start(bool is_move);

 private:
  const Zone& zone_;
  TokenBucket starts_;
  absl::flat_hash_map<NodeId, TimePoint> return_times_;  // Of the servers that may join chains.
};

}  // namespace catena::recovery
