#pragma once

#include "config/catalog/zone.h"
#include "config/common/admin_operation.h"

// The operator requests that only read. What an operator can change is reported as it is committed,
// because a leader that fails loses the rest. Health, chains and usage are the leader's own view.

namespace catena::config {

using VolumeNames = decltype(Zone::volume_names);

// The parts of the answers that depend only on records, which every replica has.
Result<VolumeId> find_volume_id(const VolumeNames& names, const std::string& name);
admin::VolumeInfo describe_committed_volume(const ReplicaContext& replica, VolumeId id);
admin::ServerInfo describe_server_record(const proto::ServerRecord& record);
void count_server_record(const proto::ServerRecord& record, admin::ClusterStatus& status);
void describe_recovery_settings(const RecoverySettings& settings,
                                const proto::ClusterRecord& cluster,
                                admin::ClusterStatus::Recovery& recovery);
// `select_spec` returns null for a volume that the page omits.
admin::Response list_volume_page(
    const VolumeNames& names, const admin::ListVolumesRequest& request,
    const std::function<const proto::VolumeSpec*(VolumeId)>& select_spec,
    const std::function<admin::VolumeInfo(VolumeId)>& describe_entry);

Result<VolumeState*> find_named_volume(Zone& zone, const std::string& name);
// Returns the number of full members that are reachable.
std::size_t count_copies(Zone& zone, const VolumeState& volume);

admin::VolumeInfo describe_volume(Zone& zone, const VolumeState& volume);
admin::ServerInfo describe_server(Zone& zone, const proto::ServerRecord& record,
                                  const ServerState& server);

AdminResult show_volume(Zone& zone, const admin::VolumeName& request);
AdminResult explain_volume(Zone& zone, const admin::VolumeName& request);
admin::Response list_volumes(Zone& zone, const admin::ListVolumesRequest& request);
admin::Response list_servers(Zone& zone);
admin::Response get_status(Zone& zone, const admin::StatusRequest& request);

}  // namespace catena::config
