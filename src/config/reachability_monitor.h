#pragma once

#include <absl/container/btree_map.h>

#include <cstddef>
#include <functional>
#include <optional>
#include <span>
#include <string>

#include "base/clock.h"
#include "base/ids.h"
#include "config/records.pb.h"
#include "io/transport.h"

namespace catena::config {

// Decides whether a leader that can still commit should yield to a replica with better links.
// Servers without a leader send their heartbeats to every replica, so a follower hears only those.
// All replicas probe each other with payloads. See journal/config-host-faults.md.
//
// Time is counted in checks where a pause of this process must have no effect.
class ReachabilityMonitor {
 public:
  static constexpr Duration kCheckInterval = 250ms;

  struct Handover {
    NodeId successor = NodeId::kNone;  // kNone if no follower is heard.
    std::string reason;
  };
  // Returns whether a stalled chain cannot change because the leader does not hear a server.
  using ServerPredicate = std::function<bool(NodeId)>;

  ReachabilityMonitor(Transport& transport, std::span<const NodeId> peers);

  void record_heartbeat(NodeId server, TimePoint now) { heartbeat_times_[server] = now; }
  void record_peer_status(NodeId sender, const proto::PeerStatus& status, TimePoint now);
  // Handles a kPing or kPong of another replica.
  void handle_probe_message(NodeId sender, MessageType type);
  // Returns whether `peer` followed this replica at some time after `time`.
  [[nodiscard]] bool has_followed_since(NodeId peer, TimePoint time) const;
  // Sets what this replica reports to `leader`.
  void fill_status(NodeId leader, TimePoint now, proto::PeerStatus& status) const;

  void start_leadership();
  // Call it every kCheckInterval while leading. `has_servers` tells whether the zone has any.
  std::optional<Handover> check_leadership(bool has_servers, const ServerPredicate& is_awaited,
                                           TimePoint now);
  // Call it every kCheckInterval, after the functions above.
  void send_probes();

 private:
  struct Peer {
    int unanswered_probe_count = 0;
    // The rest is from its last status.
    TimePoint status_time = TimePoint::min();
    TimePoint reply_time = TimePoint::min();  // Of the last reply that the peer has returned.
    std::size_t server_count = 0;
    absl::btree_map<NodeId, TimePoint> first_heard_times;  // Of the servers that it lists.
    bool has_payload_quorum = false;
  };

  [[nodiscard]] std::size_t count_heard_servers(TimePoint now) const;
  [[nodiscard]] bool has_payload_quorum(NodeId excluded_peer) const;
  std::optional<Handover> check_server_count(bool has_servers, TimePoint now);
  std::optional<Handover> check_payloads(TimePoint now);
  [[nodiscard]] std::optional<Handover> check_awaited_servers(const ServerPredicate& is_awaited,
                                                              TimePoint now) const;

  Transport& transport_;
  Buffer payload_;
  absl::btree_map<NodeId, TimePoint> heartbeat_times_;
  absl::btree_map<NodeId, Peer> peers_;
  int failed_server_check_count_ = 0;
  int failed_payload_check_count_ = 0;
  int isolated_yield_count_ = 0;  // Since it last heard a server or a peer as the leader.
  TimePoint next_partial_yield_time_ = TimePoint::min();
};

}  // namespace catena::config
