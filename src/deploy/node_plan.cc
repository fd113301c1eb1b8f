#include "deploy/node_plan.h"

#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "deploy/credential_files.h"
#include "recovery/settings.h"

namespace catena {
namespace {

// Offsets from a host's base port. docs/deployment.md lists the resulting ports.
constexpr std::uint32_t kConfigPortOffset = 0;
constexpr std::uint32_t kNvmePortOffset = 9;
constexpr std::uint32_t kGatewayPortOffset = 10;
constexpr std::uint32_t kPortsPerGateway = 3;
constexpr std::uint32_t kServerPortOffset = 100;
constexpr std::uint32_t kPortsPerServer = 2;

// Returns whether the planner chooses the value of `key` for each node.
bool is_node_specific_key(std::string_view key) {
  constexpr std::array<std::string_view, 10> kSuffixes = {
      "id",         "row",   "rack",    "_address",  "host",
      "_directory", "_file", "_socket", ".capacity", ".device"};
  return key != "storage.sparse_file" &&
         std::ranges::any_of(kSuffixes,
                             [key](std::string_view suffix) { return key.ends_with(suffix); });
}

std::string join_address(const std::string& host, std::uint32_t port) {
  return host.contains(':') ? fmt::format("[{}]:{}", host, port) : fmt::format("{}:{}", host, port);
}

Status apply_setting(NodeConfig& config, const std::string& key, const std::string& value) {
  if (key.starts_with("recovery.")) {
    RecoverySettings settings;
    CATENA_RETURN_IF_ERROR(set_recovery_setting(settings, key, value));
    return set_node_setting(config, key, value);
  }
  CATENA_RETURN_IF_ERROR(set_node_setting(config, key, value));
  if (is_node_specific_key(key)) {
    return make_error(ErrorCode::kInvalidArgument, "setting '{}' cannot be the same on all nodes",
                      key);
  }
  return {};
}

bool is_moved_replica(const Inventory& inventory, const NodeAssignment& assignment) {
  return get_role(assignment.id) == Role::kConfig &&
         std::ranges::none_of(inventory.hosts, [&assignment](const Host& host) {
           return host.has_config_replica && host.name == assignment.host_name;
         });
}

class NodePlanner {
 public:
  NodePlanner(const Inventory& inventory, NodeConfig prototype,
              std::vector<NodeAssignment>& assignments)
      : inventory_(inventory), prototype_(std::move(prototype)), assignments_(assignments) {
    std::erase_if(assignments_, [&inventory](const NodeAssignment& assignment) {
      return is_moved_replica(inventory, assignment);
    });
    for (const NodeAssignment& assignment : assignments_) {
      used_ids_.insert(assignment.id);
    }
    for (std::size_t index = 0; index < assignments_.size(); ++index) {
      // assign_node reverts this for the slots that are still in the inventory.
      if (!std::exchange(assignments_[index].is_retired, true)) {
        indexes_by_slot_[{assignments_[index].host_name, assignments_[index].slot}] = index;
      }
    }
  }

  Result<std::vector<PlannedNode>> plan_nodes() && {
    for (const Host& host : inventory_.hosts) {
      add_host(host, inventory_.resolve_options(host));
    }
    CATENA_RETURN_IF_ERROR(status_);
    std::ranges::sort(replicas_, {}, &ConfigReplica::id);
    for (PlannedNode& node : nodes_) {
      for (const ConfigReplica& replica : replicas_) {
        node.config.config_replicas.push_back(get_role(node.config.id) == Role::kConfig
                                                  ? replica
                                                  : ConfigReplica{replica.id, replica.address});
      }
    }
    return std::move(nodes_);
  }

