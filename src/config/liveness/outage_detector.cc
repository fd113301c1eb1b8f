#include "config/liveness/outage_detector.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/probe.h"
#include "config/liveness/health_machine.h"

namespace catena::config {
namespace {

constexpr int kRegistrationTimeoutFactor = 3;  // In failure timeouts.
constexpr int kPollTimeoutDivisor = 6;         // Of the failure timeout.
// A repeated poll makes TCP resend a lost one before its retransmission timeout.
constexpr int kPollsPerTimeout = 5;
// A verdict ignores one late answer, or one late loss, for this many silent servers.
constexpr std::size_t kServersPerOutlier = 20;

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

}  // namespace

void OutageDetector::handle_report(const proto::HealthReport& report) {
  for (const proto::PeerLag& peer : report.peers()) {
    const auto entry = table_.index.find(NodeId{peer.server()});
    const Duration silence = to_bounded_duration(peer.silence_ns());
    // If the leader has heard the server since, only the observer's link has failed.
    if (entry == table_.index.end() || silence == 0ns || is_unreachable(*entry->second) ||
        table_.get_time() - silence < entry->second->heartbeat_time) {
      continue;
    }
    ServerState& server = *entry->second;
    server.observed_silence = std::max(server.observed_silence, silence);
    if (!server.is_poll_pending) {
      table_.poll_server(server);
    }
  }
}

void OutageDetector::record_heartbeat(ServerState& server) const {
  server.observed_silence = 0ns;
  if (std::exchange(server.is_poll_pending, false) && !is_unreachable(server) &&
      table_.get_time() - server.poll_time > get_poll_timeout(table_) / 2) {
    server.late_answer_time = table_.get_time();
  }
}

void OutageDetector::check_servers(Duration own_delay, Duration heartbeat_allowance) {
  first_check_time_ = std::min(first_check_time_, table_.get_time());
  check_polls(own_delay, heartbeat_allowance);
  check_timeouts();
}

bool OutageDetector::is_silent(const ServerState& server, TimePoint time) const {
  // After an election a server first has to find the leader.
  return time - server.heartbeat_time > table_.failure_timeout &&
         time - table_.catalog.start_time >
             table_.failure_timeout + table_.options.failure_timeout / 2;
}

void OutageDetector::check_timeouts() {
  const TimePoint now = table_.get_time();
  // The timeouts of one fault are a heartbeat interval apart. Without a common verdict, the first
  // changes would choose members that are about to time out, and would have to be repeated.
  const bool has_timeout = std::ranges::any_of(table_.servers, [&](const auto& entry) {
    return is_reachable(entry.second) && is_silent(entry.second, now);
  });
  const Duration advance = has_timeout ? table_.options.failure_timeout / 3 : 0ns;
  ServerPointers servers;
  std::size_t lost_count = 0;
  for (auto& [id, server] : table_.servers) {
    const bool is_registration_overdue =
        is_unknown(server) &&
        now - server.liveness_time > kRegistrationTimeoutFactor * table_.failure_timeout;
    if (!is_unreachable(server) && (is_silent(server, now + advance) || is_registration_overdue)) {
      servers.push_back(&server);
      lost_count += is_suspected(server) || server.observed_silence >= table_.tolerance ? 1 : 0;
    }
  }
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
  peak_own_delay_ = std::max(peak_own_delay_, own_delay);
  const Duration base_timeout = get_poll_timeout(table_);
  const Duration poll_interval = base_timeout / kPollsPerTimeout;
  if (now - start_time < poll_interval) {
    return;
  }
  const TimePoint loss_time = find_last_loss(table_, now - poll_interval);
  ServerPointers servers;
  TimePoint poll_time =
      std::max(start_time + poll_interval,
               first_check_time_);  // Since then, each of `servers` has had a pending poll.
  for (auto& [id, server] : table_.servers) {
    if (is_unreachable(server) || server.heartbeat_time >= std::max(start_time, loss_time)) {
      continue;
    }
    if (!server.is_poll_pending || (now - server.last_poll_time >= poll_interval &&
                                    now - server.poll_time < 2 * base_timeout)) {
      table_.poll_server(server);
    }
    servers.push_back(&server);
    poll_time = std::max(poll_time, server.poll_time);
  }
  // The leader may have sent a poll late, and may have yet to read the answers of `own_delay`.
  const Duration wait = now - own_delay - poll_time;
  const Duration allowance = peak_own_delay_ + previous_allowance_;
  // In an overload, and after a blip, answers still arrive. An outage leaves a gap.
  if (wait < std::max(base_timeout, (base_timeout / 2) + allowance) ||
      kServersPerOutlier * count_late_answers_after(table_, now - own_delay - (wait / 2)) >=
          servers.size() ||
      find_outage_start(table_, 2 * std::max(table_.tolerance, previous_noise_)) == kNever) {
    return;
  }
  count_probe("config.outage_found_by_poll");
  spdlog::info("polls are unanswered for {:.0f} ms, with allowance={:.0f}ms noise={:.0f}ms",
               1000 * to_seconds(now - start_time), 1000 * to_seconds(allowance),
               1000 * to_seconds(previous_noise_));
  declare_outage(servers, true);
}

void OutageDetector::declare_outage(const ServerPointers& servers, bool is_confirmed) {
  std::vector<NodeId> ids;
  for (ServerState* server : servers) {
    spdlog::info("{} is unreachable: timeout", server->id);
    ids.push_back(server->id);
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
