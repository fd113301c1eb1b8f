#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/error.h"
#include "deploy/inventory.h"
#include "settings/node_config.h"

namespace catena {

// Binds a node id to a slot of a host, so that ids survive edits of the inventory.
struct NodeAssignment {
  NodeId id = NodeId::kNone;
  std::string host_name;
  std::string slot;  // "config", "gateway N", "server N" or a device path.
  // A storage server's ports, counted from 1 on its host. 0 in a file of version 0.2.0 or earlier.
  std::uint32_t port_number = 0;
  bool is_retired = false;  // It has left the inventory. Its id stays reserved.
};

struct PlannedNode {
  std::string host_name;
  std::string host_address;
  NodeConfig config;  // Without a cluster id. Paths are relative to the configuration file.
};

// Returns the configuration of every node of a valid `inventory`, and adds new nodes to
// `assignments`. Storage and gateway ids are never reused, and a server keeps its ports. A new
// config replica takes the id of the one that it replaces.
Result<std::vector<PlannedNode>> plan_nodes(const Inventory& inventory,
                                            std::vector<NodeAssignment>& assignments);

// Returns the NodeAssignment::slot of each storage server of `host`.
std::vector<std::string> list_server_slots(const Host& host);

}  // namespace catena
