#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "base/error.h"
#include "settings/node_config.h"

namespace catena {

// How an NBD client on the gateway's host reaches it. See GatewaySettings.
struct GatewayEndpoint {
  NodeId id = NodeId::kNone;
  std::filesystem::path nbd_socket;
  std::string nbd_address;
  std::string nbd_tls_address;
  std::filesystem::path nbd_socket_link;
  std::string nvme_address;
};

// The operator's cluster.toml.
struct ClusterConfig {
  std::filesystem::path directory;  // Of the file that was loaded.
  std::uint64_t cluster_id = 0;
  std::vector<std::string> admin_addresses;  // One for each config replica.
  std::filesystem::path ca_file;
  std::filesystem::path admin_token_file;
  std::vector<GatewayEndpoint> gateways;
};

Result<ClusterConfig> load_cluster_config(const std::filesystem::path& path);
std::string format_cluster_config(ClusterConfig config);

}  // namespace catena
