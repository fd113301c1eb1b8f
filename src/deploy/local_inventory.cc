#include "deploy/local_inventory.h"

#include <algorithm>
#include <map>
#include <random>

#include "base/block.h"
#include "base/units.h"

namespace catena {
namespace {

constexpr std::uint32_t kConfigReplicaCount = 3;
constexpr std::uint32_t kDefaultServerCount = 6;
constexpr std::uint32_t kDefaultRackCount = 3;
constexpr std::uint64_t kDefaultCapacity = 8 * kGiB;
constexpr std::uint32_t kHostsPerSubnet = 250;
constexpr std::uint32_t kSubnetsPerCluster = kMaxLocalNodeCount / kHostsPerSubnet;

std::uint32_t draw_integer(std::uint32_t minimum, std::uint32_t maximum) {
  std::random_device device;
  return std::uniform_int_distribution(minimum, maximum)(device);
}

// Each cluster takes a random one of 4,000 address ranges, and a random base port below the
// ephemeral ports. Unlike a free port that the kernel picks, these stay free while a node is down.
std::string allocate_address(const Inventory& inventory) {
  if (inventory.hosts.empty()) {
    return fmt::format("127.{}.{}.1", draw_integer(2, 254),
                       draw_integer(0, 256 / kSubnetsPerCluster - 1) * kSubnetsPerCluster);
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

// Returns the rack or row with the fewest servers, of those that hosts in `row` use and
// `extra_names`. An empty `row` stands for all rows.
std::string find_smallest_domain(const Inventory& inventory, std::string Host::* domain,
                                 const std::string& row,
                                 const std::vector<std::string>& extra_names = {}) {
  std::map<std::pair<std::size_t, std::string>, std::uint32_t> server_counts;  // In natural order.
  for (const std::string& name : extra_names) {
    server_counts[{name.size(), name}] = 0;
  }
  for (const Host& host : inventory.hosts) {
    if (host.server_count > 0 && (row.empty() || host.row == row)) {
      ++server_counts[{(host.*domain).size(), host.*domain}];
    }
  }
  const auto smallest =
      std::ranges::min_element(server_counts, {}, [](const auto& entry) { return entry.second; });
  return smallest == server_counts.end() ? "" : smallest->first.second;
}

std::string choose_row(const Inventory& inventory, const std::string& rack) {
  const auto neighbor = std::ranges::find(inventory.hosts, rack, &Host::rack);
  return neighbor != inventory.hosts.end() ? neighbor->row
                                           : find_smallest_domain(inventory, &Host::row, "");
}

// An empty `row` selects the row of the rack, or for a new rack the smallest row.
Host& add_server_host(Inventory& inventory, const std::string& rack, const std::string& row) {
  std::string host_row = row.empty() ? choose_row(inventory, rack) : row;
  Host& host = add_host(inventory, "storage");
  host.row = std::move(host_row);
  host.rack = rack;
  host.server_count = 1;
  return host;
}

// Assigns the racks to `row_count` rows in turn.
Status assign_rows(Inventory& inventory, std::uint32_t row_count) {
  std::map<std::string, std::size_t> rack_indexes;
  for (const Host& host : inventory.hosts) {
    if (host.server_count > 0) {
      rack_indexes.try_emplace(host.rack, rack_indexes.size());
    }
  }
  if (row_count > rack_indexes.size()) {
    return make_error(ErrorCode::kInvalidArgument, "{} rows exceed the {} racks that have servers",
                      row_count, rack_indexes.size());
  }
  for (Host& host : inventory.hosts) {
    if (const auto rack = rack_indexes.find(host.rack); rack != rack_indexes.end()) {
      host.row = fmt::format("row-{}", (rack->second % row_count) + 1);
    }
  }
  return {};
}

Status check_node_count(std::uint64_t node_count) {
  if (node_count > kMaxLocalNodeCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} nodes exceed the limit of {} for a local cluster", node_count,
                      kMaxLocalNodeCount);
  }
  return {};
}

}  // namespace

Result<Inventory> create_local_inventory(const std::filesystem::path& directory,
                                         LocalClusterOptions options) {
  options.server_count = options.server_count != 0 ? options.server_count : kDefaultServerCount;
  options.rack_count =
      options.rack_count != 0 ? options.rack_count : std::max(kDefaultRackCount, options.row_count);
  options.gateway_count = std::max(options.gateway_count, 1U);
  Inventory inventory{.defaults = {.capacity_bytes = options.capacity_bytes != 0
                                                         ? options.capacity_bytes
                                                         : kDefaultCapacity,
                                   .data_directory = "../../data",
                                   .base_port = draw_integer(11000, 30000),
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
  CATENA_RETURN_IF_ERROR(update_local_inventory(inventory, options));
  return inventory;
}

Status update_local_inventory(Inventory& inventory, const LocalClusterOptions& options) {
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
  std::vector<std::string> racks;
  racks.reserve(options.rack_count);
  for (std::uint32_t index = 0; index < options.rack_count; ++index) {
    racks.push_back(get_rack_name(index));
  }
  for (std::uint32_t index = server_count; index < options.server_count; ++index) {
    add_server_host(inventory, find_smallest_domain(inventory, &Host::rack, "", racks), "");
  }
  if (options.row_count != 0) {
    CATENA_RETURN_IF_ERROR(assign_rows(inventory, options.row_count));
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

Result<std::vector<std::string>> add_local_servers(Inventory& inventory, std::uint32_t count,
                                                   const std::string& rack,
                                                   std::uint64_t capacity_bytes,
                                                   const std::string& row) {
  CATENA_RETURN_IF_ERROR(check_node_count(inventory.hosts.size() + count));
  std::vector<std::string> ids;
  while (ids.size() < count) {
    const std::string host_rack =
        rack.empty() ? find_smallest_domain(inventory, &Host::rack, row) : rack;
    if (host_rack.empty()) {
      return make_error(ErrorCode::kInvalidArgument, "row '{}' has no rack: pass --rack", row);
    }
    Host& host = add_server_host(inventory, host_rack, row);
    host.options.capacity_bytes = capacity_bytes;
    ids.push_back(host.name);
  }
  return ids;
}

}  // namespace catena
