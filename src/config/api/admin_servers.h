#pragma once

#include "config/catalog/zone.h"
#include "config/common/admin_operation.h"

// The operator requests that change servers and settings.

namespace catena::config {

AdminResult add_server(Zone& zone, const admin::AddServerRequest& request);
AdminResult drain_server(Zone& zone, const admin::ServerName& request);
AdminResult remove_server(Zone& zone, const admin::RemoveServerRequest& request);
AdminResult set_maintenance(Zone& zone, const admin::SetMaintenanceRequest& request);

admin::Response list_settings(const RecoverySettings& values);
AdminResult set_setting(Zone& zone, const std::string& key, const std::string& value);
AdminResult set_recovery_paused(Zone& zone, bool is_paused);

}  // namespace catena::config
