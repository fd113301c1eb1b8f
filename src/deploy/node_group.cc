#include "deploy/node_group.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <poll.h>

#include <algorithm>
#include <csignal>
#include <fstream>

#include "base/assign_or_return.h"
#include "base/file.h"
#include "base/units.h"
#include "deploy/deployment.h"
#include "deploy/process.h"
#include "deploy/wait_until.h"
#include "io/socket.h"
#include "settings/data_directory.h"
#include "settings/mount_check.h"
#include "settings/runtime_directory.h"

namespace catena {
namespace {

constexpr int kConnectTimeoutMs = 20;
// The kernel releases the sockets of a dead process's io_uring asynchronously. That takes about
// 10 ms, but seconds on an overloaded machine (journal/design/local-clusters.md).
constexpr Duration kPortReleaseTimeout = 15s;
constexpr Duration kExitTimeout = 60s;

bool is_listening(const std::string& address) {
  const Result<SocketAddress> destination = SocketAddress::parse_tcp(address);
  if (!destination) {
    return false;
  }
  const Result<FileDescriptor> socket = connect_socket(*destination);
  if (!socket) {
    return false;
  }
  pollfd request{.fd = socket->get(), .events = POLLOUT};
  return poll(&request, 1, kConnectTimeoutMs) == 1 && (request.revents & (POLLERR | POLLHUP)) == 0;
}

std::string read_last_line(const std::filesystem::path& path) {
  std::ifstream stream(path);
  std::string last_line;
  for (std::string line; std::getline(stream, line);) {
    if (!line.empty()) {
      last_line = std::move(line);
    }
  }
  return std::string(absl::StripPrefix(last_line, "catena: "));
}

Status check_resources(const LocalNode& node) {
  for (const std::string& address : node.get_listen_addresses()) {
    if (!wait_until([&address] { return !is_listening(address); }, kPortReleaseTimeout)) {
      return make_error(ErrorCode::kFailedPrecondition, "address {} of {} is already in use",
                        address, node.id);
    }
  }
  CATENA_RETURN_IF_ERROR(check_data_directory_mounted(node.get_data_directory(), node.config_file));
  CATENA_RETURN_IF_ERROR(
      DataDirectoryLock::acquire(node.get_data_directory(), node.config.cluster_id, node.id));
  return create_private_directory(node.log_file.parent_path());
}

void send_signal(std::span<const LocalNode> nodes, int signal_number) {
  for (const LocalNode& node : nodes) {
    if (const std::optional<pid_t> pid = node.find_pid()) {
      kill(*pid, signal_number);
    }
  }
}

// Returns the first node for which `condition` is still false after `timeout`, or else null.
const LocalNode* wait_for_each(std::span<const LocalNode> nodes, Duration timeout,
                               const std::function<bool(const LocalNode&)>& condition) {
  auto position = nodes.begin();
  const auto advance = [&] {
    position = std::find_if_not(position, nodes.end(), condition);
    return position == nodes.end();
  };
  return wait_until(advance, timeout) ? nullptr : &*position;
}

bool is_stopped(const LocalNode& node) { return !node.find_pid(); }

Status add_nodes(const std::filesystem::path& config_file,
                 const std::filesystem::path& state_directory, std::vector<LocalNode>& nodes) {
  CATENA_ASSIGN_OR_RETURN(const NodeConfig config, load_node_config(config_file));
  std::vector<std::string> ids = {format_node_id(config.id)};
  if (get_role(config.id) == Role::kConfig) {
    ids.push_back(get_etcd_member_name(config.id));
  }
  for (const std::string& id : ids) {
    nodes.push_back({.id = id,
                     .role = id.substr(0, id.find('-')),
                     .config = config,
                     .config_file = config_file,
                     .log_file = state_directory / "logs" / (id + ".log"),
                     .pid_file = state_directory / "pids" / (id + ".pid")});
  }
  return {};
}

}  // namespace

std::optional<pid_t> LocalNode::find_pid() const { return find_process(pid_file); }

const std::filesystem::path& LocalNode::get_data_directory() const {
  return role == "etcd" ? config.etcd_data_directory : config.data_directory;
}

std::vector<std::string> LocalNode::get_listen_addresses() const {
  if (role == "etcd") {
    const ConfigReplica& replica = config.get_own_replica();
    return {replica.etcd_peer_address, replica.etcd_client_address};
  }
  std::vector<std::string> addresses = {
      config.listen_address,
      config.gateway.nbd_address,
      config.gateway.nbd_tls_address,
      config.gateway.nvme_address,
      role == "config" ? config.get_own_replica().admin_address : "",
      config.metrics_address};
  std::erase(addresses, "");
  return addresses;
}

Result<std::vector<LocalNode>> load_local_nodes(
    std::span<const std::filesystem::path> host_directories,
    const std::filesystem::path& state_directory) {
  std::vector<LocalNode> nodes;
  for (const std::filesystem::path& host_directory : host_directories) {
    std::error_code error;
    for (const auto& entry : std::filesystem::directory_iterator(host_directory, error)) {
      if (const auto config_file = entry.path() / kNodeFileName; exists(config_file)) {
        CATENA_RETURN_IF_ERROR(add_nodes(absolute(config_file), absolute(state_directory), nodes));
      }
    }
    if (error) {
      return make_file_error("list", host_directory, error.value());
    }
  }
  std::ranges::sort(nodes, {}, [](const LocalNode& node) {
    return std::pair<std::string_view, NodeId>(node.role, node.config.id);
  });
  return nodes;
}

Result<std::vector<LocalNode>> select_nodes(std::span<const LocalNode> nodes,
                                            std::span<const std::string> ids) {
  for (const std::string& id : ids) {
    if (std::ranges::find(nodes, id, &LocalNode::id) == nodes.end()) {
      return make_error(ErrorCode::kNotFound, "unknown node '{}'", id);
    }
  }
  std::vector<LocalNode> selected;
  std::ranges::copy_if(nodes, std::back_inserter(selected), [ids](const LocalNode& node) {
    return ids.empty() || std::ranges::find(ids, node.id) != ids.end();
  });
  return selected;
}

Result<std::vector<LocalNode>> start_nodes(std::span<const LocalNode> nodes) {
  if (nodes.empty()) {
    return {};
  }
  CATENA_ASSIGN_OR_RETURN(const FileDescriptor lock,
                          wait_for_directory_lock(nodes.front().pid_file.parent_path()));
  wait_for_each(nodes, kExitTimeout, [](const LocalNode& node) {
    const std::optional<pid_t> pid = node.find_pid();
    return !pid || !is_process_killed(*pid);
  });
  std::vector<LocalNode> stopped_nodes;
  std::ranges::copy_if(nodes, std::back_inserter(stopped_nodes), is_stopped);
  for (const LocalNode& node : stopped_nodes) {
    CATENA_RETURN_IF_ERROR(check_resources(node));
  }
  for (const LocalNode& node : stopped_nodes) {
    CATENA_RETURN_IF_ERROR(
        spawn_process({node.role, "--config", node.config_file}, node.log_file, node.pid_file));
  }
  return stopped_nodes;
}

Status check_nodes_running(std::span<const LocalNode> nodes) {
  if (const auto node = std::ranges::find_if(nodes, is_stopped); node != nodes.end()) {
    return make_error(ErrorCode::kFailedPrecondition, "{} exited: {} (log: {})", node->id,
                      read_last_line(node->log_file), node->log_file.string());
  }
  return {};
}

Status wait_until_listening(std::span<const LocalNode> nodes, Duration timeout) {
  const LocalNode* late_node = wait_for_each(nodes, timeout, [](const LocalNode& node) {
    const std::vector<std::string> addresses = node.get_listen_addresses();
    return is_stopped(node) || addresses.empty() || is_listening(addresses.back());
  });
  CATENA_RETURN_IF_ERROR(check_nodes_running(nodes));
  if (late_node != nullptr) {
    return make_error(ErrorCode::kTimeout, "{} does not listen on {} after {} (log: {})",
                      late_node->id, late_node->get_listen_addresses().back(),
                      format_duration(timeout), late_node->log_file.string());
  }
  return {};
}

void remove_runtime_directories(std::span<const LocalNode> nodes) {
  for (const LocalNode& node : nodes) {
    if (node.role == "gateway") {
      remove_runtime_directory(get_runtime_directory(node.config));
    }
  }
}

Status stop_nodes(std::span<const LocalNode> nodes, Duration grace_period) {
  if (grace_period > 0s) {
    send_signal(nodes, SIGTERM);
    send_signal(nodes, SIGCONT);
    wait_for_each(nodes, grace_period, is_stopped);
  }
  send_signal(nodes, SIGSTOP);  // So that no node reacts to the end of an earlier one.
  send_signal(nodes, SIGKILL);
  if (const LocalNode* node = wait_for_each(nodes, kExitTimeout, is_stopped)) {
    return make_error(ErrorCode::kTimeout, "{} still runs {} after SIGKILL", node->id,
                      format_duration(kExitTimeout));
  }
  return {};
}

}  // namespace catena
