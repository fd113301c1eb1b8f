#pragma once

#include <string>

#include "config/liveness/server_table.h"

// Each server has one penalty, which every verdict raises and which decays while the server takes
// part in chains. It decides for how long the server joins no chain, and when it is replaced.

namespace catena::config {

inline constexpr double kSlownessPenalty = 4;  // And 1 for each second that the slowness lasts.
inline constexpr double kEvictionPenalty = 8;
inline constexpr double kReplacementPenalty = 48;

// Keeps `server` from joining chains. Only the first verdict of a hold-down adds `amount`.
void penalize_server(ServerTable& table, ServerState& server, double amount, std::string reason);
// For a server that was reachable. Failures alone never lead to a replacement.
void penalize_failure(ServerState& server);
// Holds down a server that returns from one of several recent failures.
void hold_down_if_flapping(ServerTable& table, ServerState& server);
// Call it before a heartbeat updates `heartbeat_time`. Applies if requests have waited for
// `server`.
void hold_down_after_silence(ServerTable& table, ServerState& server);
// Lets the penalty grow or decay for `elapsed`, and ends the hold-down when it is due.
void update_penalty(ServerTable& table, ServerState& server, Duration elapsed);

}  // namespace catena::config
