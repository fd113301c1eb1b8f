#pragma once

#include <filesystem>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "deploy/assignment_history.h"
#include "deploy/cluster_secrets.h"
#include "deploy/inventory.h"
#include "deploy/node_plan.h"

namespace catena {

inline constexpr std::string_view kClusterFileName = "cluster.toml";
inline constexpr std::string_view kHostsDirectoryName = "hosts";
inline constexpr std::string_view kNodeFileName = "node.toml";

// Writes the configuration and credentials of `inventory` to `directory`:
//
//   cluster.toml, operator/    what the operator's commands need
//   hosts/HOST/NODE/           node.toml and the credentials of one node
//   secrets.toml, nodes.toml   what a later call needs to keep the secrets and the node ids
//
// An invalid inventory or rotation changes nothing.
Result<std::vector<PlannedNode>> write_deployment(
    const Inventory& inventory, const std::filesystem::path& directory,
    const Rotation& rotation = {}, const RemovalQuery& is_removed = is_server_removed);

}  // namespace catena
