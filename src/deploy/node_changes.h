#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <set>
#include <string>
#include <vector>

#include "base/error.h"
#include "deploy/node_plan.h"

// What an edit of the inventory does to the nodes of a deployment.
namespace catena {

struct NodeChange {
  enum class Kind : std::uint8_t { kAdd, kChange, kRemove };

  Kind kind = Kind::kAdd;
  NodeId id = NodeId::kNone;
  std::string host_name;
  std::string detail;  // The device, or the changed values. May be empty.
};

// Compares `nodes` with the nodes that were not retired. Of their files, it compares the values
// that locate a node and its data.
std::vector<NodeChange> list_node_changes(
    const std::vector<NodeAssignment>& old_assignments, const std::vector<PlannedNode>& nodes,
    const std::function<std::filesystem::path(const NodeAssignment&)>& get_node_file);

// Fails unless `removals` has the id or the host of each node that `changes` removes.
Status check_removals(const std::vector<NodeChange>& changes,
                      const std::vector<std::string>& removals,
                      const std::set<NodeId>& removed_servers);

// Applies each NODE_ID=PATH of `device_changes`, so that the server keeps its id and its ports.
Status change_devices(const Inventory& inventory, const std::vector<std::string>& device_changes,
                      std::vector<NodeAssignment>& assignments);

// Returns for example "Added storage-4 on host-2", or for a dry run "Would add ...".
std::string format_node_change(const NodeChange& change, bool is_dry_run);

}  // namespace catena
