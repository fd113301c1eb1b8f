#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "config/catalog/zone.h"
#include "config/common/admin_operation.h"

// A volume that is being filled, for example by an import, has a temporary name that no request can
// choose. It gets its final name in one commit, so no interruption leaves partial content under it.
namespace catena::config {

// Returns for example "disk+incomplete-00000000000004d2".
std::string make_incomplete_name(std::string_view final_name, std::uint64_t request_id);
bool is_incomplete_name(std::string_view name);

// Fails if `final_name` is taken. Otherwise deletes the unattached incomplete volumes that requests
// other than `request_id` created for it.
Status prepare_incomplete_volume(Zone& zone, const std::string& final_name,
                                 std::uint64_t request_id);
// Returns whether a server that a rebuild has missed may know that `volume` was completed.
bool may_be_complete(const Zone& zone, const VolumeState& volume);
// Renames the incomplete `volume` to `final_name`, which must be free. The caller writes it.
void set_final_name(Zone& zone, VolumeState& volume, const std::string& final_name);
// Gives the incomplete volume its final name.
AdminResult complete_volume(Zone& zone, const admin::VolumeName& request);

}  // namespace catena::config
