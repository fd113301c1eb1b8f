#pragma once

#include <filesystem>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "deploy/assignment_history.h"
#include "deploy/cluster_secrets.h"
#include "deploy/inventory.h"
#include "deploy/node_changes.h"

namespace catena {

inline constexpr std::string_view kClusterFileName = "cluster.toml";
inline constexpr std::string_view kHostsDirectoryName = "hosts";
inline constexpr std::string_view kNodeFileName = "node.toml";

struct DeploymentOptions {
  Rotation rotation;
  // The node ids and host names that may leave the deployment.
  std::vector<std::string> removals;
  std::vector<std::string> device_changes;  // Each is NODE_ID=PATH. The server keeps its id.
  bool is_dry_run = false;
  RemovedServers removed_servers;  // An error if the cluster has not answered.
};

// Writes the configuration and credentials of `inventory` to `directory`:
//
//   cluster.toml, operator/    what the operator's commands need
//   hosts/HOST/NODE/           node.toml and the credentials of one node
//   secrets.toml, nodes.toml   what a later call needs to keep the secrets and the node ids
//
// An invalid inventory or rotation changes nothing, and neither does an inventory that lacks a node
// which is not in `options.removals`. A dry run lists such a node instead of failing.
Result<std::vector<NodeChange>> write_deployment(const Inventory& inventory,
                                                 const std::filesystem::path& directory,
                                                 const DeploymentOptions& options = {});

}  // namespace catena
