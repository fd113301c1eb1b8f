#include "deploy/inventory.h"

#include <algorithm>
#include <map>
#include <set>

#include "settings/schema.h"
#include "store/geometry.h"

namespace catena {
namespace {

constexpr std::uint32_t kDefaultBasePort = 7400;
constexpr std::uint32_t kMaxBasePort = 63000;

std::vector<Field> make_option_fields(HostOptions& options) {
  return {
      {"capacity", bind_size(options.capacity_bytes)},
      {"data_directory", bind_string(options.data_directory)},
      {"base_port", bind_integer(options.base_port, 1, kMaxBasePort)},
      {"metrics_host", bind_host(options.metrics_host)},
      {"nbd_loopback", bind_boolean(options.nbd_loopback)},
  };
}

Schema make_host_schema(Host& host) {
  Schema schema{.fields = make_option_fields(host.options),
                .value_arrays = {{"devices", &host.devices, bind_string}}};
  schema.fields.insert(schema.fields.end(),
                       {
                           {"name", bind_name(host.name), kRequired},
                           {"address", bind_host(host.address)},
                           {"row", bind_name(host.row)},
                           {"rack", bind_name(host.rack)},
                           {"config", bind_boolean(host.has_config_replica)},
                           {"gateways", bind_integer(host.gateway_count, 0, kMaxGatewaysPerHost)},
                           {"servers", bind_integer(host.server_count, 0, kMaxServersPerHost)},
                       });
  return schema;
}

Schema make_schema(Inventory& inventory) {
  return {.fields = make_option_fields(inventory.defaults),
          .open_tables = {{"settings", &inventory.settings}},
          .table_arrays = {bind_table_array("hosts", inventory.hosts, make_host_schema)}};
}

template <typename Value>
void apply_default(Value& value, const Value& default_value) {
  if (value == Value{}) {
    value = default_value;
  }
}

void apply_defaults(HostOptions& options, const HostOptions& defaults) {
  apply_default(options.capacity_bytes, defaults.capacity_bytes);
  apply_default(options.data_directory, defaults.data_directory);
  apply_default(options.base_port, defaults.base_port);
  apply_default(options.metrics_host, defaults.metrics_host);
  apply_default(options.nbd_loopback, defaults.nbd_loopback);
}

Status validate_host(const Host& host, const HostOptions& options) {
  const auto make_host_error = [&host](const std::string& message) {
    return make_error(ErrorCode::kInvalidArgument, "host '{}': {}", host.name, message);
  };
  if (host.rack.empty() && (host.server_count > 0 || !host.devices.empty())) {
    return make_host_error("missing key 'rack', which storage servers require");
  }
  if (host.server_count > 0 && options.capacity_bytes == 0) {
    return make_host_error("missing key 'capacity', which 'servers' requires");
  }
  if (options.capacity_bytes != 0) {
    CATENA_RETURN_IF_ERROR(validate_capacity(options.capacity_bytes));
  }
  if (std::string rack; !bind_name(rack).parse(host.rack)) {
    return make_host_error(fmt::format("invalid rack name '{}'", host.rack));
  }
  if (std::string row; !bind_name(row).parse(host.row)) {
    return make_host_error(fmt::format("invalid row name '{}'", host.row));
  }
  if (host.server_count + host.devices.size() > kMaxServersPerHost) {
    return make_host_error(fmt::format("more than {} storage servers", kMaxServersPerHost));
  }
  std::set<std::string> devices;
  for (const std::string& device : host.devices) {
    if (!device.starts_with('/') || !devices.insert(device).second) {
      return make_host_error(fmt::format("device '{}' is not a distinct absolute path", device));
    }
  }
  return {};
}

// Requires that every storage host or none has a row, and that each rack is in one row.
Status validate_rows(const Inventory& inventory) {
  const bool has_rows =
      std::ranges::any_of(inventory.hosts, [](const Host& host) { return !host.row.empty(); });
  std::map<std::string_view, std::string_view> rows_by_rack;
  for (const Host& host : inventory.hosts) {
    if (host.server_count == 0 && host.devices.empty()) {
      continue;
    }
    if (has_rows && host.row.empty()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "host '{}': missing key 'row', which other hosts have", host.name);
    }
    const std::string_view row = rows_by_rack.try_emplace(host.rack, host.row).first->second;
    if (row != host.row) {
      return make_error(ErrorCode::kInvalidArgument,
                        "host '{}': rack '{}' is in row '{}' and in row '{}'", host.name, host.rack,
                        row, host.row);
    }
  }
  return {};
}

}  // namespace

HostOptions Inventory::resolve_options(const Host& host) const {
  HostOptions options = host.options;
  apply_defaults(options, defaults);
  apply_defaults(options, {.data_directory = "/var/lib/catena",
                           .base_port = kDefaultBasePort,
                           .metrics_host = "127.0.0.1"});
  return options;
}

Result<Inventory> load_inventory(const std::filesystem::path& path) {
  Inventory inventory;
  CATENA_RETURN_IF_ERROR(load_toml_file(path, make_schema(inventory)));
  for (Host& host : inventory.hosts) {
    apply_default(host.address, host.name);
  }
  return inventory;
}

std::string format_inventory(Inventory inventory) { return format_toml(make_schema(inventory)); }

Status validate_capacity(std::uint64_t capacity_bytes) {
  CATENA_RETURN_IF_ERROR(StoreGeometry::for_capacity(capacity_bytes));
  return {};
}

Status validate_inventory(const Inventory& inventory) {
  std::set<std::string> names;
  std::size_t config_count = 0;
  std::size_t server_count = 0;
  for (const Host& host : inventory.hosts) {
    if (!names.insert(host.name).second) {
      return make_error(ErrorCode::kInvalidArgument, "duplicate host name '{}'", host.name);
    }
    CATENA_RETURN_IF_ERROR(validate_host(host, inventory.resolve_options(host)));
    config_count += host.has_config_replica ? 1 : 0;
    server_count += host.server_count + host.devices.size();
  }
  if (config_count != 3 && config_count != 5) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} hosts have config = true: expected 3 or 5 config replicas", config_count);
  }
  if (server_count < kMinServerCount) {
    return make_error(ErrorCode::kInvalidArgument, "{} storage servers: expected at least {}",
                      server_count, kMinServerCount);
  }
  return validate_rows(inventory);
}

}  // namespace catena
