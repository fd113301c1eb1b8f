#pragma once

#include "config/chains/chain_table.h"

// The leader's side of a chain change that the head of a working chain runs (ChangeRunner).
// The leader commits the new epoch afterwards, when a participant reports the decision.

namespace catena::config {

// Like start_change, but delegates the change if every member is active and one of them stays.
void start_background_change(ChainTable& chains, VolumeState& volume, const PlannedChain& members);
// Repeats the command, abandons the change, or takes it over from a head that makes no progress.
void advance_delegated_change(ChainTable& chains, VolumeState& volume);

// Remembers `decision` if it ends the last active epoch of `volume`.
void handle_decision(ChainTable& chains, VolumeState& volume, const proto::ChainDecision& decision);
// Commits the remembered decision. It must precede any other step of a change, whose witnesses
// would otherwise vouch for an epoch that has a successor.
void adopt_decision(ChainTable& chains, VolumeState& volume);

void handle_join_failure(ChainTable& chains, VolumeState& volume,
                         const proto::JoinFailure& failure);

}  // namespace catena::config
