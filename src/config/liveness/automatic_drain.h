#pragma once

#include "config/common/task.h"
#include "config/liveness/server_table.h"

namespace catena::config {

// Drains a server whose penalty has reached kReplacementPenalty, while the rest of the zone works.
class AutomaticDrain {
 public:
  class Host {
   public:
    virtual ~Host() = default;
    virtual void set_server_mode(NodeId server, proto::ServerRecord::Mode mode,
                                 std::string_view drain_reason) = 0;
    // Returns whether some volume has no destination for a copy.
    [[nodiscard]] virtual bool is_copy_blocked() const = 0;
  };

  AutomaticDrain(ServerTable& table, Host& host);

 private:
  void check_servers();
  // Returns why `server` must not be drained, or an empty string.
  [[nodiscard]] std::string_view find_blocker(const ServerState& server) const;
  void cancel_blocked_drains();

  ServerTable& table_;
  Host& host_;
  Duration blocked_duration_{};  // For which some volume has had no destination for a copy.
  TimePoint cancellation_time_ = kDistantPast;
  PeriodicTask task_;
};

// Returns what the operator should know about a server that is slow, or drained for that.
std::optional<Blocker> describe_drain_problem(const ServerState& server, std::size_t replica_count);

}  // namespace catena::config
