#pragma once

#include "config/api/admin_context.h"
#include "config/api/request_target.h"
#include "config/common/admin_operation.h"

// The operator requests that change volumes.

namespace catena::config {

inline constexpr Duration kDeliveryTimeout = 1s;  // For members and gateways to catch up.

// Asks for a working chain. Returns false until 8 s after `start_time`, and then an error that
// names `effect`.
Result<bool> wait_for_chain(const AdminContext& context, const VolumeState& volume,
                            TimePoint start_time, std::string_view effect);

// Returns the existing volumes that `target` names.
std::vector<VolumeId> list_target_volumes(const Catalog& catalog, const RequestTarget& target);

Result<AdminOperation> start_volume_creation(const AdminContext& context,
                                             admin::CreateVolumeRequest request,
                                             const std::optional<proto::VolumeParent>& parent = {});
Result<AdminOperation> start_volume_deletion(const AdminContext& context,
                                             admin::DeleteVolumeRequest request);
Result<AdminOperation> start_volume_update(const AdminContext& context,
                                           const admin::UpdateVolumeRequest& request);
Result<AdminOperation> start_volume_attachment(const AdminContext& context,
                                               const admin::AttachVolumeRequest& request);
Result<AdminOperation> start_volume_handover(const AdminContext& context,
                                             const admin::AttachVolumeRequest& request);
Result<AdminOperation> confirm_witness(const AdminContext& context,
                                       const admin::ConfirmWitnessRequest& request);

// Fails if one of the volumes has a client, or may have one.
Status check_detached(const ZoneView& zone, const std::vector<VolumeId>& ids);

}  // namespace catena::config
