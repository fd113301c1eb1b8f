#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/ids.h"
#include "config/metadata/records.pb.h"

namespace catena::config {

struct ServerEntry {
  proto::ServerRecord record;
  std::string host_group;  // Equal for the servers of one host.
};

// Gives one host_group to the servers that a shared host name or IP address connects: a host may
// have several addresses, and the inventory may give no name. Returns the
// servers whose group has changed.
std::vector<NodeId> assign_host_groups(std::map<NodeId, ServerEntry>& servers);

}  // namespace catena::config
