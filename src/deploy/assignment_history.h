#pragma once

#include <filesystem>
#include <functional>
#include <set>
#include <vector>

#include "base/error.h"
#include "deploy/node_plan.h"

// Keeps the ids and ports of running nodes where nodes.toml alone does not determine them.
namespace catena {

using RemovedServers = Result<std::set<NodeId>>;

// Asks the cluster of `cluster_file` for which servers `catena server remove` was run.
RemovedServers list_removed_servers(const std::filesystem::path& cluster_file);

// Retires the servers of `removed`, so that each slot that remains in `inventory` gets a new id.
// If `servers` of a host has been lowered, the servers above that number take the free slots.
void retire_removed_servers(const Inventory& inventory, const std::set<NodeId>& removed,
                            std::vector<NodeAssignment>& assignments);

// Gives a retired slot that is in `inventory` again its last id, unless that is a removed server.
// Without the cluster's `answer`, that fails for a server that is not in `removed`.
Status restore_retired_nodes(const Inventory& inventory, const RemovedServers& answer,
                             const std::set<NodeId>& removed,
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
