#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "base/error.h"
#include "deploy/local_inventory.h"
#include "deploy/node_group.h"

namespace catena {

// A cluster whose nodes are background processes on this machine, and whose files are all in one
// directory. Each node has its own loopback address (NodeConfig::source_host), from which it also
// connects, so packet filters can partition the cluster. An etcd member listens on the address of
// its config replica but connects from 127.0.0.1.
//
// Start and stop single nodes with the functions of node_group.h.
class LocalCluster {
 public:
  // Writes the configuration of a new cluster, or updates that of an existing one. Starts nothing.
  static Result<LocalCluster> configure(const std::filesystem::path& directory,
                                        const LocalClusterOptions& options);
  // Fails with kNotFound if `directory` holds no local cluster.
  static Result<LocalCluster> open(const std::filesystem::path& directory);

  [[nodiscard]] const std::vector<LocalNode>& get_nodes() const { return nodes_; }
  [[nodiscard]] std::filesystem::path get_cluster_file() const;

  // Starts the stopped nodes, bootstraps a new cluster, and returns when it serves I/O. On failure,
  // stops them again.
  [[nodiscard]] Status start() const;
  [[nodiscard]] Status stop() const;
  // Adds and starts storage servers, and returns their ids once they have registered. The
  // parameters are those of add_local_servers.
  Result<std::vector<std::string>> add_servers(std::uint32_t count, const std::string& rack,
                                               std::uint64_t capacity_bytes,
                                               const std::string& row = "");

 private:
  LocalCluster(std::filesystem::path directory, Inventory inventory);

  Status write_configuration();
  Status load_nodes();
  [[nodiscard]] Status start_and_wait(std::span<const LocalNode> nodes) const;

  std::filesystem::path directory_;
  Inventory inventory_;
  std::vector<LocalNode> nodes_;
};

}  // namespace catena
