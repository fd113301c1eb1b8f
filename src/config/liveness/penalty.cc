#include "config/liveness/penalty.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "base/probe.h"

namespace catena::config {
namespace {

constexpr double kFailurePenalty = 4;
constexpr double kFlappingPenalty = 2.5 * kFailurePenalty;
constexpr double kMaxFailurePenalty = 32;
constexpr double kMaxPenalty = 64;
constexpr double kOneSecondPenalty = 8;  // A hold-down grows with the square of the penalty.
constexpr Duration kPenaltyWindow = 180s;
// Of timely probes, before a slow server returns. In a longer one, any server has a late probe.
constexpr Duration kMaxTestDuration = 4s;
// A connection whose packets are lost backs off until it times out, and its successor then does.
constexpr Duration kMaxConnectionBackoff = 3s;

void extend_hold_down(const ServerTable& table, ServerState& server,
                      Duration limit = Duration::max()) {
  const double ratio = server.penalty / kOneSecondPenalty;
  server.is_held_down = true;
  server.hold_down_end = std::max(server.hold_down_end,
                                  table.get_time() + std::min(from_seconds(ratio * ratio), limit));
}

}  // namespace

void penalize_server(ServerTable& table, ServerState& server, double amount, std::string reason) {
  if (!server.is_held_down) {
    server.penalty = std::min(server.penalty + amount, kMaxPenalty);
    spdlog::info("{} joins no chain for now, with penalty={:.0f}: {}", server.id, server.penalty,
                 reason);
    extend_hold_down(table, server);
    table.listener.handle_server_update(server);
  }
  server.hold_down_reason = std::move(reason);
}

void penalize_failure(ServerState& server) {
  server.penalty =
      std::max(server.penalty, std::min(server.penalty + kFailurePenalty, kMaxFailurePenalty));
}

void hold_down_if_flapping(ServerTable& table, ServerState& server) {
  if (server.penalty > kFlappingPenalty) {
    count_probe("config.flapping_server_held_down");
    penalize_server(table, server, 0, "it has failed repeatedly");
    extend_hold_down(table, server);
  }
}

void hold_down_after_silence(ServerTable& table, ServerState& server) {
  const Duration silence = table.get_time() - server.heartbeat_time;
  if (server.is_slow && silence > table.failure_timeout) {
    penalize_server(table, server, 0, "its connections may still be in backoff");
    server.hold_down_end =
        std::max(server.hold_down_end, table.get_time() + std::min(silence, kMaxConnectionBackoff));
  }
}

void update_penalty(ServerTable& table, ServerState& server, Duration elapsed) {
  if (server.is_slow && is_commandable(server)) {
    server.penalty = std::min(server.penalty + to_seconds(elapsed), kMaxPenalty);
    extend_hold_down(table, server, kMaxTestDuration);
  } else if (!server.is_held_down) {
    server.penalty *= std::exp(-to_seconds(elapsed) / to_seconds(kPenaltyWindow));
  } else if (table.get_time() >= server.hold_down_end) {
    server.is_held_down = false;
    server.is_tested = false;
    table.listener.handle_server_change(server);
  }
}

}  // namespace catena::config
