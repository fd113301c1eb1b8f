#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/error.h"
#include "base/ids.h"

// In all of these structures an address is "host:port" or "[IPv6]:port", and an empty string or
// path means that the key is absent. Loading resolves paths against the directory of the file.
namespace catena {

// One replica of the config service and the etcd member beside it.
struct ConfigReplica {
  NodeId id = NodeId::kNone;
  std::string address;  // Where it listens for storage servers, gateways and other replicas.
  // The following are required only in the configuration of a config replica.
  std::string admin_address;
  std::string etcd_client_address;
  std::string etcd_peer_address;

  bool operator==(const ConfigReplica&) const = default;
};

struct CredentialFiles {
  std::filesystem::path node_key_file;  // Authenticates connections between nodes.
  // PEM files. A config replica uses its certificate as both server and client of etcd and of the
  // admin API, and a gateway uses its own for NBD. A storage server has none.
  std::filesystem::path ca_file;
  std::filesystem::path certificate_file;
  std::filesystem::path private_key_file;
  std::filesystem::path admin_token_file;  // Config replicas and operators only. One line of text.

  bool operator==(const CredentialFiles&) const = default;
};

struct StorageSettings {
  std::uint64_t capacity_bytes = 0;  // Of live data. 0 with a device means all that fits.
  std::filesystem::path device;      // A raw block device that replaces the store file.
  // Writes through the page cache instead of O_DIRECT. Slower, and just as durable. For file
  // systems without O_DIRECT, and for power-loss tests on virtual machines.
  bool buffered_io = false;
  // Creates the store file without writing it, so it starts at once and takes space only as it
  // fills. Off because the first write of each block is slower, and because the server fails when
  // the file system fills. Turn it on for local clusters only (journal/design/local-clusters.md).
  bool sparse_file = false;
  std::uint64_t map_memory_bytes = 0;  // 0 follows the amount of data.
  // Always forwards a record only once it is durable, which saves two of a lone write's six
  // messages. Off because a server does so by itself while its syncs are faster than the network.
  // Turn it on where CPU time limits a cluster with a fast network
  // (journal/design/lone-write-cost.md).
  bool forward_after_sync = false;

  bool operator==(const StorageSettings&) const = default;
};

struct GatewaySettings {
  std::filesystem::path nbd_socket;  // Unix socket, without authentication.
  // A symbolic link to it, at a path that is the same on every host.
  std::filesystem::path nbd_socket_link;
  std::string nbd_address;  // TCP without authentication; loopback only.
  // Admits only the gateway's user and root on nbd_address, unless it is false.
  std::optional<bool> nbd_owner_only;
  std::string nbd_tls_address;     // TCP that requires TLS and a tenant's credential.
  std::string nvme_address;        // NVMe/TCP on loopback, for root and the gateway's user.
  std::uint32_t thread_count = 4;  // At most kMaxShardCount.

  bool operator==(const GatewaySettings&) const = default;
};

// Keys such as "recovery.zone_bandwidth" with unparsed values.
using SettingMap = std::map<std::string, std::string>;

// The configuration file of one node. An etcd member uses the file of its config replica.
struct NodeConfig {
  std::uint64_t cluster_id = 0;
  NodeId id = NodeId::kNone;
  std::string row;
  std::string rack;
  std::string host;             // Storage servers with the same name or IP address are on one host.
  std::string listen_address;   // Storage servers and config replicas. Peers connect to it.
  std::string source_host;      // If set, the local IP address of outgoing connections.
  std::string metrics_address;  // If set, serves Prometheus metrics.
  std::filesystem::path data_directory;
  std::filesystem::path etcd_data_directory;  // Config replicas only.
  // Encrypts connections between nodes on loopback too, where it adds only CPU cost. For tests and
  // for measuring that cost.
  bool force_tls = false;
  Duration lease_duration = 400ms;
  Duration failure_timeout = 1s;
  // How long a busy storage or gateway thread polls before it sleeps. 0 saves CPU and adds a
  // wake-up to each hop (journal/design/adaptive-polling.md).
  Duration max_poll_duration = 1ms;
  std::vector<ConfigReplica> config_replicas;
  CredentialFiles credentials;
  StorageSettings storage;
  GatewaySettings gateway;
  // Config replicas only. Initial values, which the config service validates.
  SettingMap recovery_settings;

  bool operator==(const NodeConfig&) const = default;

  // Returns the device, or else the store file in the data directory.
  [[nodiscard]] std::filesystem::path get_store_path() const;
  // Returns the entry of `config_replicas` for this node, which must be a config replica.
  [[nodiscard]] const ConfigReplica& get_own_replica() const;
};

// Returns the name of the etcd member beside a config replica, for example "etcd-2".
std::string get_etcd_member_name(NodeId replica);

Result<NodeConfig> load_node_config(const std::filesystem::path& path);
// Returns TOML text that load_node_config maps to `config`.
std::string format_node_config(NodeConfig config);
// Sets the value of a dotted `key`, such as "storage.buffered_io" or "recovery.replace_delay".
Status set_node_setting(NodeConfig& config, const std::string& key, const std::string& value);

}  // namespace catena
