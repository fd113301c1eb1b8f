#include "config/liveness/outage_detector.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <iterator>
#include <ranges>

#include "base/probe.h"
#include "config/liveness/health_machine.h"
#include "wire/message_type.h"

namespace catena::config {
namespace {

constexpr int kRegistrationTimeoutFactor = 3;  // In failure timeouts.
constexpr int kPollTimeoutDivisor = 6;         // Of the failure timeout.
// A repeated poll makes TCP resend a lost one before its retransmission timeout.
constexpr int kPollsPerTimeout = 5;
// A verdict ignores one late answer, or one late loss, for this many silent servers.
constexpr std::size_t kServersPerOutlier = 20;
// Long silences are an overload if one has just ended for this many that continue.
constexpr std::size_t kServersPerReturn = 4;

// Returns the time since which servers in two domains have had no answer for the leader, after an
// observer has lost them for `min_silence`. Returns kNever if there are none.
TimePoint find_outage_start(const ServerTable& table, Duration min_silence) {
  const ServerState* first = nullptr;
  TimePoint start_time = kNever;
  for (const auto& [id, server] : table.servers) {
    if (is_unreachable(server) || server.observed_silence < min_silence) {
      continue;
    }
    if (first != nullptr && server.domain != first->domain) {
      start_time = std::min(start_time, std::max(first->poll_time, server.poll_time));
    }
    if (first == nullptr || server.poll_time < first->poll_time) {
      first = &server;
    }
  }
  return start_time;
}

// A fault may reach its servers one after the other. Returns the time by which observers had lost
// nearly all of those that are lost now, and have not answered a poll from before `poll_deadline`.
TimePoint find_last_loss(const ServerTable& table, TimePoint poll_deadline) {
  std::vector<TimePoint> times;
  for (const auto& [id, server] : table.servers) {
    if (!is_unreachable(server) && server.observed_silence > 0ns &&
        server.poll_time <= poll_deadline) {
      times.push_back(server.poll_time);
    }
  }
  std::ranges::sort(times, std::greater());
  return times.at(times.size() / kServersPerOutlier);
}

Duration get_poll_timeout(const ServerTable& table) {
  return table.options.failure_timeout / kPollTimeoutDivisor;
}

std::size_t count_late_answers_after(const ServerTable& table, TimePoint time) {
  return std::ranges::count_if(table.servers | std::views::values, [&](const ServerState& server) {
    return server.late_answer_time > time;
  });
}

// Servers that an overload has reached together also read their polls together, and leave a gap.
bool were_most_recently_late(const ServerTable& table, const std::vector<ServerState*>& servers) {
  const std::size_t late_count = std::ranges::count_if(servers, [&](const ServerState* server) {
    return server->late_answer_time > server->poll_time - table.failure_timeout;
  });
  return 2 * late_count > servers.size();
}

// The timeouts of one fault are a heartbeat interval apart, and a little more.
Duration get_timeout_spread(const ServerTable& table) { return table.options.failure_timeout / 3; }

TimePoint get_contact_time(const ServerState& server) {
  return std::max(server.heartbeat_time, server.pong_time);
}

// Returns whether only the path from `server` to the leader is silent, for no longer than load can
// explain.
bool is_heard_by_follower(const ServerTable& table, const ServerState& server) {
  const TimePoint now = table.get_time();
  return is_reachable(server) && !is_suspected(server) &&
         now - table.failure_timeout < server.relay_time &&
         now - (kMaxLoadDelay * table.options.failure_timeout) < server.heartbeat_time;
}

// After an election a server first has to find the leader.
TimePoint get_first_contact_time(const ServerTable& table) {
  return table.catalog.start_time + (table.options.failure_timeout / 2);
}

void record_send_time(const ServerTable& table, ServerState& server, TimePoint send_time) {
  const TimePoint deadline = table.get_time() - table.options.failure_timeout;
  if (is_reachable(server) && server.send_time < deadline && send_time >= deadline) {
    server.long_silence_end_time = table.get_time();
  }
  server.send_time = std::max(server.send_time, send_time);
}

// An overload delays single hosts by chance, but not much of the zone at the same moment.
bool is_mass_outage(const ServerTable& table, const std::vector<ServerState*>& servers) {
  const auto is_starved = [&](const ServerState* server) {
    return table.overload_delay > 0ns && table.has_late_heartbeats(*server);
  };
  absl::btree_set<NodeId> domains;
  for (const ServerState* server : servers) {
    domains.insert(server->domain);
  }
  return kLocalFaultDivisor * servers.size() > table.servers.size() && domains.size() > 2 &&
         !std::ranges::all_of(servers, is_starved);
}

}  // namespace

void OutageDetector::handle_report(const proto::HealthReport& report) {
  for (const proto::PeerLag& peer : report.peers()) {
    const auto entry = table_.index.find(NodeId{peer.server()});
    const Duration silence = to_bounded_duration(peer.silence_ns());
    // If the leader has heard the server since, only the observer's link has failed.
    if (entry == table_.index.end() || silence == 0ns || is_unreachable(*entry->second) ||
        table_.get_time() - silence < get_contact_time(*entry->second)) {
      continue;
    }
    ServerState& server = *entry->second;
    server.observed_silence = std::max(server.observed_silence, silence);
    if (!server.is_poll_pending) {
      table_.poll_server(server);
    }
  }
}

void OutageDetector::record_relay(ServerState& server, TimePoint send_time) const {
  server.relay_time = table_.get_time();
  record_send_time(table_, server, send_time);
}

void OutageDetector::record_answer(ServerState& server, TimePoint send_time) const {
  record_send_time(table_, server, send_time);
  server.observed_silence = 0ns;
  if (std::exchange(server.is_poll_pending, false) && !is_unreachable(server) &&
      table_.get_time() - server.poll_time > get_poll_timeout(table_) / 2) {
    server.late_answer_time = table_.get_time();
  }
}

void OutageDetector::record_pong(ServerState& server) const {
  count_probe("config.outage_disproved_by_ping");
  server.pong_time = table_.get_time();
  record_answer(server, server.ping_time);
}

void OutageDetector::check_servers(Duration own_delay, Duration heartbeat_allowance) {
  first_check_time_ = std::min(first_check_time_, table_.get_time());
  check_polls(own_delay, heartbeat_allowance);
  check_timeouts(heartbeat_allowance);
}

bool OutageDetector::is_silent(const ServerState& server, TimePoint time) const {
  return time - std::max(server.heartbeat_time, get_first_contact_time(table_)) >
         table_.failure_timeout;
}

// Returns how much longer than the timeout load may silence `server`. Its own heartbeats show that
// seconds before the guests' latency does. A silence from before the verdict on a mass outage is
// more likely a late part of that.
Duration OutageDetector::get_load_delay(const ServerState& server) const {
  const Duration own_delay =
      kHeartbeatDelayFactor * (server.peak_heartbeat_delay - table_.heartbeat_delay);
  return std::max(server.send_time < mass_verdict_time_ ? 0ns : table_.overload_delay,
                  std::min(own_delay, table_.options.failure_timeout));
}

OutageDetector::ServerPointers OutageDetector::list_timed_out_servers() const {
  const auto get_time = [&](const ServerState& server) {
    return table_.get_time() - get_load_delay(server);
  };
  // Without a common verdict, the first changes would choose members that are about to time out,
  // and would have to be repeated.
  const bool has_timeout = std::ranges::any_of(table_.servers, [&](const auto& entry) {
    return is_reachable(entry.second) && is_silent(entry.second, get_time(entry.second)) &&
           !is_heard_by_follower(table_, entry.second);
  });
  const Duration advance = has_timeout ? get_timeout_spread(table_) : 0ns;
  ServerPointers servers;
  for (auto& [id, server] : table_.servers) {
    const TimePoint time = get_time(server);
    const bool is_registration_overdue =
        is_unknown(server) &&
        time - server.liveness_time > kRegistrationTimeoutFactor * table_.failure_timeout;
    if (!is_unreachable(server) && (is_silent(server, time + advance) || is_registration_overdue) &&
        !is_heard_by_follower(table_, server)) {
      servers.push_back(&server);
    }
  }
  return servers;
}

// Returns the servers of which no replica has heard a message from the last `min_silence`. One that
// arrives late does not show that its sender has survived a fault.
OutageDetector::ServerPointers OutageDetector::list_unheard_servers(Duration min_silence) const {
  ServerPointers servers;
  for (auto& [id, server] : table_.servers) {
    if (!is_unreachable(server) && std::max(server.send_time, get_first_contact_time(table_)) <
                                       table_.get_time() - min_silence) {
      servers.push_back(&server);
    }
  }
  return servers;
}

// Returns the least silence of the servers of a mass outage, if there is one. Late heartbeats
// silence single servers by chance, so their allowance applies only while such silences keep
// ending.
std::optional<Duration> OutageDetector::find_mass_silence(Duration heartbeat_allowance) const {
  const Duration timeout = table_.failure_timeout - heartbeat_allowance;
  const Duration spread = get_timeout_spread(table_);
  const ServerPointers servers = list_unheard_servers(timeout + spread);
  if (!is_mass_outage(table_, servers)) {
    return std::nullopt;
  }
  const std::size_t return_count =
      std::ranges::count_if(table_.servers | std::views::values, [&](const ServerState& server) {
        return table_.get_time() - timeout < server.long_silence_end_time;
      });
  if (kServersPerReturn * return_count < servers.size()) {
    return timeout;
  }
  return is_mass_outage(table_, list_unheard_servers(table_.failure_timeout + spread))
             ? std::optional(table_.failure_timeout)
             : std::nullopt;
}

void OutageDetector::check_timeouts(Duration heartbeat_allowance) {
  ServerPointers servers = list_timed_out_servers();
  const std::optional<Duration> mass_silence =
      is_mass_outage(table_, servers) ? table_.failure_timeout - get_timeout_spread(table_)
                                      : find_mass_silence(heartbeat_allowance);
  // A server that the verdict omits would end the exclusion with its own.
  if (mass_silence) {
    std::ranges::copy(list_unheard_servers(*mass_silence), std::back_inserter(servers));
    std::ranges::sort(servers, {}, &ServerState::id);
    servers.erase(std::ranges::unique(servers).begin(), servers.end());
  }
  const std::size_t lost_count = std::ranges::count_if(servers, [this](const ServerState* server) {
    return is_suspected(*server) || server->observed_silence >= table_.tolerance;
  });
  if (!servers.empty()) {
    declare_outage(servers, 2 * lost_count > servers.size());
  }
}

void OutageDetector::check_polls(Duration own_delay, Duration heartbeat_allowance) {
  const TimePoint now = table_.get_time();
  const TimePoint start_time = find_outage_start(table_, 1ns);
  if (start_time == kNever) {
    previous_noise_ = table_.noise;
    previous_allowance_ = heartbeat_allowance;
    peak_own_delay_ = 0ns;
    return;
  }
  // The time that a new leader took to load its state precedes the wait.
  peak_own_delay_ = now == first_check_time_ ? 0ns : std::max(peak_own_delay_, own_delay);
  const Duration base_timeout = get_poll_timeout(table_);
  const Duration poll_interval = base_timeout / kPollsPerTimeout;
  // A noisy zone always has some brief silences, for which the leader would poll without end. Its
  // verdict needs a long one, and at the maximum tolerance the heartbeats give it as early.
  if (now - start_time < poll_interval || 2 * table_.tolerance >= table_.options.failure_timeout ||
      find_outage_start(table_, std::max<Duration>(2 * (table_.tolerance - base_timeout), 1ns)) ==
          kNever) {
    return;
  }
  // The leader may have sent a poll late, and the zone's links may delay its answer.
  const Duration allowance = peak_own_delay_ + previous_allowance_;
  const TimePoint loss_time = find_last_loss(table_, now - std::min(poll_interval, allowance));
  ServerPointers servers;
  TimePoint poll_time =
      std::max(start_time + poll_interval,
               first_check_time_);  // Since then, each of `servers` has had a pending poll.
  for (auto& [id, server] : table_.servers) {
    if (is_unreachable(server) || get_contact_time(server) >= std::max(start_time, loss_time) ||
        is_heard_by_follower(table_, server)) {
      continue;
    }
    if (!server.is_poll_pending || (now - server.last_poll_time >= poll_interval &&
                                    now - server.poll_time < 2 * base_timeout)) {
      table_.poll_server(server);
    }
    servers.push_back(&server);
    poll_time = std::max(poll_time, server.poll_time);
  }
  // The leader may have yet to read the answers of `own_delay`.
  const Duration wait = now - own_delay - poll_time;
  const Duration ping_timeout = poll_interval / 2;
  const Duration timeout = std::max(base_timeout, (base_timeout / 2) + allowance) +
                           (is_mass_outage(table_, servers) ? 0ns : table_.overload_delay);
  // In an overload, and after a blip, answers still arrive. An outage leaves a gap.
  if (wait < timeout - ping_timeout ||
      kServersPerOutlier * count_late_answers_after(table_, now - own_delay - (wait / 2)) >=
          servers.size() ||
      were_most_recently_late(table_, servers) ||
      find_outage_start(table_, 2 * std::max(table_.tolerance, previous_noise_)) == kNever ||
      !confirm_by_ping(servers, now - own_delay - ping_timeout)) {
    return;
  }
  count_probe("config.outage_found_by_poll");
  spdlog::info("polls are unanswered for {:.0f} ms, with allowance={:.0f}ms noise={:.0f}ms",
               1000 * to_seconds(now - start_time), 1000 * to_seconds(allowance),
               1000 * to_seconds(previous_noise_));
  declare_outage(servers, true);
}

// A connection that has lost a poll or a heartbeat may stay silent after the fault has ended, until
// it retransmits. The bulk lane has rarely lost anything. Returns whether each of `servers` was
// pinged by `deadline`.
bool OutageDetector::confirm_by_ping(const ServerPointers& servers, TimePoint deadline) {
  bool is_confirmed = true;
  for (ServerState* server : servers) {
    if (server->ping_time < server->poll_time) {
      server->ping_time = table_.get_time();
      table_.transport.send(server->id, Lane::kBulk, MessageType::kPing, {});
    }
    is_confirmed &= server->ping_time <= deadline;
  }
  return is_confirmed;
}

void OutageDetector::declare_outage(const ServerPointers& servers, bool is_confirmed) {
  if (is_mass_outage(table_, servers)) {
    mass_verdict_time_ = table_.get_time();
  }
  std::vector<NodeId> ids;
  for (ServerState* server : servers) {
    count_probe("config.server_timed_out");
    spdlog::info("{} is unreachable: timeout", server->id);
    ids.push_back(server->id);
    if (is_reachable(*server)) {
      server->timeout_clock = table_.get_time().time_since_epoch() - server->clock_offset;
    }
    change_state(table_, *server, HealthEvent::kSilence);
    if (is_confirmed) {
      change_state(table_, *server, HealthEvent::kLag);
    }
  }
  spdlog::info("the outage has server_count={} is_confirmed={}", ids.size(), is_confirmed);
  if (is_confirmed) {
    // Their lag is explained, and must not hide a slow server among the others.
    table_.noise = std::min(table_.noise, previous_noise_);
  }
  table_.listener.handle_outage(ids, is_confirmed);
  for (const ServerState* server : servers) {
    table_.listener.handle_server_change(*server);
  }
}

}  // namespace catena::config
