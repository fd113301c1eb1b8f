#include "health/peer_monitor.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "base/median.h"
#include "base/probe.h"
#include "health/probe_messages.h"
#include "health/report_timing.h"
#include "wire/message_type.h"

namespace catena {
namespace {

constexpr int kTicksPerTolerance = 4;
constexpr int kTicksPerWait = 4;
constexpr Duration kMaxTickInterval = 50ms;
constexpr double kProbesPerSecond = 500;
constexpr double kProbeBurst = 100;
// A probe is late beyond this multiple of the peers' median, and this fraction of the tolerance.
constexpr int kRoundTripFactor = 4;
constexpr int kMinAllowanceDivisor = 16;
constexpr int kSmoothingFactor = 4;
// In tolerances.
constexpr int kMaxPastLag = 4;
constexpr int kConnectionAllowance = 4;
constexpr int kMaxProbeInterval = 2;

// A silent peer is remembered for longer than others, because a new request must not wait for it
// again.
constexpr Duration kSilentPeerLifetime = 10s;

constexpr std::size_t kMaxReportedPeerCount = 8;

}  // namespace

PeerMonitor::PeerMonitor(EventLoop& loop, Transport& transport, Duration silence_timeout,
                         Reporter reporter)
    : loop_(loop),
      transport_(transport),
      silence_timeout_(silence_timeout),
      reporter_(std::move(reporter)),
      tolerance_(silence_timeout / kUnmeasuredToleranceDivisor),
      payload_(Buffer::allocate(kProbeSize - sizeof(Duration))),
      probe_tokens_(kProbesPerSecond, kProbeBurst, loop.get_time()),
      start_time_(loop.get_time()),
      tick_timer_(loop) {
  std::ranges::fill(payload_.get_bytes(), std::byte{0});
  probe_tokens_.fill();
}

void PeerMonitor::set_policy(const proto::HealthPolicy& policy) {
  if (policy.tolerance_ns() != 0) {
    const Duration tolerance = std::clamp<Duration>(Duration(policy.tolerance_ns()), 1ms, 24h);
    // Delays that were tolerated when they occurred do not become evidence later.
    const double factor = std::min(to_seconds(tolerance) / to_seconds(tolerance_), 1.0);
    for (auto& [server, peer] : peers_) {
      peer.past_lag = from_seconds(to_seconds(peer.past_lag) * factor);
    }
    tolerance_ = tolerance;
  }
  for (const auto* members : {&policy.tested_servers(), &policy.reference_servers()}) {
    for (const proto::Member& member : *members) {
      transport_.set_address(NodeId{member.server()}, member.address());
      probe_peer(NodeId{member.server()});
    }
  }
  for (const proto::Member& member : policy.tested_servers()) {
    get_peer(NodeId{member.server()}).test_end = get_running_time() + kEvidenceLifetime;
  }
}

bool PeerMonitor::is_zone_starved() const {
  return tolerance_ > silence_timeout_ / kUnmeasuredToleranceDivisor;
}

Duration PeerMonitor::get_tick_interval() const {
  return std::min(tolerance_ / kTicksPerTolerance, kMaxTickInterval);
}

// The clock stops while a tick is overdue.
Duration PeerMonitor::get_running_time() const {
  return std::min(loop_.get_time(), tick_time_) - start_time_ - lost_time_;
}

PeerMonitor::Peer& PeerMonitor::get_peer(NodeId server) {
  const Duration now = get_running_time();
  request_tick(now + kEvidenceLifetime);
  Peer& peer = peers_.try_emplace(server, Peer{.message_time = now}).first->second;
  peer.request_time = now;
  return peer;
}

void PeerMonitor::probe_peer(NodeId server) {
  Peer& peer = get_peer(server);
  if (!peer.next_probe_time) {
    peer.next_probe_time =
        peer.send_time + (peer.is_throttled ? kEvidenceLifetime : tolerance_ / kTicksPerTolerance);
  }
  send_due_probe(server, peer, peer.request_time);
  request_tick(get_due_time(peer, peer.request_time));
}

bool PeerMonitor::watch_peer(NodeId server, Duration wait) {
  Peer& peer = get_peer(server);
  const Duration now = peer.request_time;
  const bool is_new = std::exchange(peer.watch_end, now + kEvidenceLifetime) < now;
  if (is_new) {
    peer.message_time = now - wait;
  }
  request_tick(get_due_time(peer, now));
  return is_new;
}

void PeerMonitor::suspend_repeats() { suspension_end_ = loop_.get_time() + kEvidenceLifetime; }

// While probes overlap, `round_trip` measures only the time until the answer to an earlier one.
bool PeerMonitor::is_silent(const Peer& peer, Duration now) const {
  const Duration allowance = std::max(
      kRoundTripFactor * std::max(reference_round_trip_, peer.round_trip), peer.echo_round_trip);
  return peer.silence_start && now - *peer.silence_start >= silence_timeout_ + allowance;
}

bool PeerMonitor::is_unreachable(NodeId server) const {
  const auto entry = peers_.find(server);
  return entry != peers_.end() &&
         (entry->second.is_closed || is_silent(entry->second, get_running_time()));
}

Duration PeerMonitor::get_link_delay(NodeId server) const {
  const auto entry = peers_.find(server);
  if (entry == peers_.end() || is_unreachable(server)) {
    return 0ns;
  }
  const Duration now = get_running_time();
  return std::max(entry->second.echo_round_trip, now - entry->second.echo_wait_start.value_or(now));
}

void PeerMonitor::handle_message(NodeId sender, MessageType type, const Buffer& body) {
  const auto entry = peers_.find(sender);
  if (entry == peers_.end()) {
    return;
  }
  Peer& peer = entry->second;
  const Duration now = get_running_time();
  if (peer.is_closed || is_silent(peer, now)) {
    // The outage is over, and says nothing about the peer's speed.
    peer.probe_start.reset();
    peer.past_lag = 0ns;
    request_tick(now);
  }
  peer.message_time = now;
  peer.silence_start.reset();
  peer.is_closed = false;
  if (type != MessageType::kPong) {
    return;
  }
  if (const auto send_time = Buffer(body).take_value<Duration>()) {
    peer.echo_round_trip = now - std::clamp(*send_time, 0ns, now);
    peer.echo_wait_start = *send_time < peer.send_time ? std::optional(now) : std::nullopt;
  } else if (peer.probe_start) {
    peer.is_throttled = body.size() == kProbeThrottle.size() && now >= peer.test_end;
    finish_probe(peer, now);
    report_changes(now);
  }
}

bool PeerMonitor::handle_connection_closed(NodeId server) {
  const bool is_new = !peers_.contains(server);
  Peer& peer = is_new ? get_peer(server) : peers_.at(server);
  peer.probe_start.reset();
  peer.echo_wait_start.reset();
  peer.past_lag = 0ns;
  if (std::exchange(peer.is_closed, true)) {
    return false;
  }
  // One probe tells a lost connection from a lost server.
  peer.send_time = Duration::min() / 2;
  peer.next_probe_time = get_running_time();
  request_tick(get_running_time() + get_tick_interval());
  // The leader knows of a silent peer already.
  if (get_running_time() - report_time_ >= get_tick_interval() &&
      !is_silent(peer, get_running_time())) {
    send_report();
  }
  return true;
}

void PeerMonitor::stop_timer() {
  tick_timer_.cancel();
  lost_time_ += loop_.get_time() - std::min(tick_time_, loop_.get_time());
  tick_time_ = TimePoint::max();
}

void PeerMonitor::request_tick(Duration due_time) {
  const Duration delay = std::clamp<Duration>(
      std::max(due_time, last_tick_time_ + get_tick_interval()) - get_running_time(), 0ns,
      kEvidenceLifetime);
  if (const TimePoint time = loop_.get_time() + delay; time < tick_time_) {
    tick_time_ = time;
    tick_timer_.start(delay, [this] { handle_tick(); });
  }
}

void PeerMonitor::schedule_tick(Duration now) {
  if (tick_time_ <= loop_.get_time()) {
    return;  // Answers in every iteration of the loop would postpone that tick without end.
  }
  stop_timer();
  if (peers_.empty() && !has_reported_peers_) {
    return;
  }
  Duration due_time = std::min(last_tick_time_ + kEvidenceLifetime, get_report_time(now));
  for (const auto& [server, peer] : peers_) {
    due_time = std::min(due_time, get_due_time(peer, now));
  }
  request_tick(due_time);
}

Duration PeerMonitor::get_due_time(const Peer& peer, Duration now) const {
  // A lag that was reported must also be withdrawn promptly.
  if (peer.reported_lag >= tolerance_ && !peer.silence_start) {
    return last_tick_time_;
  }
  if (!peer.probe_start && !peer.is_closed) {
    const Duration watch_time =
        std::max(peer.message_time + get_watch_delay(), peer.send_time + silence_timeout_);
    return std::min(peer.next_probe_time.value_or(Duration::max()),
                    std::max(watch_time, now) < peer.watch_end ? watch_time : Duration::max());
  }
  const Duration resend_interval = std::min(silence_timeout_, kEvidenceLifetime);
  Duration due_time = last_tick_time_ + (resend_interval / kTicksPerWait);
  if (peer.next_probe_time) {
    due_time = std::min(due_time, peer.send_time + resend_interval);
  }
  // A pause of this process between two ticks adds to the wait, so it must be a small part of it.
  if (peer.probe_start && !is_silent(peer, now)) {
    const Duration time = std::max(last_tick_time_, *peer.probe_start);
    const Duration min_interval = peer.is_connecting ? tolerance_ : get_tick_interval();
    due_time = std::min(due_time,
                        time + std::max(min_interval, (time - *peer.probe_start) / kTicksPerWait));
  }
  return due_time;
}

void PeerMonitor::handle_tick() {
  stop_timer();
  const Duration now = get_running_time();
  absl::erase_if(peers_, [now](const auto& entry) {
    const Peer& peer = entry.second;
    const bool has_answered = !peer.is_closed && !peer.probe_start;
    return now - peer.request_time > (has_answered ? 2 * kEvidenceLifetime : kSilentPeerLifetime);
  });
  const double decay = std::exp(-to_seconds(now - std::exchange(last_tick_time_, now)) /
                                to_seconds(kEvidenceLifetime));
  update_reference(now);
  for (auto& [server, peer] : peers_) {
    peer.past_lag = from_seconds(to_seconds(peer.past_lag) * decay);
    send_due_probe(server, peer, now);
  }
  report_changes(now);
}

void PeerMonitor::send_due_probe(NodeId server, Peer& peer, Duration now) {
  const bool is_watched = now < peer.watch_end;
  if (peer.probe_start || peer.is_closed) {
    // An answer may be lost on a connection that this node has closed earlier, so a pending probe
    // is repeated. Each attempt to open a connection has a price.
    // A verdict that a caller has waited for is kept current for as long as it is remembered.
    const bool was_watched = peer.watch_end != Duration::min();
    if (now - peer.send_time < std::min(silence_timeout_, kEvidenceLifetime)) {
      return;
    }
    if (!peer.is_closed || was_watched || peer.next_probe_time) {
      send_probe(server, peer, now);
    } else {
      peer.probe_start.reset();  // It may be lost, and must not add up to a lag.
    }
  } else if (peer.next_probe_time && now >= *peer.next_probe_time) {
    send_probe(server, peer, now);
  } else if (is_watched && now - peer.message_time >= get_watch_delay() &&
             now - peer.send_time >= silence_timeout_) {
    send_probe(server, peer, now);
    if (peer.probe_start) {
      peer.silence_start = std::max(peer.message_time, now - get_watch_delay());
    }
  }
}

void PeerMonitor::send_probe(NodeId server, Peer& peer, Duration now) {
  if (!probe_tokens_.try_consume(1, loop_.get_time())) {
    return;
  }
  count_probe("health.probe_sent");
  if (!peer.probe_start) {
    peer.probe_start = now;
    peer.is_connecting = !transport_.connect(server, Lane::kData);
  }
  peer.silence_start = peer.silence_start.value_or(now);
  peer.send_time = now;
  peer.next_probe_time.reset();
  peer.echo_wait_start = peer.echo_wait_start.value_or(now);
  transport_.send(server, Lane::kData, MessageType::kPing, get_object_bytes(now), payload_);
}

// An isolated delay that has ended is no evidence of a fault, unless the peer is being tested.
void PeerMonitor::add_past_lag(Peer& peer, Duration now) const {
  Duration excess = get_excess_wait(peer, now);
  if (const Duration limit = tolerance_ / 2; excess > limit) {
    if (now >= peer.test_end && peer.probe_start > peer.long_delay_time + kEvidenceLifetime) {
      excess = limit;
    }
    peer.long_delay_time = now;
  }
  peer.past_lag = std::min(peer.past_lag + excess, kMaxPastLag * tolerance_);
}

void PeerMonitor::finish_probe(Peer& peer, Duration now) {
  const bool is_late = get_excess_wait(peer, now) > 0ns;
  if (!peer.is_connecting) {
    // If the round trip exceeds the interval between resends, this answers an earlier probe.
    const Duration round_trip =
        std::max(now - peer.probe_start.value_or(now), peer.echo_round_trip);
    peer.round_trip +=
        (round_trip - peer.round_trip) / (peer.round_trip == 0ns ? 1 : kSmoothingFactor);
    update_reference(now);
    // Without another peer to compare with, only a single long wait is evidence.
    if (reference_round_trip_ > 0ns) {
      add_past_lag(peer, now);
    }
  }
  peer.probe_start.reset();
  const Duration max_interval = kMaxProbeInterval * tolerance_;
  if (peer.past_lag >= max_interval) {
    peer.probe_interval = max_interval;
  } else if (is_late || peer.is_connecting || now < peer.test_end) {
    peer.probe_interval = tolerance_ / kTicksPerTolerance;
  } else {
    peer.probe_interval = 2 * peer.probe_interval > max_interval ? 0ns : 2 * peer.probe_interval;
  }
  peer.next_probe_time.reset();
  if (peer.probe_interval > 0ns && now - peer.request_time < kEvidenceLifetime &&
      !peer.is_throttled && !are_repeats_suspended()) {
    // Fixed intervals can add up to the period of a peer's pauses, and then miss every one.
    const Duration jitter(loop_.get_random() % (peer.probe_interval / 2).count());
    peer.next_probe_time = peer.send_time + peer.probe_interval - jitter;
  }
}

// An unfinished probe counts with its wait so far, so a load that delays all peers names none.
// A silent peer has no speed.
void PeerMonitor::update_reference(Duration now) {
  std::vector<Duration> round_trips;
  for (const auto& [server, peer] : peers_) {
    const bool is_working = peer.probe_start && !peer.silence_start && !peer.is_connecting;
    const Duration round_trip =
        std::max(peer.round_trip, is_working ? now - *peer.probe_start : 0ns);
    if (round_trip > 0ns) {
      round_trips.push_back(round_trip);
    }
  }
  reference_round_trip_ = round_trips.size() > 1 ? find_median(round_trips) : 0ns;
}

Duration PeerMonitor::get_allowance(const Peer& peer) const {
  return std::max(kRoundTripFactor * reference_round_trip_, tolerance_ / kMinAllowanceDivisor) +
         (peer.is_connecting ? kConnectionAllowance * tolerance_ : 0ns);
}

Duration PeerMonitor::get_excess_wait(const Peer& peer, Duration now) const {
  return std::max<Duration>(now - peer.probe_start.value_or(now) - get_allowance(peer), 0ns);
}

// Only a single wait can exceed kMaxPastLag.
Duration PeerMonitor::get_lag(const Peer& peer, Duration now) const {
  const Duration excess = get_excess_wait(peer, now);
  return std::max(std::min(peer.past_lag + excess, kMaxPastLag * tolerance_), excess);
}

Duration PeerMonitor::get_report_time(Duration now) const {
  int lagging_count = 0;
  Duration change_time = Duration::max();
  for (const auto& [server, peer] : peers_) {
    const Duration lag = get_lag(peer, now);
    lagging_count += static_cast<int>(lag >= tolerance_ / kTicksPerTolerance || peer.is_closed);
    const bool was_tolerated = peer.reported_lag < tolerance_;
    // The lag of a closed peer starts again with each attempt to connect, which is no change.
    if (peer.is_closed && (!was_tolerated || is_silent(peer, now))) {
      continue;
    }
    const Duration next_lag = std::clamp(peer.reported_lag * 3 / 2, tolerance_ / 2,
                                         was_tolerated ? tolerance_ : Duration::max());
    if (lag >= next_lag || (lag < tolerance_ && !was_tolerated)) {
      change_time = now;
    } else if (peer.probe_start) {
      const Duration growth_start = std::max(now, *peer.probe_start + get_allowance(peer));
      change_time = std::min(change_time, growth_start + next_lag - lag);
    }
  }
  // In a large fault every observer has many such peers, and the leader must not be flooded.
  const Duration min_time = report_time_ + (get_tick_interval() * (lagging_count / 4));
  return std::min(std::max(change_time, min_time), lagging_count != 0 || has_reported_peers_
                                                       ? report_time_ + kHealthReportInterval
                                                       : Duration::max());
}

void PeerMonitor::report_changes(Duration now) {
  if (now >= get_report_time(now)) {
    send_report();
  }
  schedule_tick(now);
}

void PeerMonitor::send_report() {
  report_time_ = get_running_time();
  std::vector<proto::PeerLag> lags;
  for (auto& [server, peer] : peers_) {
    peer.reported_lag = get_lag(peer, report_time_);
    if (peer.reported_lag >= tolerance_ / kTicksPerTolerance || peer.is_closed) {
      proto::PeerLag& lag = lags.emplace_back();
      lag.set_server(std::to_underlying(server));
      lag.set_lag_ns(peer.reported_lag.count());
      lag.set_is_closed(peer.is_closed);
      if (peer.silence_start && !peer.is_closed) {
        lag.set_silence_ns(std::min(report_time_ - *peer.silence_start, peer.reported_lag).count());
      }
    }
  }
  std::ranges::stable_sort(lags, std::greater(), &proto::PeerLag::lag_ns);
  lags.resize(std::min(lags.size(), kMaxReportedPeerCount));
  proto::HealthReport report;
  report.set_tolerance_ns(tolerance_.count());
  report.mutable_peers()->Add(lags.begin(), lags.end());
  has_reported_peers_ = !lags.empty();
  reporter_(std::move(report));
}

}  // namespace catena
