#pragma once

#include <cstdint>
#include <string>

#include "config/api/admin_context.h"
#include "config/common/admin_operation.h"

// The operator requests about incomplete volumes (catalog/volume_names.h).
namespace catena::config {

Status check_name_free(const ZoneView& zone, const std::string& name);

// Fails if `final_name` is taken. Otherwise deletes the unattached incomplete volumes that requests
// other than `request_id` created for it.
Status prepare_incomplete_volume(const AdminContext& context, const std::string& final_name,
                                 std::uint64_t request_id);
// Gives the incomplete volume its final name.
Result<AdminOperation> start_volume_completion(const AdminContext& context,
                                               const admin::VolumeName& request);

}  // namespace catena::config
