#pragma once

#include "config/chains/chain_table.h"

// The leader as the host of a ChangeCoordinator: it sends the commands, abandons a change whose
// servers fail, revokes leases or waits for them, and commits the decision.

namespace catena::config {

// Returns whether the last activation is committed and no change runs or has just failed.
bool can_start_change(const ChainTable& chains, const VolumeState& volume);
// Requires can_start_change, and at least two `members`, all commandable.
void start_change(ChainTable& chains, VolumeState& volume, const PlannedChain& members);
// Takes the running change as far as the reports allow, or abandons it.
void advance_change(ChainTable& chains, VolumeState& volume);
// Ends the running change, if any, without an activation.
void cancel_change(ChainTable& chains, VolumeState& volume);
// Like cancel_change. The next change starts after `retry_delay` at the earliest.
void abandon_change(ChainTable& chains, VolumeState& volume, Duration retry_delay);
// Ends the running change, if any, and makes `decision` the last active epoch. The caller writes
// the record.
void finish_change(ChainTable& chains, VolumeState& volume, proto::ChainDecision decision);
// Abandons the running change, whose new member `server` cannot prepare it. `unreachable_source` is
// kNone unless that is the cause.
void handle_member_failure(ChainTable& chains, VolumeState& volume, const ServerState& server,
                           NodeId unreachable_source, bool is_out_of_space);

Epoch allocate_epoch(ChainTable& chains, VolumeState& volume);
// Describes the running change for a member that may run it.
proto::DelegatedChange make_delegation(const ChainTable& chains, const VolumeState& volume);

void handle_seal_report(ChainTable& chains, VolumeState& volume, const ServerState& server,
                        const proto::SealReport& report);
void handle_prepare_report(ChainTable& chains, VolumeState& volume, const ServerState& server,
                           const proto::PrepareReport& report);
void handle_lease_revocation_reply(ChainTable& chains, const LeaseRevocation& revocation);

// Returns whether the unanswered commands of `volume` are to be sent now, and has the volume
// evaluated when they are to be sent next.
bool check_resend_timer(ChainTable& chains, VolumeState& volume);
// Makes the next check_resend_timer succeed.
void reset_resend_timer(VolumeState& volume);

}  // namespace catena::config
