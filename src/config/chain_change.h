#pragma once

#include "config/failure_detector.h"
#include "config/zone.h"

// The procedure that takes a volume from its last active epoch to a new one: seal, check the
// witnesses, reconcile, prepare, wait for leases, and commit the activation.

namespace catena::config {

// Also false until the record of a new volume is committed.
bool is_activation_committed(const VolumeState& volume);
// Returns whether the last activation is committed and no change runs or has just failed.
bool can_start_change(const Zone& zone, const VolumeState& volume);
// Requires can_start_change, and at least two `members`, all commandable.
void start_change(Zone& zone, VolumeState& volume, const PlannedChain& members);
// Takes the running change as far as the reports allow, or abandons it.
void advance_change(Zone& zone, FailureDetector& detector, VolumeState& volume);
// Ends the running change, if any, without an activation.
void cancel_change(Zone& zone, VolumeState& volume);

void handle_seal_report(Zone& zone, VolumeState& volume, const ServerState& server,
                        const proto::SealReport& report);
void handle_prepare_report(Zone& zone, FailureDetector& detector, VolumeState& volume,
                           ServerState& server, const proto::PrepareReport& report);

// Returns whether the unanswered commands of `volume` are to be sent now, and has the volume
// evaluated when they are to be sent next.
bool check_resend_timer(Zone& zone, VolumeState& volume);
// Makes the next check_resend_timer succeed.
void reset_resend_timer(VolumeState& volume);

}  // namespace catena::config