 private:
  void add_host(const Host& host, const HostOptions& options) {
    if (host.has_config_replica) {
      add_config_replica(host, options, options.base_port + kConfigPortOffset);
    }
    for (std::uint32_t index = 0; index < host.gateway_count; ++index) {
      add_gateway(host, options, index);
    }
    const std::vector<std::string> slots = list_server_slots(host);
    assign_server_ports(host, slots);
    for (std::uint32_t index = 0; index < slots.size(); ++index) {
      add_server(host, options, slots[index], index >= host.server_count);
    }
  }

  // A server without ports gets the lowest that were never used, in the order of `slots`.
  void assign_server_ports(const Host& host, const std::vector<std::string>& slots) {
    std::set<std::uint32_t> used_numbers;
    for (const std::string& slot : slots) {
      assign_node(host, Role::kStorage, slot);
    }
    // A retired server may still run.
    for (const NodeAssignment& assignment : assignments_) {
      used_numbers.insert(assignment.host_name == host.name ? assignment.port_number : 0);
    }
    std::uint32_t number = 0;
    for (const std::string& slot : slots) {
      std::uint32_t& port_number = assign_node(host, Role::kStorage, slot).port_number;
      while (port_number == 0) {
        port_number = used_numbers.contains(++number) ? 0 : number;
      }
    }
  }

  // Returns the assignment of `slot`, with a new id if it has none.
  NodeAssignment& assign_node(const Host& host, Role role, const std::string& slot) {
    const auto [entry, is_new] =
        indexes_by_slot_.try_emplace({host.name, slot}, assignments_.size());
    if (is_new) {
      NodeId id = NodeId::kNone;
      do {
        id = make_node_id(role, ++last_numbers_[role]);
      } while (used_ids_.contains(id));
      assignments_.push_back({id, host.name, slot});
    }
    assignments_[entry->second].is_retired = false;
    return assignments_[entry->second];
  }

  void add_config_replica(const Host& host, const HostOptions& options, std::uint32_t port) {
    NodeConfig& config = add_node(host, options, Role::kConfig, "config", port + 4);
    config.listen_address = claim_address(host, host.address, port);
    config.etcd_data_directory =
        config.data_directory.parent_path() / get_etcd_member_name(config.id);
    config.recovery_settings = prototype_.recovery_settings;
    replicas_.push_back({.id = config.id,
                         .address = config.listen_address,
                         .admin_address = claim_address(host, host.address, port + 1),
                         .etcd_client_address = claim_address(host, host.address, port + 2),
                         .etcd_peer_address = claim_address(host, host.address, port + 3)});
  }

  void add_gateway(const Host& host, const HostOptions& options, std::uint32_t index) {
    const std::uint32_t port = options.base_port + kGatewayPortOffset + index * kPortsPerGateway;
    NodeConfig& config =
        add_node(host, options, Role::kGateway, fmt::format("gateway {}", index + 1), port + 2);
    config.gateway = prototype_.gateway;
    config.gateway.nbd_socket = config.data_directory / "nbd.sock";
    // Loopback hosts are one machine, and may share the parent directory.
    if (index == 0 && !is_loopback(host)) {
      config.gateway.nbd_socket_link = config.data_directory.parent_path() / "nbd.sock";
    }
    config.gateway.nbd_tls_address = claim_address(host, host.address, port);
    const std::string loopback_host = is_loopback(host) ? host.address : "127.0.0.1";
    if (options.nbd_loopback.value_or(false)) {
      config.gateway.nbd_address = claim_address(host, loopback_host, port + 1);
    }
    if (index == 0) {
      config.gateway.nvme_address =
          claim_address(host, loopback_host, options.base_port + kNvmePortOffset);
    }
  }

  void add_server(const Host& host, const HostOptions& options, const std::string& slot,
                  bool is_device) {
    const std::uint32_t index = assign_node(host, Role::kStorage, slot).port_number - 1;
    const std::uint32_t port = options.base_port + kServerPortOffset + index * kPortsPerServer;
    const std::string device = is_device ? slot : "";
    NodeConfig& config = add_node(host, options, Role::kStorage, slot, port + 1);
    config.listen_address = claim_address(host, host.address, port);
    config.host = host.name;
    config.storage = prototype_.storage;
    config.storage.device = device;
    config.storage.capacity_bytes =
        device.empty() ? options.capacity_bytes : host.options.capacity_bytes;
  }

