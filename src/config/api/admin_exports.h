#pragma once

#include "config/api/admin_context.h"
#include "config/api/request_progress.h"

// The requests that change a volume's NVMe exports. They are part of its spec, so the gateways and
// the chain learn them, and a rebuild recovers them.
namespace catena::config {

Result<AdminOperation> start_nvme_export_creation(const AdminContext& context,
                                                  const admin::CreateNvmeExportRequest& request);
// Succeeds also if the export does not exist, once no deleted export can write any more.
Result<AdminOperation> start_nvme_export_deletion(const AdminContext& context,
                                                  const admin::DeleteNvmeExportRequest& request,
                                                  const SharedProgress& progress);

}  // namespace catena::config
