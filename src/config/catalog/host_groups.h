#pragma once

#include <map>
#include <vector>

#include "config/catalog/zone_state.h"

namespace catena::config {

// Gives one host_group to the servers that a shared host name or IP address connects: a host may
// have several addresses, and a server that has not restarted may lack the name. Returns the
// servers whose group has changed.
std::vector<NodeId> assign_host_groups(std::map<NodeId, ServerState>& servers);

}  // namespace catena::config