  NodeConfig& add_node(const Host& host, const HostOptions& options, Role role,
                       const std::string& slot, std::uint32_t metrics_port) {
    PlannedNode& node = nodes_.emplace_back(PlannedNode{host.name, host.address, prototype_});
    const NodeId id = assign_node(host, role, slot).id;
    NodeConfig& config = node.config;
    config.id = id;
    config.row = host.row;
    config.rack = host.rack;
    config.source_host = is_loopback(host) ? host.address : "";
    const bool is_own_loopback = is_loopback(host) && options.metrics_host == "127.0.0.1";
    config.metrics_address =
        claim_address(host, is_own_loopback ? host.address : options.metrics_host, metrics_port);
    config.data_directory =
        std::filesystem::path("..") / options.data_directory / format_node_id(id);
    config.credentials = get_credential_files(role);
    config.storage = {};
    config.gateway = {};
    config.recovery_settings = {};
    return config;
  }

  static bool is_loopback(const Host& host) { return host.address.starts_with("127."); }

  // Returns the address, and records an error if another inventory entry uses the same port.
  std::string claim_address(const Host& host, const std::string& listen_host, std::uint32_t port) {
    const auto [position, is_inserted] = port_owners_.try_emplace({host.address, port}, host.name);
    if (!is_inserted && status_) {
      status_ = make_error(ErrorCode::kInvalidArgument,
                           "hosts '{}' and '{}' both use {}: set another address or base_port",
                           position->second, host.name, join_address(host.address, port));
    }
    return join_address(listen_host, port);
  }

  const Inventory& inventory_;
  const NodeConfig prototype_;
  std::vector<NodeAssignment>& assignments_;
  std::map<std::pair<std::string, std::string>, std::size_t> indexes_by_slot_;
  std::set<NodeId> used_ids_;  // Before this run.
  std::map<Role, std::uint32_t> last_numbers_;
  std::map<std::pair<std::string, std::uint32_t>, std::string> port_owners_;
  std::vector<ConfigReplica> replicas_;
  std::vector<PlannedNode> nodes_;
  Status status_;
};

}  // namespace

std::vector<std::string> list_server_slots(const Host& host) {
  std::vector<std::string> slots;
  slots.reserve(host.server_count + host.devices.size());
  for (std::uint32_t index = 0; index < host.server_count; ++index) {
    slots.push_back(fmt::format("server {}", index + 1));
  }
  slots.insert(slots.end(), host.devices.begin(), host.devices.end());
  return slots;
}

Result<std::vector<PlannedNode>> plan_nodes(const Inventory& inventory,
                                            std::vector<NodeAssignment>& assignments) {
  const auto replica_count = std::ranges::count(
      assignments, Role::kConfig, [](const NodeAssignment& entry) { return get_role(entry.id); });
  if (const auto host_count = std::ranges::count_if(inventory.hosts, &Host::has_config_replica);
      replica_count != 0 && host_count != replica_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the inventory has {} config hosts, but the cluster was created with {}, "
                      "and that number cannot change",
                      host_count, replica_count);
  }
  if (const auto moved_count = std::ranges::count_if(
          assignments, [&](const auto& entry) { return is_moved_replica(inventory, entry); });
      moved_count > 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the inventory lacks {} of the config hosts in nodes.toml, so their ids are "
                      "ambiguous; move or rename one in each run",
                      moved_count);
  }
  NodeConfig prototype;
  for (const auto& [key, value] : inventory.settings) {
    CATENA_RETURN_IF_ERROR(apply_setting(prototype, key.substr(kSettingsPrefix.size()), value));
  }
  return NodePlanner(inventory, std::move(prototype), assignments).plan_nodes();
}

}  // namespace catena
