#include "gateway/server_monitor.h"

#include <algorithm>
#include <cmath>

#include "base/median.h"
#include "health/probe_messages.h"
#include "health/report_timing.h"
#include "wire/message_type.h"

namespace catena {
namespace {

constexpr Duration kSilenceTimeout = 1s;
// A slow zone has longer ticks, and so fewer probes, although more of its requests are late.
constexpr int kTicksPerRound = 2;
constexpr double kRoundBurst = 16;
// A round costs about as much as four requests. In an overload every request is late, and more
// rounds than these would prolong it. The burst is what finds a sudden fault.
constexpr double kRequestsPerRound = 50;
constexpr double kMinRoundsPerSecond = 10;
constexpr Duration kRepeatInterval = 1s;
// An answer after this fraction of the tolerance starts a round, once in kSampleSize requests.
constexpr int kLateAnswerDivisor = 8;
constexpr Duration kTransferLatencyMemory = 10s;

// The usual latency is the median of the longest latencies of several windows, so a fault that is
// detected within seconds does not raise it.
constexpr Duration kMinWindowDuration = 500ms;
constexpr Duration kMaxWindowDuration = 1500ms;
constexpr std::uint64_t kSampleSize = 200;  // The fewest requests of a window.
constexpr std::size_t kMinWindowCount = 3;
constexpr std::size_t kMaxWindowCount = 15;

double get_round_rate(const PeerMonitor& peers, double request_rate) {
  return std::min(1 / to_seconds(kTicksPerRound * peers.get_tick_interval()),
                  std::max(request_rate / kRequestsPerRound, kMinRoundsPerSecond));
}

}  // namespace

ServerMonitor::ServerMonitor(EventLoop& loop, Transport& transport, PeerMonitor::Reporter reporter)
    : loop_(loop),
      transport_(transport),
      peers_(loop, transport, kSilenceTimeout,
             [this, reporter = std::move(reporter)](proto::HealthReport report) {
               report.set_usual_latency_ns(get_usual_latency().count());
               reporter(std::move(report));
             }),
      round_tokens_(get_round_rate(peers_, 0), kRoundBurst, loop.get_time()),
      policy_time_(loop.get_time()),
      window_start_(loop.get_time()) {
  round_tokens_.fill();
}

void ServerMonitor::set_policy(const proto::HealthPolicy& policy) {
  peers_.set_policy(policy);
  policy_time_ = loop_.get_time();
  round_tokens_.set_rate(get_round_rate(peers_, request_rate_), kRoundBurst, policy_time_);
  slow_servers_.clear();
  for (const std::uint32_t server : policy.slow_servers()) {
    slow_servers_.push_back(NodeId{server});
  }
  std::ranges::sort(slow_servers_);
}

void ServerMonitor::record_answer(const proto::Volume& volume, Duration latency) {
  if (++unprobed_request_count_ >= kSampleSize &&
      latency >= peers_.get_tolerance() / kLateAnswerDivisor) {
    probe_chain(volume);
  }
  ++window_request_count_;
  window_latency_ = std::max(window_latency_, latency);
  const TimePoint now = loop_.get_time();
  if (now - window_start_ > kMaxWindowDuration) {
    window_latencies_.clear();
  } else if (now - window_start_ < kMinWindowDuration || window_request_count_ < kSampleSize) {
    return;
  } else {
    window_latencies_.push_back(window_latency_);
  }
  if (window_latencies_.size() > kMaxWindowCount) {
    window_latencies_.pop_front();
  }
  request_rate_ = static_cast<double>(window_request_count_) / to_seconds(now - window_start_);
  window_start_ = now;
  window_request_count_ = 0;
  window_latency_ = 0ns;
}

void ServerMonitor::record_transfer(Duration latency) {
  transfer_latency_ = std::max(get_transfer_latency(), latency);
  transfer_time_ = loop_.get_time();
}

Duration ServerMonitor::get_transfer_latency() const {
  const double age = to_seconds(loop_.get_time() - transfer_time_);
  return from_seconds(to_seconds(transfer_latency_) *
                      std::exp(-age / to_seconds(kTransferLatencyMemory)));
}

Duration ServerMonitor::get_usual_latency() const {
  if (window_latencies_.size() < kMinWindowCount ||
      loop_.get_time() - window_start_ > kMaxWindowDuration) {
    return 0ns;
  }
  return std::max<Duration>(
      find_median<Duration>({window_latencies_.begin(), window_latencies_.end()}), 1ns);
}

void ServerMonitor::probe_chain(const proto::Volume& volume) {
  if (!peers_.are_repeats_suspended()) {
    send_probes(volume);
  }
}

void ServerMonitor::send_probes(const proto::Volume& volume) {
  unprobed_request_count_ = 0;
  if (volume.members().empty() || !round_tokens_.try_consume(1, loop_.get_time())) {
    return;
  }
  const ProbeRequest request{volume.spec().id()};
  for (const int index : {0, volume.members_size() - 1}) {
    if (const NodeId server{volume.members(index).server()}; !peers_.is_unreachable(server)) {
      transport_.send(server, Lane::kData, MessageType::kProbeRequest, get_object_bytes(request));
      peers_.probe_peer(server);
    }
  }
}

// A watch outlasts its stall, and only the tail usually answers a gateway. So watching a short
// stall would cost a probe of each other member.
void ServerMonitor::watch_chain(const proto::Volume& volume, Duration age) {
  if (age >= peers_.get_watch_delay()) {
    for (const proto::Member& member : volume.members()) {
      peers_.watch_peer(NodeId{member.server()}, age);
    }
  }
}

bool ServerMonitor::may_repeat_probes(TimePoint probe_time) const {
  return std::max(probe_time, repeat_time_) <= loop_.get_time() - kRepeatInterval;
}

void ServerMonitor::repeat_probes(const proto::Volume& volume) {
  repeat_time_ = loop_.get_time();
  send_probes(volume);
}

bool ServerMonitor::handle_connection_closed(NodeId server) {
  close_times_[server] = loop_.get_time();
  return peers_.handle_connection_closed(server);
}

bool ServerMonitor::has_closed_connection(const proto::Volume& volume, TimePoint time) const {
  return std::ranges::any_of(volume.members(), [&](const proto::Member& member) {
    const auto entry = close_times_.find(NodeId{member.server()});
    return entry != close_times_.end() && entry->second > time;
  });
}

bool ServerMonitor::is_unreachable(NodeId server) {
  if (!peers_.is_unreachable(server)) {
    return false;
  }
  peers_.watch_peer(server);
  return true;
}

bool ServerMonitor::is_slow(NodeId server) const {
  return std::ranges::binary_search(slow_servers_, server) &&
         loop_.get_time() - policy_time_ < kHealthPolicyLifetime;
}

}  // namespace catena
