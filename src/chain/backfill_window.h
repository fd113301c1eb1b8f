#pragma once

#include <cstdint>
#include <deque>
#include <map>

#include "base/minimum_latency.h"
#include "io/event_loop.h"
#include "io/transport.h"
#include "wire/chain.pb.h"

namespace catena {

// Limits the background bytes that one server has in the network, so that they use spare capacity
// and form no queue in front of guest I/O. A probe follows each reply on its connection, and the
// window shrinks while the probes' round trips exceed the path's minimum by more than guests'
// latency varies without them
// (journal/design/backfill-congestion.md).
class BackfillWindow {
 public:
  // `on_open` runs when is_open may have become true.
  BackfillWindow(EventLoop& loop, Transport& transport, Callback on_open);

  [[nodiscard]] bool is_open() const;
  [[nodiscard]] std::uint64_t get_size() const { return static_cast<std::uint64_t>(size_); }
  // Call it right after sending `byte_count` bytes to `receiver` on Lane::kBulk.
  void record_reply(NodeId receiver, double byte_count);
  // Takes the latency of one guest write on one link of its chain.
  void record_guest_latency(Duration latency);
  // A slow disk closes this window, and counts as congestion for the senders to this server.
  void set_disk_slow(bool is_slow);

  // `type` is kBackfillProbe or kBackfillProbeReply.
  void handle_message(NodeId sender, MessageType type, const Buffer& body);

 private:
  struct Probe {
    NodeId receiver = NodeId::kNone;
    double byte_count = 0;
    TimePoint send_time;
  };

  void handle_probe_reply(NodeId sender, const proto::BackfillProbe& reply);
  void update_size(const Probe& probe, Duration round_trip, bool is_receiver_slow);
  void expire_probes();

  EventLoop& loop_;
  Transport& transport_;
  Callback on_open_;
  double size_;
  double in_flight_bytes_ = 0;
  bool is_disk_slow_ = false;
  std::uint64_t next_probe_id_;
  std::map<std::uint64_t, Probe> probes_;
  std::map<NodeId, MinimumLatency> minimum_round_trips_;

  std::deque<Duration> guest_latencies_;  // The latest from before the current replies.
  Duration jitter_{};                     // Their median less their minimum.

  std::uint32_t late_probe_count_ = 0;  // Consecutive ones.
  TimePoint decrease_time_;
  TimePoint send_time_;
  Timer pause_timer_;  // A window below one reply is a pause between replies.
  Timer expiry_timer_;
};

}  // namespace catena
