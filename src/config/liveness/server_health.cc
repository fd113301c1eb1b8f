#include "config/liveness/server_health.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <tuple>
#include <vector>

#include "base/median.h"
#include "base/probe.h"
#include "config/chains/dropped_replicas.h"
#include "config/liveness/penalty.h"

namespace catena::config {
namespace {

// In failure timeouts.
constexpr int kRegistrationTimeoutFactor = 3;
constexpr int kMaxHeartbeatDelay = 4;
// Saturated links lose packets, so the timeout grows with the delay that most heartbeats have.
constexpr int kHeartbeatDelayFactor = 4;
constexpr double kHeartbeatDelayDecay = 1 - (1.0 / 28);  // For each heartbeat.

constexpr Duration kLinkFailureMemory = 10s;  // Affects the choice of servers for this long.
constexpr Duration kMaxLinkDelay = 1min;
constexpr Duration kAvoidanceDuration = 3s;
constexpr Duration kStallEvaluationInterval = 200ms;
constexpr double kRepeatedEvaluationsPerSecond = 5000;

// The peak at most doubles, so that one pause or partition does not lengthen the next verdict.
void record_heartbeat_delay(ServerState& server, std::uint64_t delay_ns, Duration failure_timeout) {
  Duration& peak = server.peak_heartbeat_delay;
  const Duration limit =
      std::clamp(2 * peak, failure_timeout / 16, kMaxHeartbeatDelay * failure_timeout);
  peak = std::max(Duration(std::min<std::uint64_t>(delay_ns, limit.count())),
                  from_seconds(to_seconds(peak) * kHeartbeatDelayDecay));
}

Duration get_median_heartbeat_delay(const Zone& zone) {
  std::vector<Duration> delays;
  for (const auto& [id, server] : zone.servers) {
    if (server.liveness == Liveness::kReachable) {
      delays.push_back(server.peak_heartbeat_delay);
    }
  }
  return find_median(std::move(delays));
}

bool is_recent(const LinkFailure& link, TimePoint now, Duration age) {
  return now - link.confirmation_time < age;
}

}  // namespace

FailureDetector::FailureDetector(Zone& zone)
    : zone_(zone),
      lag_judge_(zone),
      check_time_(zone.get_time()),
      evaluation_tokens_(kRepeatedEvaluationsPerSecond, kRepeatedEvaluationsPerSecond / 4,
                         zone.get_time()) {}

void FailureDetector::check_servers(Duration delay) {
  // Heartbeats may be waiting to be read for as long as the leader itself is late (I9).
  recent_delay_ = std::max(delay, recent_delay_ * 15 / 16);
  heartbeat_delay_ = get_median_heartbeat_delay(zone_);
  zone_.failure_timeout = zone_.options.failure_timeout + (2 * recent_delay_) +
                          (kHeartbeatDelayFactor * heartbeat_delay_);
  const TimePoint now = zone_.get_time();
  const Duration elapsed = now - std::exchange(check_time_, now);
  // The timeouts of one fault are a heartbeat interval apart. Without a common verdict, the first
  // changes would choose members that are about to time out, and would have to be repeated.
  const bool has_timeout = std::ranges::any_of(zone_.servers, [&](const auto& entry) {
    return entry.second.liveness == Liveness::kReachable && is_silent(entry.second, now);
  });
  const Duration advance = has_timeout ? zone_.options.failure_timeout / 3 : 0ns;
  for (auto& [id, server] : zone_.servers) {
    update_penalty(zone_, server, elapsed);
    const bool is_registration_overdue =
        server.liveness == Liveness::kUnknown &&
        now - server.liveness_time > kRegistrationTimeoutFactor * zone_.failure_timeout;
    if (is_silent(server, now + advance) || is_registration_overdue) {
      set_liveness(server, Liveness::kUnreachable);
    }
  }
  lag_judge_.judge_servers();
}

bool FailureDetector::is_silent(const ServerState& server, TimePoint time) const {
  // After an election a server first has to find the leader.
  return time - server.heartbeat_time > zone_.failure_timeout &&
         time - zone_.start_time > zone_.failure_timeout + zone_.options.failure_timeout / 2;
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
  // The first delay after a failure measures that failure.
  if (server.liveness == Liveness::kReachable) {
    record_heartbeat_delay(server, heartbeat.response_delay_ns(), zone_.options.failure_timeout);
  }
  lag_judge_.record_work(server, heartbeat);
  server.heartbeat = std::move(heartbeat);
  server.is_connection_closed = false;
  if (server.heartbeat.is_disk_hung()) {
    // Its replicas are out of reach, but not lost.
    set_liveness(server, Liveness::kUnreachable);
  } else if (!server.is_registered) {
    server.heartbeat_time = zone_.get_time();
    if (is_new_process && server.liveness == Liveness::kReachable) {
      set_liveness(server, Liveness::kUnknown);
    }
  } else if (zone_.transport.connect(server.id, Lane::kBulk)) {
    // Commands need the bulk lane, which may outlast a partition as a half-open connection.
    hold_down_after_silence(zone_, server);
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
  // After a long silence TCP has given up, which adds no evidence in a congested zone.
  if (zone_.get_time() - server.heartbeat_time < 2 * zone_.options.failure_timeout) {
    set_liveness(server, Liveness::kUnreachable);
  }
}

void FailureDetector::set_liveness(ServerState& server, Liveness liveness) {
  const Liveness previous = std::exchange(server.liveness, liveness);
  if (previous == liveness) {
    return;
  }
  server.liveness_time = zone_.get_time();
  if (previous == Liveness::kReachable) {
    server.failure_time = zone_.get_time();
    penalize_failure(server);
  }
  if (liveness == Liveness::kUnreachable) {
    const char* cause = server.heartbeat.is_disk_hung() ? "its disk hangs" : "timeout";
    spdlog::info("{} is unreachable: {}", server.id,
                 server.is_connection_closed ? "connection closed" : cause);
    for (const auto& [peer, link] : std::exchange(server.link_failures, {})) {
      zone_.get_server(peer).link_failures.erase(server.id);
    }
  } else {
    lag_judge_.forget_server(server);
  }
  if (liveness == Liveness::kReachable) {
    hold_down_if_flapping(zone_, server);
  }
  zone_.handle_server_change(server);
}

void FailureDetector::evict_server(ServerState& server, std::string reason) {
  if (!server.is_held_down) {
    count_probe("config.server_evicted");
    penalize_server(zone_, server, kEvictionPenalty, std::move(reason));
  }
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
  stall.link_delay =
      std::max(stall.link_delay,
               Duration(std::min<std::uint64_t>(report.link_delay_ns(), kMaxLinkDelay.count())));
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
  if ((!volume.change || volume.change->is_delegated) && now >= stall.evaluation_time &&
      admit_evaluation(volume, now)) {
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
                               const ServerState& server =
                                   zone_.get_server(NodeId{member.server()});
                               return !is_commandable(server) || server.is_slow;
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
    } else if (!volume.is_sealed && link != link_failures.end()) {
      // A link that answers at times is overloaded (I9), so its next failure starts from zero. One
      // that fails in one direction still answers at one end. The members of a sealed chain do not
      // monitor each other.
      if (std::exchange(link->second.is_reported_by_both, false)) {
        link->second.last_reporter = peer;
      } else if (link->second.last_reporter == reporter) {
        link->second.last_report_time = kDistantPast;
      }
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
    link.is_reported_by_both = false;
  } else if (link.last_reporter != reporter) {
    link.is_reported_by_both = true;
  }
  link.last_report_time = now;
  link.last_reporter = reporter;
  // A peer that has crashed answers no probe either, and sends no further heartbeat. After a
  // zone-wide silence, a connection may stay in exponential backoff for as long again.
  if (link.confirmation_time >= link.first_report_time ||
      second.heartbeat_time > link.first_report_time + timeout + (2 * get_noise_delay())) {
    link.confirmation_time = now;
  }
  second.link_failures[reporter] = link;
}

NodeId FailureDetector::find_half_connected_server(std::span<const NodeId> servers,
                                                   NodeId required) const {
  const TimePoint now = zone_.get_time();
  NodeId worst = NodeId::kNone;
  std::tuple<int, int, std::int64_t, std::size_t, bool> worst_rank;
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
    const std::int64_t eviction_count =
        std::llround(zone_.get_server(server).penalty / (kEvictionPenalty + 1));
    // The links of one faulty server are confirmed one after the other.
    const std::size_t reported_count = count_reported_links(zone_.get_server(server));
    if (const std::tuple rank(chain_count, zone_count, eviction_count, reported_count, is_accused);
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

std::size_t FailureDetector::count_reported_links(const ServerState& server) const {
  return std::ranges::count_if(server.link_failures, [this](const auto& entry) {
    return zone_.get_time() - entry.second.last_report_time < kLinkFailureMemory;
  });
}

void avoid_server(Zone& zone, VolumeState& volume, NodeId server) {
  std::erase_if(volume.avoided_servers,
                [&](const AvoidedServer& avoided) { return avoided.server == server; });
  volume.avoided_servers.push_back({server, zone.get_time() + kAvoidanceDuration});
}

}  // namespace catena::config
