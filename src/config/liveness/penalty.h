#pragma once

#include <string>

#include "config/liveness/server_table.h"

// Each server has one penalty, which every verdict raises and which decays while the server takes
// part in chains. It decides for how long the server joins no chain, and when it is replaced.

namespace catena::config {

// For a failure or a lag. Each second that the lag lasts adds 1.
inline constexpr double kVerdictPenalty = 4;
// It is also that of a hold-down of 1 s. A hold-down grows with the square of the penalty.
inline constexpr double kEvictionPenalty = 8;
inline constexpr double kReplacementPenalty = 48;

// Keeps `server` from joining chains. Only the first verdict of a hold-down adds `amount`.
void penalize_server(ServerTable& table, ServerState& server, double amount, std::string reason);
// For a server that was reachable. Failures alone never lead to a replacement.
void penalize_failure(ServerState& server);
// Returns whether `server`, which has just returned, is held down: since before its failure, or
// because that is one of several recent ones.
bool check_hold_down_on_return(const ServerTable& table, ServerState& server);
// Call it before a heartbeat updates `heartbeat_time`. Applies if requests have waited for
// `server`.
void hold_down_after_silence(ServerTable& table, ServerState& server);
// Lets the penalty grow or decay for `elapsed`, and ends the hold-down when it is due.
void update_penalty(ServerTable& table, ServerState& server, Duration elapsed);

}  // namespace catena::config
