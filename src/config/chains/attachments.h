#pragma once

#include <string>
#include <vector>

#include "config/catalog/zone.h"

// Where volumes are in use, and when the name of a deleted volume may be used again.
namespace catena::config {

// Notes the sessions in `status`, unless another replica has reported a later state of the log.
// A new fence goes into the volume's record, because the log can be rolled back.
void apply_session_report(Zone& zone, VolumeState& volume, const proto::ReplicaStatus& status);
// Returns the gateways that have a connection to the volume, or a session that is not fenced. A
// session outlasts its gateway's process and its connection to the config service.
std::vector<NodeId> list_attached_gateways(const Zone& zone, const VolumeState& volume);
// Fails if an unreachable gateway may have a client that the full session table has evicted, or
// one that only unreachable members know.
Status check_unreported_clients(const Zone& zone, const VolumeState& volume);

// Precedes the deletion. A gateway that is cut off from the config service can use the chain under
// its name until a member has deleted its replica, so the name stays reserved until then. Also
// records the name's history for its next volume.
void reserve_name(Zone& zone, VolumeState& volume);
// Returns false while a deleted volume reserves `name`, and fails once that has lasted for long
// since `start_time`.
Result<bool> is_name_released(Zone& zone, const std::string& name, TimePoint start_time);
// Continues in `spec` the history of its name, which the volume has just been given.
void take_name_history(Zone& zone, proto::VolumeSpec& spec);

}  // namespace catena::config
