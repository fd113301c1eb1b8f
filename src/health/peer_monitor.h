#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <optional>

#include "base/token_bucket.h"
#include "io/event_loop.h"
#include "io/transport.h"
#include "wire/health.pb.h"

namespace catena {

// Measures the storage servers that a gateway or a server has reason to suspect, with probes on the
// data lane. Other peers have no state and get no probes.
//
// A peer's lag is the time by which its recent probes were later than those of the other peers.
// Time in which this process does not run is not counted, so its own pause accuses nobody. Late
// ticks measure that time, so they are frequent only while a recent probe is unanswered.
class PeerMonitor {
 public:
  using Reporter = std::function<void(proto::HealthReport)>;

  // `reporter` runs when a lag has grown, and periodically while there is one.
  PeerMonitor(EventLoop& loop, Transport& transport, Duration silence_timeout, Reporter reporter);

  void set_policy(const proto::HealthPolicy& policy);
  [[nodiscard]] Duration get_tolerance() const { return tolerance_; }
  // Returns whether guests usually wait so long that the leader keeps late servers in their chains.
  [[nodiscard]] bool is_zone_starved() const;
  // Returns how often a caller must look for late requests.
  [[nodiscard]] Duration get_tick_interval() const;

  // Probes `server` now, and again for as long as it answers late. A server that has answered with
  // kProbeThrottle gets one probe, kEvidenceLifetime after the last.
  void probe_peer(NodeId server);
  // Probes `server` whenever it is silent, for one silence timeout. Returns false if it was watched
  // already. If not, it counts as silent for `wait`.
  bool watch_peer(NodeId server, Duration wait = 0ns);
  // Repeats no answered probe for kEvidenceLifetime. The chain changes of an exclusion delay all
  // servers, so every probe would be late, and the repeats would prolong the delay.
  void suspend_repeats();
  [[nodiscard]] bool are_repeats_suspended() const { return loop_.get_time() < suspension_end_; }
  // Returns for how long a watched peer is silent before it is probed.
  [[nodiscard]] Duration get_watch_delay() const { return silence_timeout_ * 2 / 3; }
  // Returns whether the connection to `server` is closed, or silent for the silence timeout.
  [[nodiscard]] bool is_unreachable(NodeId server) const;
  // Returns the round trip of the data connection, with its queues but without the peer's disk. An
  // unanswered probe counts with its wait so far. It is 0 for an unreachable or unprobed peer.
  [[nodiscard]] Duration get_link_delay(NodeId server) const;

  // Call it for each message on the data lane.
  void handle_message(NodeId sender, MessageType type, const Buffer& body);
  // Returns false if the connection was already known to be closed.
  bool handle_connection_closed(NodeId server);
  void send_report();

 private:
  // Every time is a reading of get_running_time.
  struct Peer {
    Duration request_time{};  // When a caller last named it.
    Duration watch_end = Duration::min();
    Duration test_end = Duration::min();
    Duration message_time{};
    std::optional<Duration> silence_start;  // Set while no message has followed a probe.
    bool is_closed = false;

    std::optional<Duration> probe_start;  // Set while a probe is unfinished.
    bool is_connecting = false;           // That probe has to open its connection.
    Duration send_time = Duration::min() / 2;
    std::optional<Duration> next_probe_time;
    Duration probe_interval{};
    bool is_throttled = false;  // By the answer to the last probe. A test ignores that.

    // A probe starts with its send time, and the first of its two answers is an echo.
    std::optional<Duration> echo_wait_start;
    Duration echo_round_trip{};

    Duration round_trip{};                       // Smoothed; 0 if unknown.
    Duration past_lag{};                         // Of the finished probes; it decays.
    Duration long_delay_time = Duration::min();  // When the last one ended.
    Duration reported_lag{};
  };

  [[nodiscard]] Duration get_running_time() const;
  Peer& get_peer(NodeId server);
  void stop_timer();
  // Makes the next tick run at `due_time` or earlier, but a tick interval after the last one.
  void request_tick(Duration due_time);
  void schedule_tick(Duration now);
  [[nodiscard]] Duration get_due_time(const Peer& peer, Duration now) const;
  void handle_tick();
  void send_due_probe(NodeId server, Peer& peer, Duration now);
  void send_probe(NodeId server, Peer& peer, Duration now);
  void add_past_lag(Peer& peer, Duration now) const;
  void finish_probe(Peer& peer, Duration now);
  void update_reference(Duration now);
  [[nodiscard]] bool is_silent(const Peer& peer, Duration now) const;
  [[nodiscard]] Duration get_allowance(const Peer& peer) const;
  [[nodiscard]] Duration get_excess_wait(const Peer& peer, Duration now) const;
  [[nodiscard]] Duration get_lag(const Peer& peer, Duration now) const;
  // Returns the earliest time at which a report can be due unless a message arrives.
  [[nodiscard]] Duration get_report_time(Duration now) const;
  void report_changes(Duration now);

  EventLoop& loop_;
  Transport& transport_;
  const Duration silence_timeout_;
  Reporter reporter_;
  Duration tolerance_;
  Buffer payload_;
  TokenBucket probe_tokens_;
  absl::btree_map<NodeId, Peer> peers_;
  Duration reference_round_trip_{};  // The median of the peers.

  const TimePoint start_time_;
  TimePoint tick_time_ = TimePoint::max();  // When the next tick is due.
  Duration lost_time_{};                    // The sum of the ticks' delays.
  Duration last_tick_time_{};
  Duration report_time_ = Duration::min() / 2;
  bool has_reported_peers_ = false;
  TimePoint suspension_end_ = TimePoint::min();
  Timer tick_timer_;
};

}  // namespace catena
