#include "deploy/local_cluster.h"

#include <algorithm>
#include <map>
#include <random>

#include "admin/admin_client.h"
#include "base/assign_or_return.h"
#include "base/block.h"
#include "base/file.h"
#include "base/units.h"
#include "deploy/deployment.h"
#include "deploy/process.h"
#include "deploy/wait_until.h"
#include "settings/cluster_config.h"

namespace catena {
namespace {

constexpr std::string_view kInventoryFileName = "dev.toml";
constexpr std::uint32_t kConfigReplicaCount = 3;
constexpr std::uint32_t kDefaultServerCount = 6;
constexpr std::uint32_t kDefaultRackCount = 3;
constexpr std::uint64_t kDefaultCapacity = 8 * kGiB;
constexpr std::uint32_t kHostsPerSubnet = 250;
constexpr std::uint32_t kSubnetsPerCluster = LocalCluster::kMaxNodeCount / kHostsPerSubnet;
// Formatting a large store takes minutes. A node that fails ends the wait at once.
constexpr Duration kStartTimeout = 30min;
constexpr Duration kRegistrationTimeout = 2min;
constexpr Duration kStopGracePeriod = 5s;

std::uint32_t pick_random(std::uint32_t minimum, std::uint32_t maximum) {
  std::random_device device;
  return std::uniform_int_distribution(minimum, maximum)(device);
}

// Each cluster takes a random one of 4,000 address ranges, and a random base port below the
// ephemeral ports. Unlike a free port that the kernel picks, these stay free while a node is down.
std::string allocate_address(const Inventory& inventory) {
  if (inventory.hosts.empty()) {
    return fmt::format("127.{}.{}.1", pick_random(2, 254),
                       pick_random(0, 256 / kSubnetsPerCluster - 1) * kSubnetsPerCluster);
  }
  const std::string& first = inventory.hosts.front().address;
  const std::size_t subnet_offset = first.find('.', std::string_view("127.").size()) + 1;
  const std::size_t index = inventory.hosts.size();
  return fmt::format("{}{}.{}", first.substr(0, subnet_offset),
                     std::stoul(first.substr(subnet_offset)) + index / kHostsPerSubnet,
                     1 + index % kHostsPerSubnet);
}

std::uint32_t count_hosts(const Inventory& inventory, std::string_view role) {
  return std::ranges::count_if(inventory.hosts,
                               [role](const Host& host) { return host.name.starts_with(role); });
}

// Adds a host for one node, and names it like that node.
Host& add_host(Inventory& inventory, std::string_view role) {
  Host host{.name = fmt::format("{}-{}", role, count_hosts(inventory, role) + 1),
            .address = allocate_address(inventory)};
  return inventory.hosts.emplace_back(std::move(host));
}

std::string get_rack_name(std::uint32_t index) { return fmt::format("rack-{}", index + 1); }

// Returns the rack with the fewest servers, of those in use and the first `rack_count`.
std::string find_smallest_rack(const Inventory& inventory, std::uint32_t rack_count) {
  std::map<std::pair<std::size_t, std::string>, std::uint32_t> server_counts;  // In natural order.
  for (std::uint32_t index = 0; index < rack_count; ++index) {
    server_counts[{get_rack_name(index).size(), get_rack_name(index)}] = 0;
  }
  for (const Host& host : inventory.hosts) {
    if (host.server_count > 0) {
      ++server_counts[{host.rack.size(), host.rack}];
    }
  }
  return std::ranges::min_element(server_counts, {}, [](const auto& entry) { return entry.second; })
      ->first.second;
}

Host& add_server_host(Inventory& inventory, const std::string& rack) {
  Host& host = add_host(inventory, "storage");
  host.rack = rack;
  host.server_count = 1;
  return host;
}

Status check_node_count(std::uint64_t node_count) {
  if (node_count > LocalCluster::kMaxNodeCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} nodes exceed the limit of {} for a local cluster", node_count,
                      LocalCluster::kMaxNodeCount);
  }
  return {};
}

