#pragma once

#include <optional>

#include "config/failure_detector.h"
#include "config/zone.h"

// Decides when a volume needs a chain change that cannot wait for the recovery scheduler: its
// first activation, waiting I/O, a member that stops gracefully, or an abandoned change.

namespace catena::config {

enum class MemberState : std::uint8_t {
  kUnknown,      // Its server has not registered yet.
  kUnreachable,  // It may still be active.
  kLost,         // Its disk is gone.
  kInactive,     // Restarted or sealed: only a chain change activates it.
  kPrepared,     // Waits for the Activate of the last active epoch.
  kActive,
};

MemberState get_member_state(Zone& zone, const VolumeState& volume, const proto::Member& member);

// Returns the members of the change that `volume` needs now, if any.
std::optional<PlannedChain> plan_chain_change(Zone& zone, FailureDetector& detector,
                                              VolumeState& volume);

// Chooses the servers of a volume that has never been active, and records them as its members.
Status place_new_volume(Zone& zone, proto::Volume& record);

// Returns whether the stopping `server` should keep running, to leave one of its chains first.
bool has_pending_handover(Zone& zone, const ServerState& server);

}  // namespace catena::config
