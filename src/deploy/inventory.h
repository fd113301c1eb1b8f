#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "settings/node_config.h"

namespace catena {

inline constexpr std::uint32_t kMaxServersPerHost = 1000;
inline constexpr std::uint32_t kMaxGatewaysPerHost = 30;
inline constexpr std::uint32_t kMinServerCount = 3;

// Keys that the top level of an inventory may set for all hosts. Zero or empty means unset.
struct HostOptions {
  std::uint64_t capacity_bytes = 0;  // Of each storage server.
  // The parent of the nodes' data directories. If relative, it is below the host's directory.
  std::string data_directory;
  std::uint32_t base_port = 0;
  std::string metrics_host;
  // Gateways also serve NBD without authentication on loopback TCP.
  std::optional<bool> nbd_loopback;
};

struct Host {
  std::string name;
  std::string address;  // Without a port.
  std::string row;      // Empty in a zone without rows.
  std::string rack;
  bool has_config_replica = false;
  std::uint32_t gateway_count = 0;
  std::uint32_t server_count = 0;    // Storage servers with a store file.
  std::vector<std::string> devices;  // One more storage server for each raw device.
  HostOptions options;
};

// The operator's description of a cluster.
struct Inventory {
  HostOptions defaults;
  SettingMap settings;  // Keys of the node configuration, each prefixed with kSettingsPrefix.
  std::vector<Host> hosts;

  // Returns the options of `host`, with defaults for those that it does not set.
  [[nodiscard]] HostOptions resolve_options(const Host& host) const;
};

inline constexpr std::string_view kSettingsPrefix = "settings.";

Result<Inventory> load_inventory(const std::filesystem::path& path);
std::string format_inventory(Inventory inventory);
Status validate_capacity(std::uint64_t capacity_bytes);
Status validate_inventory(const Inventory& inventory);

}  // namespace catena