Inventory create_inventory(const std::filesystem::path& directory, LocalClusterOptions& options) {
  options.server_count = options.server_count != 0 ? options.server_count : kDefaultServerCount;
  options.rack_count = options.rack_count != 0 ? options.rack_count : kDefaultRackCount;
  options.gateway_count = std::max(options.gateway_count, 1U);
  Inventory inventory{.defaults = {.capacity_bytes = options.capacity_bytes != 0
                                                         ? options.capacity_bytes
                                                         : kDefaultCapacity,
                                   .data_directory = "../../data",
                                   .base_port = pick_random(11000, 30000),
                                   .nbd_loopback = true}};
  if (inventory.defaults.capacity_bytes >
      std::filesystem::space(directory).available / 2 / options.server_count) {
    inventory.settings[std::string(kSettingsPrefix) + "storage.sparse_file"] = "true";
  }
  for (std::uint32_t index = 0; index < kConfigReplicaCount; ++index) {
    Host& host = add_host(inventory, "config");
    host.has_config_replica = true;
    host.rack = get_rack_name(index % options.rack_count);
  }
  return inventory;
}

Status apply_options(const LocalClusterOptions& options, Inventory& inventory) {
  if (options.capacity_bytes != 0 && options.capacity_bytes != inventory.defaults.capacity_bytes) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "cannot change the capacity of an existing cluster from {} to {}",
                      format_exact_size(inventory.defaults.capacity_bytes),
                      format_exact_size(options.capacity_bytes));
  }
  const std::uint32_t server_count = count_hosts(inventory, "storage");
  const std::uint32_t gateway_count = count_hosts(inventory, "gateway");
  CATENA_RETURN_IF_ERROR(check_node_count(std::uint64_t{kConfigReplicaCount} +
                                          std::max(server_count, options.server_count) +
                                          std::max(gateway_count, options.gateway_count)));
  for (std::uint32_t index = gateway_count; index < options.gateway_count; ++index) {
    add_host(inventory, "gateway").gateway_count = 1;
  }
  for (std::uint32_t index = server_count; index < options.server_count; ++index) {
    add_server_host(inventory, find_smallest_rack(inventory, options.rack_count));
  }
  for (const std::string& setting : options.settings) {
    const std::size_t separator = setting.find('=');
    if (separator == std::string::npos) {
      return make_error(ErrorCode::kInvalidArgument, "invalid setting '{}': expected KEY=VALUE",
                        setting);
    }
    inventory.settings[std::string(kSettingsPrefix) + setting.substr(0, separator)] =
        setting.substr(separator + 1);
  }
  return {};
}

// Fails unless the config service has a leader with which the storage servers of `nodes` have
// registered.
Status check_servers_registered(AdminClient& client, std::span<const LocalNode> nodes) {
  admin::Request request;
  request.mutable_list_servers();
  CATENA_ASSIGN_OR_RETURN(const admin::Response response, client.call(request, 1s));
  std::map<std::string_view, const admin::ServerInfo*> servers;
  for (const admin::ServerInfo& server : response.server_list().servers()) {
    servers[server.id()] = &server;
  }
  for (const LocalNode& node : nodes) {
    const admin::ServerInfo* server = servers[node.id];
    if (node.role == "storage" &&
        (server == nullptr ||
         (server->mode() != "removed" && server->state() != "disk_failed" &&
          (server->state() == "unreachable" || server->capacity_bytes() == 0)))) {
      return make_error(ErrorCode::kTimeout, "{} has not registered (log: {})", node.id,
                        node.log_file.string());
    }
  }
  return {};
}

}  // namespace

LocalCluster::LocalCluster(std::filesystem::path directory, Inventory inventory)
    : directory_(std::move(directory)), inventory_(std::move(inventory)) {}

Result<LocalCluster> LocalCluster::configure(const std::filesystem::path& directory,
                                             const LocalClusterOptions& options) {
  CATENA_ASSIGN_OR_RETURN(const FileDescriptor lock, wait_for_directory_lock(directory));
  LocalClusterOptions resolved_options = options;
  LocalCluster cluster(std::filesystem::canonical(directory), {});
  if (exists(directory / kInventoryFileName)) {
    CATENA_ASSIGN_OR_RETURN(cluster.inventory_, load_inventory(directory / kInventoryFileName));
  } else if (exists(directory / kClusterFileName)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "'{}' holds a cluster that `catena dev up` did not create",
                      directory.string());
  } else {
    cluster.inventory_ = create_inventory(directory, resolved_options);
  }
  CATENA_RETURN_IF_ERROR(apply_options(resolved_options, cluster.inventory_));
  CATENA_RETURN_IF_ERROR(cluster.write_configuration());
  return cluster;
}

