#pragma once

#include "config/api/admin_context.h"
#include "config/api/request_progress.h"

namespace catena::config {

// The operator requests that resume a volume whose chain cannot prove that it has every write.
Result<AdminOperation> confirm_witness(const AdminContext& context,
                                       const admin::ConfirmWitnessRequest& request,
                                       const SharedProgress& progress);
Result<AdminOperation> start_volume_salvage(const AdminContext& context,
                                            const admin::SalvageVolumeRequest& request,
                                            const SharedProgress& progress);

}  // namespace catena::config
