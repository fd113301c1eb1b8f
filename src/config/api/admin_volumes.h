#pragma once

#include <functional>

#include "config/api/admin_context.h"
#include "config/api/request_progress.h"
#include "config/common/admin_operation.h"

// The operator requests that create volumes and change their specs, and what the other requests
// about volumes share with them.

namespace catena::config {

inline constexpr Duration kDeliveryTimeout = 1s;  // For members and gateways to catch up.
inline constexpr Duration kProgressTimeout = 8s;
inline constexpr Duration kGatewayDiscoveryTime = 2s;  // After its start or an election.
// Bounds the work of one step, and the commits that an urgent chain change may wait behind.
inline constexpr std::size_t kMaxVolumesInProgress = 4096;

Result<NodeId> parse_gateway(const std::string& text);

// Fails for a deleted volume that is kept for its clones. An `id` of 0 accepts any volume of that
// name.
Result<const VolumeState*> find_visible_volume(const ZoneView& zone, const std::string& name,
                                               VolumeId id = 0);

// Asks for a working chain. Returns false until kProgressTimeout after `start_time`, and then
// kPending with a message that names `effect`.
Result<bool> wait_for_chain(const AdminContext& context, const VolumeState& volume,
                            TimePoint start_time, std::string_view effect);

// Repeats the checks that admitted a request. A creation calls it in the step that creates its
// first volume, because other requests may have reached a limit while it waited.
using AdmissionCheck = std::function<Status()>;

Result<AdminOperation> start_volume_creation(const AdminContext& context,
                                             admin::CreateVolumeRequest request,
                                             const SharedProgress& progress,
                                             AdmissionCheck check_admission,
                                             const std::optional<proto::VolumeParent>& parent = {});
Result<AdminOperation> start_volume_update(const AdminContext& context,
                                           const admin::UpdateVolumeRequest& request,
                                           const SharedProgress& progress);
Result<AdminOperation> start_volume_attachment(const AdminContext& context,
                                               const admin::AttachVolumeRequest& request,
                                               const SharedProgress& progress);

}  // namespace catena::config
