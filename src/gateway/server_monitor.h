#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <vector>

#include "health/peer_monitor.h"
#include "wire/volume.pb.h"

namespace catena {

// What a gateway knows about the health of storage servers. A late request starts a round of
// probes: the gateway probes the head and the tail, and each member the others. Every member then
// has two observers on the connections that the request has used.
class ServerMonitor {
 public:
  ServerMonitor(EventLoop& loop, Transport& transport, PeerMonitor::Reporter reporter);

  PeerMonitor& get_peers() { return peers_; }
  void set_policy(const proto::HealthPolicy& policy);

  void record_answer(const proto::Volume& volume, Duration latency);
  // `latency` is that of a large transfer since it was last sent.
  void record_transfer(Duration latency);
  // Returns the decaying peak of those latencies, over all volumes, because they share the links.
  [[nodiscard]] Duration get_transfer_latency() const;
  // Returns whether a request that is unanswered after `age` needs a round of probes.
  [[nodiscard]] bool is_overdue(Duration age) const { return age >= peers_.get_tolerance() / 4; }
  // Does nothing beyond a bounded rate, or while the repeats of probes are suspended.
  void probe_chain(const proto::Volume& volume);
  // A round may precede the lag, as when a read counts as hung only after seconds. One stalled
  // chain in each second therefore gets another, if its last one was at `probe_time`.
  [[nodiscard]] bool may_repeat_probes(TimePoint probe_time) const;
  void repeat_probes(const proto::Volume& volume);
  // Call it repeatedly while a request is unanswered after `age`.
  void watch_chain(const proto::Volume& volume, Duration age);

  // See PeerMonitor::handle_connection_closed.
  bool handle_connection_closed(NodeId server);
  // Returns whether a connection with a member has closed after `time`, as in a restart.
  [[nodiscard]] bool has_closed_connection(const proto::Volume& volume, TimePoint time) const;

  bool is_unreachable(NodeId server);
  // Returns whether the leader takes `server` out of the chains that have requests.
  [[nodiscard]] bool is_slow(NodeId server) const;

 private:
  void send_probes(const proto::Volume& volume);

  [[nodiscard]] Duration get_usual_latency() const;

  EventLoop& loop_;
  Transport& transport_;
  PeerMonitor peers_;
  TokenBucket round_tokens_;
  std::uint64_t unprobed_request_count_ = 0;
  TimePoint repeat_time_ = TimePoint::min();

  absl::flat_hash_map<NodeId, TimePoint> close_times_;
  std::vector<NodeId> slow_servers_;
  TimePoint policy_time_;

  Duration transfer_latency_{};
  TimePoint transfer_time_;

  TimePoint window_start_;
  std::uint64_t window_request_count_ = 0;
  double request_rate_ = 0;                // Of the previous window.
  Duration window_latency_{};              // The longest.
  std::deque<Duration> window_latencies_;  // Of the consecutive earlier windows.
};

}  // namespace catena
