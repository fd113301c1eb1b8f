#include "chain/backfill_window.h"

#include <algorithm>
#include <vector>

#include "base/block.h"
#include "base/probe.h"
#include "wire/codec.h"
#include "wire/message_type.h"

namespace catena {
namespace {

constexpr double kMinSize = kBlockSize / 8.0;
constexpr double kInitialSize = 2.0 * kBlockSize;
constexpr double kMaxSize = 16.0 * kMiB;
// Per round trip, the window grows by kMinSize and this share, or shrinks to the second one.
constexpr double kIncreaseShare = 1.0 / 16;
constexpr double kDecreaseFactor = 0.7;

// A probe is late if its round trip exceeds the minimum by a quarter, and this delay or the jitter.
constexpr Duration kMaxQueueDelay = 400us;
constexpr std::size_t kGuestLatencyCount = 64;
// A queue delays every probe that is in flight, and at least this many in a row.
constexpr std::size_t kMinLateProbeCount = 2;
constexpr Duration kProbeTimeout = 250ms;
constexpr Duration kIdleTimeout = 1s;  // After it, a large window says nothing about the network.

}  // namespace

BackfillWindow::BackfillWindow(EventLoop& loop, Transport& transport, Callback on_open)
    : loop_(loop),
      transport_(transport),
      on_open_(std::move(on_open)),
      size_(kInitialSize),
      // A reply to an earlier process must not match.
      next_probe_id_(loop.get_random() / 2),
      pause_timer_(loop),
      expiry_timer_(loop) {}

bool BackfillWindow::is_open() const {
  return in_flight_bytes_ < size_ && !pause_timer_.is_running() && !is_disk_slow_;
}

void BackfillWindow::record_reply(NodeId receiver, double byte_count) {
  const TimePoint now = loop_.get_time();
  if (now > std::exchange(send_time_, now) + kIdleTimeout) {
    size_ = kInitialSize;
  }
  proto::BackfillProbe message;
  message.set_id(next_probe_id_++);
  send_protobuf(transport_, receiver, Lane::kBulk, MessageType::kBackfillProbe, message);
  probes_[message.id()] = {receiver, byte_count, now};
  in_flight_bytes_ += byte_count;
  if (!expiry_timer_.is_running()) {
    expiry_timer_.start(kProbeTimeout, [this] { expire_probes(); });
  }
}

void BackfillWindow::record_guest_latency(Duration latency) {
  if (loop_.get_time() <= send_time_ + kIdleTimeout) {
    return;
  }
  guest_latencies_.push_back(latency);
  if (guest_latencies_.size() > kGuestLatencyCount) {
    guest_latencies_.pop_front();
  }
  std::vector latencies(guest_latencies_.begin(), guest_latencies_.end());
  std::ranges::sort(latencies);
  jitter_ = latencies[(latencies.size() - 1) / 2] - latencies.front();
}

void BackfillWindow::set_disk_slow(bool is_slow) {
  if (std::exchange(is_disk_slow_, is_slow) && !is_slow) {
    on_open_();
  }
}

void BackfillWindow::handle_message(NodeId sender, MessageType type, const Buffer& body) {
  std::optional<proto::BackfillProbe> probe = parse_protobuf<proto::BackfillProbe>(body);
  if (probe && type == MessageType::kBackfillProbeReply) {
    handle_probe_reply(sender, *probe);
  } else if (probe) {
    probe->set_is_disk_slow(is_disk_slow_);
    send_protobuf(transport_, sender, Lane::kBulk, MessageType::kBackfillProbeReply, *probe);
  }
}

void BackfillWindow::handle_probe_reply(NodeId sender, const proto::BackfillProbe& reply) {
  const auto entry = probes_.find(reply.id());
  if (entry == probes_.end() || entry->second.receiver != sender) {
    return;
  }
  const Probe probe = probes_.extract(entry).mapped();
  const Duration round_trip = loop_.get_time() - probe.send_time;
  update_size(probe, round_trip, reply.is_disk_slow());
  in_flight_bytes_ -= probe.byte_count;
  if (size_ < kBlockSize) {
    count_probe("chain.backfill_paused");
    pause_timer_.start(from_seconds(to_seconds(round_trip) * ((kBlockSize / size_) - 1)),
                       [this] { on_open_(); });
  } else {
    on_open_();
  }
}

void BackfillWindow::update_size(const Probe& probe, Duration round_trip, bool is_receiver_slow) {
  const TimePoint now = probe.send_time + round_trip;
  MinimumLatency& minimum = minimum_round_trips_[probe.receiver];
  minimum.add_sample(round_trip, now);
  const bool is_late = is_receiver_slow || round_trip > (minimum.get_value() * 5 / 4) +
                                                            std::max(kMaxQueueDelay, jitter_);
  late_probe_count_ = is_late ? late_probe_count_ + 1 : 0;
  if (!is_late && 2 * in_flight_bytes_ >= size_) {
    const double increase = kMinSize + (kIncreaseShare * size_);
    size_ = std::min(size_ + (increase * std::min(probe.byte_count / size_, 1.0)), kMaxSize);
  } else if (late_probe_count_ >= std::max(kMinLateProbeCount, probes_.size()) &&
             probe.send_time >= decrease_time_) {
    count_probe("chain.backfill_window_decreased");
    size_ = std::max(size_ * kDecreaseFactor, kMinSize);
    decrease_time_ = now;
  }
}

// The receiver may have failed, and must not hold the window of the others.
void BackfillWindow::expire_probes() {
  const TimePoint now = loop_.get_time();
  while (!probes_.empty() && probes_.begin()->second.send_time + kProbeTimeout <= now) {
    count_probe("chain.backfill_probe_expired");
    in_flight_bytes_ -= probes_.extract(probes_.begin()).mapped().byte_count;
    size_ = std::max(size_ * kDecreaseFactor, kMinSize);
  }
  if (!probes_.empty()) {
    expiry_timer_.start(probes_.begin()->second.send_time + kProbeTimeout - now,
                        [this] { expire_probes(); });
  }
  on_open_();
}

}  // namespace catena
