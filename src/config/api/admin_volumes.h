#pragma once

#include "config/catalog/zone.h"
#include "config/common/admin_operation.h"
#include "config/liveness/server_health.h"

// The operator requests that change volumes.

namespace catena::config {

// Has the chain repaired as if guest I/O waited for it.
void request_working_chain(Zone& zone, FailureDetector& detector, const VolumeState& volume,
                           TimePoint start_time);

// Returns the existing volumes that `request` would change.
std::vector<VolumeId> list_target_volumes(const Zone& zone, const admin::Request& request);

Result<AdminOperation> start_volume_creation(Zone& zone, admin::CreateVolumeRequest request);
Result<AdminOperation> start_volume_deletion(Zone& zone, admin::DeleteVolumeRequest request);
Result<AdminOperation> start_volume_update(Zone& zone, FailureDetector& detector,
                                           const admin::UpdateVolumeRequest& request);
Result<AdminOperation> start_volume_attachment(Zone& zone, FailureDetector& detector,
                                               const admin::AttachVolumeRequest& request);
Result<AdminOperation> confirm_witness(Zone& zone, FailureDetector& detector,
                                       const admin::ConfirmWitnessRequest& request);

}  // namespace catena::config
