#include "config/failure_detector.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>
#include <vector>

#include "base/probe.h"
#include "config/dropped_replicas.h"

namespace catena::config {
namespace {

// In failure timeouts.
constexpr int kRegistrationTimeoutFactor = 3;
// A disk is slow if this fraction of recent heartbeats found a sync unfinished for kSlowSyncDelay.
// A hung disk reaches it after 7 heartbeats.
constexpr Duration kSlowSyncDelay = 200ms;
constexpr double kSlowDiskFraction = 0.2;
constexpr double kHeartbeatWeight = 1.0 / 28;
constexpr int kSlowDiskOutlierRatio = 8;
// An idle disk is no evidence of speed, and among slow disks the busiest one has a queue that
// multiplies its delay. Beside either, only a hung disk is an outlier.
constexpr Duration kFastSyncDelay = 50ms;
constexpr double kActiveDiskFraction = 0.1;
constexpr Duration kHungDiskDelay = 3s;
// A sync needs several iterations of the server's event loop, each of which may be late.
constexpr int kIterationsPerSync = 8;

// More than two recent round trips of this length show a saturated processor or network. The
// verdicts on such a server then wait for a multiple of its longest recent delay.
constexpr Duration kLateSampleDelay = 100ms;
constexpr double kCongestedFraction = 2 * kHeartbeatWeight;
constexpr int kCongestionDelayFactor = 16;
constexpr Duration kMaxCongestionDelay = 60s;
// Heartbeats have an established, busy connection, which recovers from a loss sooner than a link.
constexpr int kHeartbeatCongestionDivisor = 4;

// A hold-down lasts 2^exponent seconds. Readmitting an evicted server may stall I/O again.
constexpr int kMaxFlappingExponent = 4;
constexpr int kMinEvictionExponent = 2;
constexpr int kMaxEvictionExponent = 7;
constexpr int kFreeFailureCount = 2;          // A server that fails more often is flapping.
constexpr Duration kFailureMemory = 40s;      // Without a failure for this long it is stable.
constexpr Duration kLinkFailureMemory = 10s;  // Affects the choice of servers for this long.
constexpr Duration kAvoidanceDuration = 3s;
constexpr Duration kStallEvaluationInterval = 200ms;
constexpr double kRepeatedEvaluationsPerSecond = 5000;
constexpr double kEvictionsPerSecond = 0.1;
constexpr double kEvictionBurst = 2;

// A disturbance is a server that fails or returns, a confirmed link failure or an eviction. Each
// recent one beyond the free ones adds a failure timeout to the next verdict on a reachable server.
constexpr double kFreeDisturbanceCount = 4;
constexpr double kMaxDisturbanceCount = 12;
constexpr double kDisturbanceExpiriesPerSecond = 0.5;

void update_peak(Duration& peak, std::uint64_t sample_ns) {
  peak = std::max(Duration(sample_ns), from_seconds(to_seconds(peak) * (1 - kHeartbeatWeight)));
}

void update_fraction(double& fraction, bool sample) {
  fraction += kHeartbeatWeight * ((sample ? 1 : 0) - fraction);
}

// The peak at most doubles, so that one pause or partition does not lengthen the next verdict.
void update_history(DelayHistory& history, std::uint64_t sample_ns) {
  const Duration limit = 2 * std::max(history.peak, kLateSampleDelay);
  update_peak(history.peak, std::min<std::uint64_t>(sample_ns, limit.count()));
  update_fraction(history.late_fraction, Duration(sample_ns) > kLateSampleDelay);
}

void record_delays(ServerState& server, const proto::Heartbeat& heartbeat) {
  update_peak(server.peak_disk_delay, heartbeat.disk_delay_ns());
  update_peak(server.peak_scheduling_delay, heartbeat.scheduling_delay_ns());
  const bool is_slow = Duration(heartbeat.disk_delay_ns()) >
                       kSlowSyncDelay + (kIterationsPerSync * server.peak_scheduling_delay);
  update_fraction(server.slow_sync_fraction, is_slow);
  update_fraction(server.sync_fraction, heartbeat.has_synced_records());
  // The first samples after a failure measure that failure.
  if (server.liveness == Liveness::kReachable) {
    update_history(server.response_delays, heartbeat.response_delay_ns());
    update_history(server.hop_delays, heartbeat.hop_latency_ns());
  }
}

Duration to_congestion_delay(const DelayHistory& history) {
  return history.late_fraction > kCongestedFraction
             ? std::min(history.peak, kMaxCongestionDelay / kCongestionDelayFactor) *
                   kCongestionDelayFactor
             : 0ns;
}

// A few samples may miss the losses of one server, but not those of the whole zone.
Duration get_median_congestion_delay(const Zone& zone, DelayHistory ServerState::* history) {
  std::vector<Duration> delays;
  for (const auto& [id, server] : zone.servers) {
    if (server.liveness == Liveness::kReachable) {
      delays.push_back(to_congestion_delay(server.*history));
    }
  }
  if (delays.empty()) {
    return 0ns;
  }
  const auto median = delays.begin() + ((std::ssize(delays) - 1) / 2);
  std::ranges::nth_element(delays, median);
  return *median;
}

bool is_recent(const LinkFailure& link, TimePoint now, Duration age) {
  return now - link.confirmation_time < age;
}

}  // namespace

FailureDetector::FailureDetector(Zone& zone)
    : zone_(zone),
      evaluation_tokens_(kRepeatedEvaluationsPerSecond, kRepeatedEvaluationsPerSecond / 4,
                         zone.get_time()),
      eviction_tokens_(kEvictionsPerSecond, kEvictionBurst, zone.get_time()),
      stability_tokens_(kDisturbanceExpiriesPerSecond, kMaxDisturbanceCount, zone.get_time()) {
  stability_tokens_.fill();
  eviction_tokens_.fill();
}

void FailureDetector::count_disturbance() {
  const TimePoint now = zone_.get_time();
  stability_tokens_.consume(std::min(1.0, stability_tokens_.get_tokens(now)), now);
}

Duration FailureDetector::get_disturbance_delay() const {
  const double count = kMaxDisturbanceCount - stability_tokens_.get_tokens(zone_.get_time());
  return from_seconds(std::max(0.0, count - kFreeDisturbanceCount) *
                      to_seconds(zone_.options.failure_timeout));
}

Duration FailureDetector::get_congestion_delay(const ServerState& server) const {
  return std::max({to_congestion_delay(server.response_delays), median_response_congestion_,
                   to_congestion_delay(server.hop_delays), median_hop_congestion_});
}

void FailureDetector::check_servers(Duration delay) {
  // Heartbeats may be waiting to be read for as long as the leader itself is late (I9).
  recent_delay_ = std::max(delay, recent_delay_ * 15 / 16);
  zone_.failure_timeout = zone_.options.failure_timeout + 2 * recent_delay_;
  const TimePoint now = zone_.get_time();
  // The timeouts of one fault are a heartbeat interval apart. Without a common verdict, the first
  // changes would choose members that are about to time out, and would have to be repeated.
  const bool has_timeout = std::ranges::any_of(zone_.servers, [&](const auto& entry) {
    return entry.second.liveness == Liveness::kReachable && entry.second.timeout_extension == 0ns &&
           is_silent(entry.second, now);
  });
  for (auto& [id, server] : zone_.servers) {
    check_server(server, now,
                 has_timeout ? zone_.options.failure_timeout / 3 : -server.timeout_extension);
  }
  median_response_congestion_ = get_median_congestion_delay(zone_, &ServerState::response_delays);
  median_hop_congestion_ = get_median_congestion_delay(zone_, &ServerState::hop_delays);
}

Duration FailureDetector::get_timeout(const ServerState& server) const {
  return zone_.failure_timeout + std::min(Duration(server.heartbeat.scheduling_delay_ns()),
                                          zone_.options.failure_timeout / 2);
}

bool FailureDetector::is_silent(const ServerState& server, TimePoint time) const {
  const Duration timeout = get_timeout(server);
  // After an election a server first has to find the leader.
  return time - server.heartbeat_time > timeout &&
         time - zone_.start_time > timeout + zone_.options.failure_timeout / 2;
}

void FailureDetector::check_server(ServerState& server, TimePoint now, Duration advance) {
  if (server.is_held_down && now >= server.hold_down_end &&
      server.slow_sync_fraction < kSlowDiskFraction) {
    server.is_held_down = false;
    zone_.handle_server_change(server);
  }
  if (server.liveness == Liveness::kUnreachable) {
    return;
  }
  const bool is_registration_overdue =
      server.liveness == Liveness::kUnknown &&
      now - server.liveness_time > kRegistrationTimeoutFactor * get_timeout(server);
  if (is_silent(server, now + advance) || is_registration_overdue) {
    set_liveness(server, Liveness::kUnreachable);
  }
}

void FailureDetector::handle_heartbeat(ServerState& server, proto::Heartbeat heartbeat) {
  const bool is_new_process = heartbeat.incarnation() != server.heartbeat.incarnation();
  const bool has_new_flags = heartbeat.is_stopping() != server.heartbeat.is_stopping() ||
                             heartbeat.is_disk_failed() != server.heartbeat.is_disk_failed();
  if (is_new_process) {
    if (heartbeat.incarnation() == server.previous_incarnation) {
      if (zone_.get_time() - server.last_duplicate_time > kDuplicateProcessMemory) {
        server.first_duplicate_time = zone_.get_time();
      }
      server.last_duplicate_time = zone_.get_time();
    }
    server.previous_incarnation = server.heartbeat.incarnation();
    server.is_registered = false;
    server.commands.clear();
  }
  record_delays(server, heartbeat);
  // Fixed now, so that the load which a fault causes does not delay the verdict on that fault.
  server.timeout_extension =
      std::max(to_congestion_delay(server.response_delays), median_response_congestion_) /
      kHeartbeatCongestionDivisor;
  server.heartbeat = std::move(heartbeat);
  server.is_connection_closed = false;
  if (!server.is_registered) {
    server.heartbeat_time = zone_.get_time();
    if (is_new_process && server.liveness == Liveness::kReachable) {
      set_liveness(server, Liveness::kUnknown);
    }
  } else if (zone_.transport.connect(server.id, Lane::kBulk)) {
    // Commands need the bulk lane, which may outlast a partition as a half-open connection.
    server.heartbeat_time = zone_.get_time();
    set_liveness(server, Liveness::kReachable);
  }
  if (has_new_flags) {
    zone_.handle_server_change(server);
  } else {
    zone_.publish_server(server);
  }
}

void FailureDetector::handle_registered(ServerState& server) {
  server.is_registered = true;
  if (server.liveness == Liveness::kReachable || server.is_connection_closed) {
    zone_.handle_server_change(server);
  } else {
    set_liveness(server, Liveness::kReachable);
  }
}

void FailureDetector::handle_connection_closed(ServerState& server) {
  server.is_connection_closed = true;
  // After a long silence TCP has given up, which adds no evidence against a congested server.
  if (server.timeout_extension == 0ns ||
      !is_silent(server, zone_.get_time() - zone_.options.failure_timeout)) {
    set_liveness(server, Liveness::kUnreachable);
  }
}

void FailureDetector::set_liveness(ServerState& server, Liveness liveness) {
  const Liveness previous = std::exchange(server.liveness, liveness);
  if (previous == liveness) {
    return;
  }
  server.liveness_time = zone_.get_time();
  if (previous != Liveness::kUnknown && server.record.disk_id() != 0) {
    count_disturbance();
  }
  if (previous == Liveness::kReachable) {
    count_failure(server);
  }
  if (liveness == Liveness::kUnreachable) {
    spdlog::info("{} is unreachable: {}", server.id,
                 server.is_connection_closed ? "connection closed" : "timeout");
    for (const auto& [peer, link] : std::exchange(server.link_failures, {})) {
      zone_.get_server(peer).link_failures.erase(server.id);
    }
  } else if (liveness == Liveness::kReachable && server.recent_failure_count > kFreeFailureCount) {
    count_probe("config.flapping_server_held_down");
    start_hold_down(
        server, std::min(server.recent_failure_count - kFreeFailureCount - 1, kMaxFlappingExponent),
        "it is flapping");
  }
  zone_.handle_server_change(server);
}

void FailureDetector::count_failure(ServerState& server) {
  const TimePoint now = zone_.get_time();
  if (now - std::exchange(server.failure_time, now) > kFailureMemory) {
    server.recent_failure_count = 0;
  }
  ++server.recent_failure_count;
}

void FailureDetector::start_hold_down(ServerState& server, int exponent, std::string_view reason) {
  const std::chrono::seconds duration(1 << exponent);
  server.is_held_down = true;
  server.hold_down_end = std::max(server.hold_down_end, zone_.get_time() + duration);
  server.hold_down_reason = reason;
  spdlog::info("{} joins no chain for {} s: {}", server.id, duration.count(), reason);
}

void FailureDetector::evict_server(ServerState& server, std::string_view reason) {
  if (server.is_held_down) {
    return;
  }
  if (zone_.get_time() - server.hold_down_end > kFailureMemory) {
    server.recent_eviction_count = 0;
  }
  count_probe("config.server_evicted");
  count_disturbance();
  start_hold_down(
      server, std::min(kMinEvictionExponent + server.recent_eviction_count++, kMaxEvictionExponent),
      reason);
  zone_.publish_server(server);
}

bool FailureDetector::evict_if_slow(ServerState& server, std::span<const NodeId> members) {
  // The members persist the same records, so load delays all of them (I9).
  const Duration disk_delay =
      server.peak_disk_delay - (kIterationsPerSync * server.peak_scheduling_delay);
  const bool is_outlier =
      server.slow_sync_fraction >= kSlowDiskFraction &&
      std::ranges::all_of(members, [&](NodeId member) {
        const ServerState& peer = zone_.get_server(member);
        const bool is_fast =
            peer.sync_fraction >= kActiveDiskFraction && peer.peak_disk_delay < kFastSyncDelay;
        return member == server.id || disk_delay > (kSlowDiskOutlierRatio * peer.peak_disk_delay) +
                                                       (is_fast ? 0ns : kHungDiskDelay);
      });
  if (!is_outlier || (!server.is_held_down && !admit_slow_disk_eviction(server))) {
    return false;
  }
  evict_server(server, "its disk is slow");
  return true;
}

// Servers that share a disk or a host become slow together, and a chain has one member per rack.
bool FailureDetector::admit_slow_disk_eviction(const ServerState& server) {
  const TimePoint now = zone_.get_time();
  if (server.record.rack() == slow_rack_ && now < slow_rack_end_time_) {
    return true;
  }
  if (!eviction_tokens_.try_consume(1, now)) {
    return false;
  }
  slow_rack_ = server.record.rack();
  slow_rack_end_time_ = now + from_seconds(1 / kEvictionsPerSecond);
  return true;
}

void FailureDetector::handle_stall_report(NodeId reporter, VolumeState& volume,
                                          const proto::StalledVolume& report) {
  const TimePoint now = zone_.get_time();
  if (volume.record.volume().is_deleted()) {
    return;
  }
  const proto::Volume& record = volume.record.volume();
  const bool is_from_member = find_member(record, reporter) != nullptr;
  // A higher epoch is that of a delegated change, whose decision may never be reported.
  if (report.epoch() < record.epoch()) {
    if (get_role(reporter) == Role::kStorage) {
      seal_if_dropped(zone_, volume, zone_.get_server(reporter), report.epoch());
    }
    return;
  }
  Stall& stall = volume.stall;
  if (!is_stalled(volume, now)) {
    stall = {};
  }
  const Duration duration(std::min<std::uint64_t>(report.stalled_ns(), Duration(24h).count()));
  stall.start_time = std::max(now - duration, volume.activation_time);
  stall.report_time = now;
  stall.waiting_request_count =
      std::max(stall.waiting_request_count, report.waiting_request_count());
  stall.is_reported_by_member |= is_from_member;
  for (const std::uint32_t number : report.unreachable_servers()) {
    const NodeId suspect{number};
    if (find_member(record, suspect) == nullptr) {
      continue;
    }
    if (std::ranges::count(stall.suspects, suspect) == 0) {
      stall.suspects.push_back(suspect);
      stall.evaluation_time = now;
    }
  }
  if (is_from_member) {
    update_links(reporter, volume, report);
  }
  if (report.is_out_of_space() && is_from_member) {
    count_probe("config.member_out_of_space");
    avoid_server(zone_, volume, reporter);
  }
  if (!volume.change && now >= stall.evaluation_time && admit_evaluation(volume, now)) {
    stall.evaluation_time = now + kStallEvaluationInterval;
    zone_.queue.push(volume);
  }
}

// While a large fault is being detected, its stalls have nothing to decide. Evaluating each of them
// repeatedly would delay the leader, and with it the verdict.
bool FailureDetector::admit_evaluation(const VolumeState& volume, TimePoint now) {
  return volume.stall.evaluation_time == kDistantPast ||
         std::ranges::any_of(volume.record.volume().members(),
                             [&](const proto::Member& member) {
                               return !is_commandable(zone_.get_server(NodeId{member.server()}));
                             }) ||
         evaluation_tokens_.try_consume(1, now);
}

void FailureDetector::update_links(NodeId reporter, const VolumeState& volume,
                                   const proto::StalledVolume& report) {
  auto& link_failures = zone_.get_server(reporter).link_failures;
  for (const proto::Member& member : volume.record.volume().members()) {
    const NodeId peer{member.server()};
    const auto link = link_failures.find(peer);
    if (std::ranges::count(report.unreachable_servers(), member.server()) != 0) {
      handle_link_failure(reporter, peer);
    } else if (!volume.is_sealed && link != link_failures.end() &&
               link->second.last_reporter == reporter) {
      // A link that answers at times is overloaded (I9), so its next failure starts from zero. The
      // members of a sealed chain do not monitor each other.
      link->second.last_report_time = kDistantPast;
      zone_.get_server(peer).link_failures[reporter] = link->second;
    }
  }
}

void FailureDetector::handle_link_failure(NodeId reporter, NodeId peer) {
  ServerState& first = zone_.get_server(reporter);
  ServerState& second = zone_.get_server(peer);
  if (reporter == peer || !is_commandable(first) || !is_commandable(second)) {
    return;
  }
  const TimePoint now = zone_.get_time();
  const Duration timeout = zone_.failure_timeout;
  LinkFailure& link = first.link_failures[peer];
  if (now - link.last_report_time > 4 * timeout) {
    link.first_report_time = now;
  }
  link.last_report_time = now;
  link.last_reporter = reporter;
  // A peer that has crashed or is overloaded does not answer pings either (I9).
  const Duration scheduling_delay(
      std::max(first.heartbeat.scheduling_delay_ns(), second.heartbeat.scheduling_delay_ns()));
  const TimePoint lasting_time =
      link.first_report_time + timeout + std::min(2 * scheduling_delay, 4 * timeout);
  // An eviction causes new connections, whose load could make the next link fail.
  const bool is_confirmed = link.confirmation_time >= link.first_report_time;
  const bool is_known = is_confirmed || first.is_held_down || second.is_held_down;
  const Duration delay = std::max({is_known ? 0ns : get_disturbance_delay(),
                                   get_congestion_delay(first), get_congestion_delay(second)});
  if (is_confirmed || second.heartbeat_time > lasting_time + delay) {
    link.confirmation_time = now;
    if (!is_known) {
      count_disturbance();
    }
  }
  second.link_failures[reporter] = link;
}

NodeId FailureDetector::find_half_connected_server(std::span<const NodeId> servers,
                                                   NodeId required) {
  const TimePoint now = zone_.get_time();
  NodeId worst = NodeId::kNone;
  std::tuple<int, int, bool, bool> worst_rank;
  for (const NodeId server : servers) {
    int chain_count = 0;
    int zone_count = 0;
    bool is_accused = false;  // A server that hears nobody would have reported several links.
    for (const auto& [peer, link] : zone_.get_server(server).link_failures) {
      chain_count += static_cast<int>(is_recent(link, now, 2 * zone_.failure_timeout) &&
                                      std::ranges::count(servers, peer) != 0);
      zone_count += static_cast<int>(is_recent(link, now, kLinkFailureMemory));
      is_accused |= link.last_reporter == peer && is_recent(link, now, kLinkFailureMemory);
    }
    // Otherwise the two ends of a link would take turns, each with its own short hold-downs.
    const ServerState& state = zone_.get_server(server);
    const bool was_evicted =
        state.recent_eviction_count > 0 && now - state.hold_down_end <= kFailureMemory;
    if (const std::tuple rank(chain_count, zone_count, was_evicted, is_accused);
        server != required && chain_count != 0 && rank >= worst_rank) {
      worst = server;
      worst_rank = rank;
    }
  }
  return worst;
}

ServerList FailureDetector::list_unlinked_servers(NodeId server) const {
  ServerList peers;
  for (const auto& [peer, link] : zone_.get_server(server).link_failures) {
    if (is_recent(link, zone_.get_time(), kLinkFailureMemory)) {
      peers.push_back(peer);
    }
  }
  return peers;
}

bool is_congested(const ServerState& server) {
  return server.response_delays.late_fraction > kCongestedFraction;
}

void avoid_server(Zone& zone, VolumeState& volume, NodeId server) {
  std::erase_if(volume.avoided_servers,
                [&](const AvoidedServer& avoided) { return avoided.server == server; });
  volume.avoided_servers.push_back({server, zone.get_time() + kAvoidanceDuration});
}

}  // namespace catena::config
