#pragma once

#include <filesystem>
#include <functional>
#include <vector>

#include "base/error.h"
#include "deploy/node_plan.h"

// Keeps the ids and ports of running nodes where nodes.toml alone does not determine them.
namespace catena {

using RemovalQuery = std::function<Result<bool>(const std::filesystem::path&, NodeId)>;

// Asks the cluster of `cluster_file` whether `catena server remove` was run for `server`.
Result<bool> is_server_removed(const std::filesystem::path& cluster_file, NodeId server);

// Gives a retired slot that is in `inventory` again its last id, unless that is a removed server.
Status restore_retired_nodes(const Inventory& inventory, const std::filesystem::path& cluster_file,
                             const RemovalQuery& is_removed,
                             std::vector<NodeAssignment>& assignments);

// Marks the servers that version 0.2.0 has retired, which it did only by deleting their files.
void mark_unrecorded_retirements(
    const std::function<std::filesystem::path(const NodeAssignment&)>& get_node_file,
    std::vector<NodeAssignment>& assignments);

// Derives the port numbers that version 0.2.0 did not record from the files of the servers.
void restore_port_numbers(
    const std::function<std::filesystem::path(const NodeAssignment&)>& get_node_file,
    std::vector<NodeAssignment>& assignments);

}  // namespace catena
