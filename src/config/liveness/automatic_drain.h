#pragma once

#include "config/catalog/zone.h"
#include "config/common/task.h"

namespace catena::config {

// Drains a server whose penalty has reached kReplacementPenalty, while the rest of the zone works.
class AutomaticDrain {
 public:
  explicit AutomaticDrain(Zone& zone);

 private:
  void check_servers();
  // Returns why `server` must not be drained, or an empty string.
  [[nodiscard]] std::string_view find_blocker(const ServerState& server) const;
  void cancel_blocked_drains();

  Zone& zone_;
  Duration blocked_duration_{};  // For which some volume has had no destination for a copy.
  TimePoint cancellation_time_ = kDistantPast;
  PeriodicTask task_;
};

// Returns what the operator should know about a server that is slow, or drained for that.
std::optional<Blocker> describe_drain_problem(const ServerState& server);

}  // namespace catena::config
