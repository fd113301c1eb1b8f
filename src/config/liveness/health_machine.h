#pragma once

#include "config/liveness/server_table.h"

// The state machine of failure detection. The detectors only raise its events, and nothing else
// changes ServerState.state.

namespace catena::config {

enum class HealthEvent : std::uint8_t {
  kRestart,      // A heartbeat names a new process.
  kContact,      // The registered process has sent a heartbeat.
  kSilence,      // The leader has lost the server.
  kLag,          // Gateways or other servers find it late or silent.
  kLagEnd,       // They no longer do.
  kPenalty,      // A hold-down starts.
  kHoldDownEnd,  // It has run out.
};

// Returns `state` if `event` has no effect in it.
HealthState get_next_state(HealthState state, HealthEvent event);

// Returns whether the state has changed. The caller then tells the listener.
bool change_state(ServerTable& table, ServerState& server, HealthEvent event);
// Does both.
void apply_event(ServerTable& table, ServerState& server, HealthEvent event);

}  // namespace catena::config
