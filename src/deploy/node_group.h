#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/error.h"
#include "settings/node_config.h"

namespace catena {

// One process of a cluster on this machine.
struct LocalNode {
  std::string id;     // "storage-3", "gateway-1", "config-2" or "etcd-2".
  std::string role;   // "storage", "gateway", "config" or "etcd".
  NodeConfig config;  // For an etcd member, that of its config replica.
  std::filesystem::path config_file;
  std::filesystem::path log_file;
  std::filesystem::path pid_file;

  // Returns nullopt if the node is stopped.
  [[nodiscard]] std::optional<pid_t> find_pid() const;
  [[nodiscard]] const std::filesystem::path& get_data_directory() const;
  // Returns its TCP addresses, in the order in which it opens them.
  [[nodiscard]] std::vector<std::string> get_listen_addresses() const;
};

// Returns the nodes whose configuration is in a subdirectory of one of `host_directories`, ordered
// by role and number. Their logs and pid files are below `state_directory`.
Result<std::vector<LocalNode>> load_local_nodes(
    std::span<const std::filesystem::path> host_directories,
    const std::filesystem::path& state_directory);

// Returns the nodes that `ids` name, or all nodes if `ids` is empty.
Result<std::vector<LocalNode>> select_nodes(std::span<const LocalNode> nodes,
                                            std::span<const std::string> ids);

// Starts those of `nodes` that are stopped, without waiting for them, and returns them. Starts none
// if the port or data directory of one is unavailable.
Result<std::vector<LocalNode>> start_nodes(std::span<const LocalNode> nodes);
// Fails with the last line of its log if one of `nodes` is stopped.
Status check_nodes_running(std::span<const LocalNode> nodes);
// Waits until all of `nodes` accept connections. Fails with kTimeout, or as check_nodes_running.
Status wait_until_listening(std::span<const LocalNode> nodes, Duration timeout);
// Sends SIGTERM and, after `grace_period`, SIGKILL. Returns when all of `nodes` have ended.
Status stop_nodes(std::span<const LocalNode> nodes, Duration grace_period);
// Removes what the gateways among the stopped `nodes` keep outside of their directories.
void remove_runtime_directories(std::span<const LocalNode> nodes);

}  // namespace catena
