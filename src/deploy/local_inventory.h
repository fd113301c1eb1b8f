#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "base/error.h"
#include "deploy/inventory.h"

// The inventory of a LocalCluster: one host with its own loopback address for each node.
namespace catena {

inline constexpr std::uint32_t kMaxLocalNodeCount = 4000;

// Zero means the default for a new cluster, and no change for an existing one.
struct LocalClusterOptions {
  std::uint32_t server_count = 0;     // Default 6. An existing cluster grows to it.
  std::uint32_t rack_count = 0;       // Default 3.
  std::uint32_t gateway_count = 0;    // Default 1. An existing cluster grows to it.
  std::uint64_t capacity_bytes = 0;   // Of each server. Default 8 GiB.
  std::vector<std::string> settings;  // "KEY=VALUE"; they apply to nodes that start later.
  std::uint32_t row_count = 0;        // Default none. The racks are assigned to them in turn.
};

// The stores are sparse if they would take more than half of the free space in `directory`.
Result<Inventory> create_local_inventory(const std::filesystem::path& directory,
                                         LocalClusterOptions options);
Status update_local_inventory(Inventory& inventory, const LocalClusterOptions& options);
// Returns the ids of the new servers. An empty `rack` selects the smallest rack for each, and a
// `capacity_bytes` of 0 the cluster's capacity. An empty `row` selects the row of the rack, or for
// a new rack the smallest row.
Result<std::vector<std::string>> add_local_servers(Inventory& inventory, std::uint32_t count,
                                                   const std::string& rack,
                                                   std::uint64_t capacity_bytes,
                                                   const std::string& row);

}  // namespace catena
