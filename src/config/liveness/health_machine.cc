#include "config/liveness/health_machine.h"

#include <algorithm>
#include <array>

#include "config/liveness/penalty.h"

namespace catena::config {
namespace {

using enum HealthState;
using enum HealthEvent;

struct Transition {
  HealthState state;
  HealthEvent event;
  HealthState next_state;
};

// clang-format off
constexpr auto kTransitions = std::to_array<Transition>({
    {kUnknown,     kContact,     kHealthy},
    {kUnknown,     kSilence,     kUnreachable},
    {kHealthy,     kRestart,     kUnknown},
    {kHealthy,     kSilence,     kUnreachable},
    {kHealthy,     kLag,         kSlow},
    {kHealthy,     kPenalty,     kHeldDown},
    {kHeldDown,    kRestart,     kUnknown},
    {kHeldDown,    kSilence,     kUnreachable},
    {kHeldDown,    kLag,         kSlow},
    {kHeldDown,    kHoldDownEnd, kHealthy},
    {kSlow,        kRestart,     kUnknown},
    {kSlow,        kSilence,     kFailed},
    {kSlow,        kLagEnd,      kHeldDown},
    {kUnreachable, kContact,     kHealthy},
    {kUnreachable, kLag,         kFailed},
    {kFailed,      kContact,     kHealthy},
});
// clang-format on

void discard_link_failures(ServerTable& table, ServerState& server) {
  for (const auto& [peer, link] : std::exchange(server.link_failures, {})) {
    table.get_server(peer).link_failures.erase(server.id);
  }
}

}  // namespace

HealthState get_next_state(HealthState state, HealthEvent event) {
  const auto* transition = std::ranges::find_if(kTransitions, [&](const Transition& entry) {
    return entry.state == state && entry.event == event;
  });
  return transition == kTransitions.end() ? state : transition->next_state;
}

bool change_state(ServerTable& table, ServerState& server, HealthEvent event) {
  const HealthState next_state = get_next_state(server.state, event);
  if (next_state == server.state) {
    return false;
  }
  const bool was_reachable = is_reachable(server);
  server.state = next_state;
  if (event == kRestart || event == kContact || event == kSilence) {
    server.liveness_time = table.get_time();
  }
  if (was_reachable && !is_reachable(server)) {
    server.failure_time = table.get_time();
    server.lag_start_time = kNever;  // A lag after its return has not lasted since the failure.
    penalize_failure(server);
  }
  if (event == kSilence) {
    discard_link_failures(table, server);
  } else if (event == kContact && check_hold_down_on_return(table, server)) {
    server.state = get_next_state(server.state, kPenalty);
  }
  table.is_policy_outdated |= is_suspected(server)
                                  ? table.suspected_servers.insert(server.id).second
                                  : table.suspected_servers.erase(server.id) != 0;
  return true;
}

void apply_event(ServerTable& table, ServerState& server, HealthEvent event) {
  if (!change_state(table, server, event)) {
    return;
  }
  if (event == kPenalty || event == kLagEnd) {
    table.listener.handle_server_update(server);
  } else {
    table.listener.handle_server_change(server);
  }
}

}  // namespace catena::config
