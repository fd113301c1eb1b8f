#pragma once

#include <absl/container/btree_map.h>

#include <cstddef>

#include "base/clock.h"
#include "base/ids.h"
#include "config/records.pb.h"

namespace catena::config {

// Decides whether a leader that can still commit should yield to a replica that hears far more
// servers. Servers without a leader send their heartbeats to every replica, so a follower hears
// only those.
class ReachabilityMonitor {
 public:
  static constexpr Duration kCheckInterval = 250ms;

  void record_heartbeat(NodeId server, TimePoint now) { heartbeat_times_[server] = now; }
  void record_peer_status(NodeId peer, const proto::PeerStatus& status, TimePoint now);
  // Returns whether `peer` followed this replica at some time after `time`.
  [[nodiscard]] bool has_followed_since(NodeId peer, TimePoint time) const;
  [[nodiscard]] std::size_t count_heard_servers(TimePoint now) const;

  void start_leadership() { failed_check_count_ = 0; }
  // Call it every kCheckInterval while leading. `expects_peers` tells whether the zone has servers
  // and other replicas. Time is counted in calls, so that a pause of this process has no effect.
  bool should_yield(bool expects_peers, TimePoint now);

 private:
  struct PeerReport {
    std::size_t server_count = 0;
    TimePoint time;
    TimePoint reply_time = TimePoint::min();  // Of the last reply that the peer has returned.
  };

  absl::btree_map<NodeId, TimePoint> heartbeat_times_;
  absl::btree_map<NodeId, PeerReport> peer_reports_;
  int failed_check_count_ = 0;
  int isolated_yield_count_ = 0;  // Since it last heard a server or a peer as the leader.
};

}  // namespace catena::config
