#pragma once

#include "config/admin_operation.h"
#include "config/zone.h"

// The operator requests that only read.

namespace catena::config {

Result<VolumeState*> find_named_volume(Zone& zone, const std::string& name);
// Returns the number of full members that are reachable.
std::size_t count_copies(Zone& zone, const VolumeState& volume);

admin::VolumeInfo describe_volume(Zone& zone, const VolumeState& volume);
admin::ServerInfo describe_server(Zone& zone, const ServerState& server);

AdminResult show_volume(Zone& zone, const admin::VolumeName& request);
AdminResult explain_volume(Zone& zone, const admin::VolumeName& request);
admin::Response list_volumes(Zone& zone, const admin::ListVolumesRequest& request);
admin::Response list_servers(Zone& zone);
admin::Response get_status(Zone& zone, const admin::StatusRequest& request);

}  // namespace catena::config
