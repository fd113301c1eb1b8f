#pragma once

#include "config/task.h"
#include "config/zone.h"

namespace catena::config {

// Drains a server that stays too slow for its share, or is evicted again and again, while the rest
// of the zone works. See journal/slow-servers.md.
class AutomaticDrain {
 public:
  explicit AutomaticDrain(Zone& zone);

 private:
  void check_servers();
  void update_progress(ServerState& server, bool is_zone_healthy);
  // Returns why `server` must not be drained, or an empty string.
  [[nodiscard]] std::string_view find_blocker(const ServerState& server) const;
  void cancel_blocked_drains();

  Zone& zone_;
  Duration blocked_duration_{};  // For which some volume has had no destination for a copy.
  TimePoint cancellation_time_ = kDistantPast;
  PeriodicTask task_;
};

// Returns whether `server` is drained automatically and still delays the I/O of its chains.
bool is_drained_and_slow(const ServerState& server);

// Returns what the operator should know about a server that is or should be drained.
std::optional<Blocker> describe_drain_problem(const ServerState& server);

}  // namespace catena::config