Result<LocalCluster> LocalCluster::open(const std::filesystem::path& directory) {
  if (!exists(directory / kInventoryFileName)) {
    return make_error(ErrorCode::kNotFound, "no local cluster in '{}': {} does not exist",
                      directory.string(), kInventoryFileName);
  }
  CATENA_ASSIGN_OR_RETURN(Inventory inventory, load_inventory(directory / kInventoryFileName));
  LocalCluster cluster(std::filesystem::canonical(directory), std::move(inventory));
  CATENA_RETURN_IF_ERROR(cluster.load_nodes());
  return cluster;
}

std::filesystem::path LocalCluster::get_cluster_file() const {
  return directory_ / kClusterFileName;
}

Status LocalCluster::start() const { return start_and_wait(nodes_); }

Status LocalCluster::stop() const {
  // On SIGTERM the etcd leader tries for seconds to hand over to members that are stopping too.
  std::vector<LocalNode> nodes_without_etcd = nodes_;
  std::erase_if(nodes_without_etcd, [](const LocalNode& node) { return node.role == "etcd"; });
  CATENA_RETURN_IF_ERROR(stop_nodes(nodes_without_etcd, kStopGracePeriod));
  return stop_nodes(nodes_, 0s);
}

Result<std::vector<std::string>> LocalCluster::add_servers(std::uint32_t count,
                                                           const std::string& rack,
                                                           std::uint64_t capacity_bytes) {
  std::vector<std::string> ids;
  {
    CATENA_ASSIGN_OR_RETURN(const FileDescriptor lock, wait_for_directory_lock(directory_));
    CATENA_ASSIGN_OR_RETURN(inventory_, load_inventory(directory_ / kInventoryFileName));
    CATENA_RETURN_IF_ERROR(check_node_count(inventory_.hosts.size() + count));
    while (ids.size() < count) {
      Host& host =
          add_server_host(inventory_, rack.empty() ? find_smallest_rack(inventory_, 0) : rack);
      host.options.capacity_bytes = capacity_bytes;
      ids.push_back(host.name);
    }
    CATENA_RETURN_IF_ERROR(write_configuration());
  }
  CATENA_ASSIGN_OR_RETURN(const std::vector<LocalNode> nodes, select_nodes(nodes_, ids));
  CATENA_RETURN_IF_ERROR(start_and_wait(nodes));
  return ids;
}

Status LocalCluster::write_configuration() {
  CATENA_RETURN_IF_ERROR(write_deployment(inventory_, directory_));
  CATENA_RETURN_IF_ERROR(write_file_durably(directory_ / kInventoryFileName,
                                            format_inventory(inventory_), kPublicFileMode));
  return load_nodes();
}

Status LocalCluster::load_nodes() {
  std::vector<std::filesystem::path> host_directories;
  host_directories.reserve(inventory_.hosts.size());
  for (const Host& host : inventory_.hosts) {
    host_directories.push_back(directory_ / kHostsDirectoryName / host.name);
  }
  CATENA_ASSIGN_OR_RETURN(nodes_, load_local_nodes(host_directories, directory_));
  return {};
}

Status LocalCluster::start_and_wait(std::span<const LocalNode> nodes) const {
  CATENA_ASSIGN_OR_RETURN(const ClusterConfig cluster, load_cluster_config(get_cluster_file()));
  CATENA_ASSIGN_OR_RETURN(AdminClient client, AdminClient::create(cluster));
  CATENA_ASSIGN_OR_RETURN(const std::vector<LocalNode> started_nodes, start_nodes(nodes));
  Status status = wait_until_listening(nodes, kStartTimeout);
  const auto has_finished = [&] {
    status = check_nodes_running(nodes);
    return !status || (status = check_servers_registered(client, nodes)).has_value();
  };
  if (status) {
    wait_until(has_finished, kRegistrationTimeout);
  }
  if (!status) {
    CATENA_RETURN_IF_ERROR(stop_nodes(started_nodes, 0s));
  }
  return status;
}

}  // namespace catena
