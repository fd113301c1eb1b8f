#pragma once

#include "config/common/admin_operation.h"
#include "config/status/zone_view.h"

// The operator requests that only read. What an operator can change is reported as it is committed,
// because a leader that fails loses the rest. Health, chains and usage are the leader's own view.

namespace catena::config {

// The parts of the answers that depend only on records, which every replica has.
admin::VolumeInfo describe_committed_volume(const ReplicaView& replica, VolumeId id);
admin::ServerInfo describe_server_record(const proto::ServerRecord& record);
void count_server_record(const proto::ServerRecord& record, admin::ClusterStatus& status);
void describe_recovery_settings(const RecoverySettings& settings,
                                const proto::ClusterRecord& cluster,
                                admin::ClusterStatus::Recovery& recovery);
admin::Response list_volume_page(const MetadataState& committed,
                                 const admin::ListVolumesRequest& request,
                                 const std::function<bool(VolumeId)>& is_selected,
                                 const std::function<admin::VolumeInfo(VolumeId)>& describe_entry);

// Returns the number of full members that are reachable.
std::size_t count_copies(const ZoneView& zone, const VolumeState& volume);

admin::VolumeInfo describe_volume(const ZoneView& zone, const VolumeState& volume);
admin::ServerInfo describe_server(const ZoneView& zone, const proto::ServerRecord& record,
                                  const ServerState& server);

AdminResult show_volume(const ZoneView& zone, const admin::VolumeName& request);
AdminResult explain_volume(const ZoneView& zone, const admin::VolumeName& request);
admin::Response list_volumes(const ZoneView& zone, const admin::ListVolumesRequest& request);
admin::Response list_servers(const ZoneView& zone);
admin::Response get_status(const ZoneView& zone, const admin::StatusRequest& request);

}  // namespace catena::config
