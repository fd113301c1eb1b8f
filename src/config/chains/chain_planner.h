#pragma once

#include <optional>
#include <string>

#include "config/chains/chain_table.h"

// Decides when a volume needs a chain change that cannot wait for the recovery scheduler: its
// first activation, waiting I/O, a member that stops gracefully, a resize, or an abandoned change.
// No function here changes any state; urgent_change.h executes the plans.

namespace catena::config {

enum class MemberState : std::uint8_t {
  kUnknown,      // Its server has not registered yet.
  kUnreachable,  // It may still be active.
  kLost,         // Its disk is gone.
  kInactive,     // Restarted or sealed: only a chain change activates it.
  kPrepared,     // Waits for the Activate of the last active epoch.
  kActive,
};

MemberState get_member_state(const ChainTable& chains, const VolumeState& volume,
                             const proto::Member& member);

struct ChainPlan {
  std::optional<PlannedChain> members;  // Of the change to start now.
  bool is_new_placement = false;        // They replace those of a volume that was never active.
  std::string blocker;                  // If not empty, why a change that is needed is impossible.
  bool is_unblocked = false;            // The chain works, so an earlier blocker is void.
  ServerList status_requests;
  TimePoint wakeup_time = kNever;  // When to plan again.
};

ChainPlan plan_chain_change(const ChainTable& chains, const VolumeState& volume);

// Returns the reachable members of a stalled chain that its next change would keep.
ServerList list_stall_suspects(const ChainTable& chains, const VolumeState& volume);
// Returns whether I/O waits for the running change of `volume`, and that for a slow server which a
// new plan would omit.
bool is_change_stalled_by_slow_server(const ChainTable& chains, const VolumeState& volume);
// Returns whether `server` holds a stalled volume that the leader cannot resume with the servers
// that it hears.
bool is_needed_by_stalled_chain(const ChainTable& chains, NodeId server);
// Returns the member without which `servers` cannot serve I/O, or kNone.
NodeId find_required_member(const VolumeState& volume, const ServerList& servers);

// Returns whether the stopping `server` should keep running, to leave one of its chains first.
bool has_pending_handover(const ChainTable& chains, const ServerState& server);
// Returns whether a change runs, or a stopping server waits for one.
bool has_unfinished_changes(const ChainTable& chains);

}  // namespace catena::config
