#include "config/liveness/penalty.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/probe.h"
#include "config/liveness/health_machine.h"
#include "health/report_timing.h"

namespace catena::config {
namespace {

constexpr double kFlappingPenalty = 2.5 * kVerdictPenalty;
constexpr double kMaxPenalty = 64;  // Failures alone reach half of it.
constexpr Duration kPenaltyWindow = 180s;
// Of timely probes, before a slow server returns. In a longer one, any server has a late probe.
constexpr Duration kMaxTestDuration = 4s;

void extend_hold_down(const ServerTable& table, ServerState& server,
                      Duration limit = Duration::max()) {
  const double ratio = server.penalty / kEvictionPenalty;
  server.hold_down_end = std::max(server.hold_down_end,
                                  table.get_time() + std::min(from_seconds(ratio * ratio), limit));
}

// A hold-down outlasts a failure.
bool has_hold_down(const ServerTable& table, const ServerState& server) {
  return is_held_down(server) || table.get_time() < server.hold_down_end;
}

void start_hold_down(const ServerTable& table, ServerState& server, double amount,
                     std::string reason) {
  if (!has_hold_down(table, server)) {
    server.penalty = std::min(server.penalty + amount, kMaxPenalty);
    spdlog::info("{} joins no chain for now, with penalty={:.0f}: {}", server.id, server.penalty,
                 reason);
    extend_hold_down(table, server);
  }
  server.hold_down_reason = std::move(reason);
}

}  // namespace

void penalize_server(ServerTable& table, ServerState& server, double amount, std::string reason) {
  start_hold_down(table, server, amount, std::move(reason));
  apply_event(table, server, HealthEvent::kPenalty);
}

void penalize_failure(ServerState& server) {
  server.penalty =
      std::max(server.penalty, std::min(server.penalty + kVerdictPenalty, kMaxPenalty / 2));
}

bool check_hold_down_on_return(const ServerTable& table, ServerState& server) {
  if (server.penalty > kFlappingPenalty) {
    count_probe("config.flapping_server_held_down");
    start_hold_down(table, server, 0, "it has failed repeatedly");
    extend_hold_down(table, server);
  }
  return has_hold_down(table, server);
}

void hold_down_after_silence(ServerTable& table, ServerState& server) {
  const Duration silence = table.get_time() - server.heartbeat_time;
  if (is_suspected(server) && silence > table.failure_timeout) {
    penalize_server(table, server, 0, "its connections may still be in backoff");
    server.hold_down_end = std::max(
        server.hold_down_end, table.get_time() + std::min(silence, kMaxRetransmissionInterval));
  }
}

void update_penalty(ServerTable& table, ServerState& server, Duration elapsed) {
  if (server.state == HealthState::kSlow) {
    server.penalty = std::min(server.penalty + to_seconds(elapsed), kMaxPenalty);
    extend_hold_down(table, server, kMaxTestDuration);
  } else if (table.get_time() >= server.hold_down_end) {
    server.penalty *= get_decay(elapsed, kPenaltyWindow);
    server.is_tested = false;
    apply_event(table, server, HealthEvent::kHoldDownEnd);
  }
}

}  // namespace catena::config
