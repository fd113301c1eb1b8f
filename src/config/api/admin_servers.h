#pragma once

#include "config/api/admin_context.h"
#include "config/common/admin_operation.h"

// The operator requests that change servers, gateways and settings.

namespace catena::config {

Result<const ServerState*> find_unremoved_server(const ZoneView& zone, const std::string& name);

AdminResult add_server(const AdminContext& context, const admin::AddServerRequest& request);
AdminResult drain_server(const AdminContext& context, const admin::ServerName& request);
AdminResult remove_server(const AdminContext& context, const admin::RemoveServerRequest& request);
AdminResult set_maintenance(const AdminContext& context,
                            const admin::SetMaintenanceRequest& request);
AdminResult remove_gateway(const AdminContext& context, const admin::GatewayName& request);

AdminResult set_setting(const AdminContext& context, const std::string& key,
                        const std::string& value);
AdminResult set_recovery_paused(const AdminContext& context, bool is_paused);

}  // namespace catena::config
