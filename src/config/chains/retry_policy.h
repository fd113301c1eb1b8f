// When the leader repeats commands and chain changes. Only this file depends on
// RecoverySettings::is_plain_retry_enabled, which replaces each delay by a short, fixed one.
#pragma once

#include "config/chains/chain_table.h"

namespace catena::config {

// Returns the time until the commands that are sent now for `volume` are repeated.
Duration take_resend_delay(ChainTable& chains, VolumeState& volume);
// Returns whether the current phase of `change` has lasted longer than `timeout`.
bool has_phase_timed_out(const ChainTable& chains, const ChainChange& change, Duration timeout);
// Returns the time until a change that has timed out starts again.
Duration take_restart_delay(ChainTable& chains, VolumeState& volume);

}  // namespace catena::config
