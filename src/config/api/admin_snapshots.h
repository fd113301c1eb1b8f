#pragma once

#include "config/api/admin_context.h"
#include "config/api/admin_volumes.h"
#include "config/api/request_progress.h"

// The operator's requests about snapshots and clones. `context` must outlive the operations.
namespace catena::config {

Result<AdminOperation> start_snapshot_creation(const AdminContext& context,
                                               const admin::CreateSnapshotRequest& request,
                                               const SharedProgress& progress);
AdminOperation start_snapshot_listing(const AdminContext& context,
                                      const admin::VolumeName& request);
Result<AdminOperation> start_snapshot_deletion(const AdminContext& context,
                                               const admin::DeleteSnapshotRequest& request,
                                               const SharedProgress& progress);
Result<AdminOperation> start_snapshot_revert(const AdminContext& context,
                                             const admin::RevertSnapshotRequest& request,
                                             const SharedProgress& progress);
Result<AdminOperation> start_volume_cloning(const AdminContext& context,
                                            const admin::CloneVolumeRequest& request,
                                            const SharedProgress& progress,
                                            const AdmissionCheck& check_admission);
AdminResult flatten_volume(const AdminContext& context, const admin::VolumeName& request);

// Completes a list of tenants from the committed state.
admin::Response add_snapshot_usage(const Catalog& catalog, admin::Response response);

}  // namespace catena::config
