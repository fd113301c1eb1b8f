#include "config/liveness/server_health.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <tuple>
#include <vector>

#include "base/median.h"
#include "base/probe.h"
#include "config/liveness/health_machine.h"
#include "config/liveness/penalty.h"

namespace catena::config {
namespace {

constexpr std::size_t kRecentHeartbeatCount = 15;

constexpr Duration kLinkFailureWindow = 10s;  // Affects the choice of servers for this long.

// Returns `samples`.
const std::vector<Duration>& add_sample(std::vector<Duration>& samples, Duration sample) {
  if (samples.size() == kRecentHeartbeatCount) {
    samples.erase(samples.begin());
  }
  samples.push_back(sample);
  return samples;
}

// The peak at most doubles, so that one pause or partition does not lengthen the next verdict.
void record_heartbeat_delay(const ServerTable& table, ServerState& server, Duration delay) {
  const Duration timeout = table.options.failure_timeout;
  Duration& peak = server.peak_heartbeat_delay;
  const double decay = get_decay(table.get_time() - server.heartbeat_time, kNoiseWindow);
  peak = std::max(std::min(delay, std::clamp(2 * peak, timeout / 16, kMaxLoadDelay * timeout)),
                  from_seconds(to_seconds(peak) * decay));
  if (delay > 0ns) {  // Otherwise no reply has arrived since the previous heartbeat.
    server.usual_heartbeat_delay = find_median(add_sample(server.recent_heartbeat_delays, delay));
  }
}

Duration get_median_delay(const ServerTable& table, Duration ServerState::* delay) {
  std::vector<Duration> delays;
  for (const auto& [id, server] : table.servers) {
    if (is_reachable(server)) {
      delays.push_back(server.*delay);
    }
  }
  return find_median(std::move(delays));
}

bool is_recent(const LinkFailure& link, TimePoint now, Duration age) {
  return now - link.confirmation_time < age;
}

}  // namespace

ServerHealth::ServerHealth(EventLoop& loop, Transport& transport, const Catalog& catalog,
                           HealthListener& listener, AutomaticDrain::Host& drain_host)
    : table_{loop, transport, catalog, listener}, automatic_drain_(table_, drain_host) {
  for (const auto& [id, entry] : catalog.get_servers()) {
    ServerState& server = table_.add_server(entry);
    if (entry.record.mode() != proto::ServerRecord::REMOVED) {
      server.state = HealthState::kUnknown;
      table_.poll_server(server);  // It would look for a new leader only with its next heartbeat.
    }
  }
}

const ServerState* ServerHealth::find_server(NodeId id) const {
  const auto entry = table_.index.find(id);
  return entry == table_.index.end() ? nullptr : entry->second;
}

void ServerHealth::handle_mode_change(NodeId id) {
  ServerState& server = table_.get_server(id);
  if (server.record.drain_reason().empty()) {
    server.penalty = 0;
    server.hold_down_end = kDistantPast;
  }
  server.drain_blocker = {};
  table_.listener.handle_server_change(server);
}

void ServerHealth::discard_registration(NodeId id) {
  ServerState& server = table_.get_server(id);
  server.is_registered = false;
  change_state(table_, server, HealthEvent::kSilence);
}

void ServerHealth::check_servers(Duration delay, Duration backlog_delay) {
  // Heartbeats may be waiting to be read for as long as the leader itself is late (I9).
  recent_delay_ = std::max({delay, backlog_delay, recent_delay_ * 15 / 16});
  table_.heartbeat_delay = get_median_delay(table_, &ServerState::peak_heartbeat_delay);
  table_.usual_heartbeat_delay = get_median_delay(table_, &ServerState::usual_heartbeat_delay);
  table_.failure_timeout = table_.options.failure_timeout + (2 * recent_delay_) +
                           (kHeartbeatDelayFactor * table_.heartbeat_delay);
  const TimePoint now = table_.get_time();
  const Duration elapsed = now - std::exchange(check_time_, now);
  for (auto& [id, server] : table_.servers) {
    update_penalty(table_, server, elapsed);
  }
  outage_detector_.check_servers(delay, kHeartbeatDelayFactor * table_.heartbeat_delay);
  slow_server_detector_.classify_servers();
}

void ServerHealth::handle_heartbeat(NodeId id, proto::Heartbeat heartbeat) {
  ServerState& server = table_.get_server(id);
  const bool is_new_process = heartbeat.incarnation() != server.heartbeat.incarnation();
  const bool has_new_flags = heartbeat.is_stopping() != server.heartbeat.is_stopping() ||
                             heartbeat.is_disk_failed() != server.heartbeat.is_disk_failed();
  if (is_new_process) {
    if (heartbeat.incarnation() == server.previous_incarnation) {
      if (table_.get_time() - server.last_duplicate_time > kDuplicateProcessWindow) {
        server.first_duplicate_time = table_.get_time();
      }
      server.last_duplicate_time = table_.get_time();
    }
    server.previous_incarnation = server.heartbeat.incarnation();
    server.is_registered = false;
    server.timeout_clock = Duration::min();
  }
  // The clock of a suspended virtual machine stops.
  if (is_new_process || is_unreachable(server)) {
    server.recent_clock_offsets.clear();
  }
  // The first delay after a failure measures that failure.
  if (is_reachable(server)) {
    record_heartbeat_delay(table_, server, to_bounded_duration(heartbeat.response_delay_ns()));
    server.usual_disk_delay = find_median(
        add_sample(server.recent_disk_delays, to_bounded_duration(heartbeat.disk_delay_ns())));
  }
  slow_server_detector_.record_work(server, heartbeat);
  server.heartbeat = std::move(heartbeat);
  const Duration clock(server.heartbeat.clock_ns());
  server.clock_offset = std::ranges::min(
      add_sample(server.recent_clock_offsets, table_.get_time().time_since_epoch() - clock));
  server.is_connection_closed = false;
  outage_detector_.record_answer(server, TimePoint(clock + server.clock_offset));
  if (server.heartbeat.is_disk_hung()) {
    // Its replicas are out of reach, but not lost.
    mark_unreachable(server, "its disk hangs");
  } else if (!server.is_registered) {
    // A new leader cannot tell a restart from the end of a partition.
    if (server.previous_incarnation == 0) {
      hold_down_after_silence(table_, server);
    }
    server.heartbeat_time = table_.get_time();
    if (is_new_process) {
      apply_event(table_, server, HealthEvent::kRestart);
    }
  } else if (is_unreachable(server) && clock < server.timeout_clock) {
    // It was sent before the verdict, and the server may have failed since.
    count_probe("config.outdated_heartbeat_ignored");
  } else if (table_.transport.connect(server.id, Lane::kBulk)) {
    // Commands need the bulk lane, which may outlast a partition as a half-open connection.
    hold_down_after_silence(table_, server);
    server.heartbeat_time = table_.get_time();
    apply_event(table_, server, HealthEvent::kContact);
  }
  if (has_new_flags) {
    table_.listener.handle_server_change(server);
  } else {
    table_.listener.handle_server_update(server);
  }
}

void ServerHealth::handle_relayed_heartbeat(NodeId id, Duration clock) {
  if (find_server(id) != nullptr) {
    ServerState& server = table_.get_server(id);
    // The offset is unknown until the leader has heard the server's current process.
    outage_detector_.record_relay(
        server, server.recent_clock_offsets.empty()
                    ? table_.get_time()
                    : std::min(TimePoint(clock + server.clock_offset), table_.get_time()));
  }
}

void ServerHealth::handle_registered(NodeId id) {
  ServerState& server = table_.get_server(id);
  server.is_registered = true;
  if (is_reachable(server) || server.is_connection_closed) {
    table_.listener.handle_server_change(server);
  } else {
    apply_event(table_, server, HealthEvent::kContact);
  }
}

void ServerHealth::handle_connection_closed(NodeId id) {
  ServerState& server = table_.get_server(id);
  server.is_connection_closed = true;
  // After a long silence TCP has given up, which adds no evidence in a congested zone.
  if (table_.get_time() - server.heartbeat_time < 2 * table_.options.failure_timeout) {
    mark_unreachable(server, "connection closed");
  }
}

void ServerHealth::mark_unreachable(ServerState& server, std::string_view cause) {
  if (!is_unreachable(server)) {
    spdlog::info("{} is unreachable: {}", server.id, cause);
    apply_event(table_, server, HealthEvent::kSilence);
  }
}

void ServerHealth::evict_server(NodeId id, std::string reason) {
  ServerState& server = table_.get_server(id);
  if (!is_held_down(server)) {
    count_probe("config.server_evicted");
    penalize_server(table_, server, kEvictionPenalty, std::move(reason));
  }
}

// A link that answers at times is overloaded (I9), so its next failure starts from zero. One that
// fails in one direction still answers at one end.
void ServerHealth::handle_working_link(NodeId reporter, NodeId peer) {
  auto& link_failures = table_.get_server(reporter).link_failures;
  const auto entry = link_failures.find(peer);
  if (entry == link_failures.end()) {
    return;
  }
  LinkFailure& link = entry->second;
  if (std::exchange(link.is_reported_by_both, false)) {
    link.last_reporter = peer;
  } else if (link.last_reporter == reporter) {
    link.last_report_time = kDistantPast;
  }
  table_.get_server(peer).link_failures[reporter] = link;
}

void ServerHealth::handle_link_failure(NodeId reporter, NodeId peer, TimePoint stall_start_time) {
  ServerState& first = table_.get_server(reporter);
  ServerState& second = table_.get_server(peer);
  if (reporter == peer || !is_commandable(first) || !is_commandable(second)) {
    return;
  }
  const TimePoint now = table_.get_time();
  const Duration timeout = table_.failure_timeout;
  LinkFailure& link = first.link_failures[peer];
  // No chain has left the link before a confirmation. So if the reported stalls have ended and this
  // one began later, the link has worked in between, although no report has said so.
  const bool is_new_stall =
      link.confirmation_time < link.first_report_time &&
      stall_start_time > link.last_report_time + table_.options.failure_timeout;
  if (is_new_stall || now - link.last_report_time > 4 * timeout) {
    link.first_report_time = now;
    link.is_reported_by_both = false;
  } else if (link.last_reporter != reporter) {
    link.is_reported_by_both = true;
  }
  link.last_report_time = now;
  link.last_reporter = reporter;
  // A peer that has crashed answers no probe either, and sends no further heartbeat. After a
  // zone-wide silence, a connection may stay in exponential backoff for as long again. In a
  // congested zone, the report may be as late as a heartbeat.
  const Duration confirmation_delay = timeout + (2 * get_noise_delay()) + table_.heartbeat_delay;
  if (link.confirmation_time >= link.first_report_time ||
      second.heartbeat_time > link.first_report_time + confirmation_delay) {
    link.confirmation_time = now;
  }
  second.link_failures[reporter] = link;
}

NodeId ServerHealth::find_half_connected_server(std::span<const NodeId> servers, NodeId required,
                                                std::span<const NodeId> gateway_suspects) const {
  const TimePoint now = table_.get_time();
  NodeId worst = NodeId::kNone;
  std::tuple<int, int, bool, std::int64_t, std::size_t, bool> worst_rank;
  for (const NodeId server : servers) {
    int chain_count = 0;
    int zone_count = 0;
    bool is_reported = false;  // A server that hears nobody would have reported several links.
    for (const auto& [peer, link] : table_.get_server(server).link_failures) {
      chain_count += static_cast<int>(is_recent(link, now, 2 * table_.failure_timeout) &&
                                      std::ranges::count(servers, peer) != 0);
      zone_count += static_cast<int>(is_recent(link, now, kLinkFailureWindow));
      is_reported |= link.last_reporter == peer && is_recent(link, now, kLinkFailureWindow);
    }
    // Otherwise the two ends of a link would take turns, each with its own short hold-downs.
    const std::int64_t eviction_count =
        std::llround(table_.get_server(server).penalty / (kEvictionPenalty + 1));
    // The links of one faulty server are confirmed one after the other.
    const std::size_t reported_count = count_reported_links(table_.get_server(server));
    const bool is_suspect = std::ranges::count(gateway_suspects, server) != 0;
    if (const std::tuple rank(chain_count, zone_count, is_suspect, eviction_count, reported_count,
                              is_reported);
        server != required && chain_count != 0 && rank >= worst_rank) {
      worst = server;
      worst_rank = rank;
    }
  }
  return worst;
}

ServerList ServerHealth::list_unlinked_servers(NodeId server) const {
  ServerList peers;
  for (const auto& [peer, link] : table_.get_server(server).link_failures) {
    if (is_recent(link, table_.get_time(), kLinkFailureWindow)) {
      peers.push_back(peer);
    }
  }
  return peers;
}

std::size_t ServerHealth::count_reported_links(const ServerState& server) const {
  return std::ranges::count_if(server.link_failures, [this](const auto& entry) {
    return table_.get_time() - entry.second.last_report_time < kLinkFailureWindow;
  });
}

}  // namespace catena::config
