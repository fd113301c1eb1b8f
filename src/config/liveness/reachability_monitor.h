#pragma once

#include <absl/container/btree_map.h>

#include <cstddef>
#include <functional>

#include "base/clock.h"
#include "base/ids.h"
#include "config/metadata/records.pb.h"

namespace catena::config {

// Decides whether a leader that can still commit should yield to a replica with better
// links. Servers without a leader send their heartbeats to every replica, so a follower hears
// only those.
class ReachabilityMonitor {
 public:
  static constexpr Duration kCheckInterval = 250ms;

  using ServerPredicate = std::function<bool(NodeId)>;

  void record_heartbeat(NodeId server, bool has_stalls, TimePoint now) {
    heartbeats_[server] = {now, has_stalls};
  }
  void record_peer_status(NodeId peer, const proto::PeerStatus& status, TimePoint now);
  // Returns whether `peer` followed this replica at some time after `time`.
  [[nodiscard]] bool has_followed_since(NodeId peer, TimePoint time) const;
  void fill_peer_status(proto::PeerStatus& status, TimePoint now) const;

  void start_leadership() { failed_check_count_ = link_fault_count_ = link_success_count_ = 0; }
  // Call it every kCheckInterval while leading. `expects_peers` tells whether the zone has servers
  // and other replicas. Time is counted in calls, so that a pause of this process has no effect.
  bool should_yield(bool expects_peers, TimePoint now);
  // Like should_yield, for a fault of some links: a server reaches a follower although
  // `is_awaited` holds for it, or no follower's large probes return.
  bool should_yield_for_links(const ServerPredicate& is_awaited, TimePoint now);

 private:
  struct Heartbeat {
    TimePoint time;
    bool has_stalls = false;
  };
  struct PeerReport {
    proto::PeerStatus status;
    TimePoint time;
    TimePoint reply_time = TimePoint::min();  // Of the last reply that the peer has returned.
  };
  // A period in which followers have relayed a server's heartbeats without a gap.
  struct RelayPeriod {
    TimePoint start_time;
    TimePoint end_time;
  };

  [[nodiscard]] std::size_t count_heard_servers(TimePoint now) const;

  absl::btree_map<NodeId, Heartbeat> heartbeats_;
  absl::btree_map<NodeId, PeerReport> peer_reports_;
  absl::btree_map<NodeId, RelayPeriod> relay_periods_;
  int failed_check_count_ = 0;
  int isolated_yield_count_ = 0;  // Since it last heard a server or a peer as the leader.
  int link_fault_count_ = 0;
  int link_success_count_ = 0;
  int link_yield_count_ = 0;  // Since it last led without such a fault for some seconds.
};

}  // namespace catena::config
