#include "settings/node_config.h"

#include <algorithm>
#include <set>

#include "base/check.h"
#include "settings/schema.h"

namespace catena {
namespace {

Schema make_replica_schema(ConfigReplica& replica) {
  return {.fields = {
              {"id", bind_node_id(replica.id), kRequired},
              {"address", bind_address(replica.address), kRequired},
              {"admin_address", bind_address(replica.admin_address)},
              {"etcd_client_address", bind_address(replica.etcd_client_address)},
              {"etcd_peer_address", bind_address(replica.etcd_peer_address)},
          }};
}

Schema make_schema(NodeConfig& config) {
  CredentialFiles& credentials = config.credentials;
  GatewaySettings& gateway = config.gateway;
  return {.fields =
              {
                  {"cluster_id", bind_cluster_id(config.cluster_id), kRequired},
                  {"id", bind_node_id(config.id), kRequired},
                  {"row", bind_name(config.row)},
                  {"rack", bind_name(config.rack)},
                  {"host", bind_name(config.host)},
                  {"listen_address", bind_address(config.listen_address)},
                  {"source_host", bind_host(config.source_host)},
                  {"metrics_address", bind_address(config.metrics_address)},
                  {"data_directory", bind_path(config.data_directory), kRequired},
                  {"etcd_data_directory", bind_path(config.etcd_data_directory)},
                  {"force_tls", bind_boolean(config.force_tls)},
                  {"lease_duration", bind_duration(config.lease_duration, 10ms, 1min)},
                  {"failure_timeout", bind_duration(config.failure_timeout, 100ms, 10min)},
                  {"max_poll_duration", bind_duration(config.max_poll_duration, 0ms, 100ms)},
                  {"credentials.node_key_file", bind_path(credentials.node_key_file), kRequired},
                  {"credentials.ca_file", bind_path(credentials.ca_file)},
                  {"credentials.certificate_file", bind_path(credentials.certificate_file)},
                  {"credentials.private_key_file", bind_path(credentials.private_key_file)},
                  {"credentials.admin_token_file", bind_path(credentials.admin_token_file)},
                  {"storage.capacity", bind_size(config.storage.capacity_bytes)},
                  {"storage.device", bind_path(config.storage.device)},
                  {"storage.buffered_io", bind_boolean(config.storage.buffered_io)},
                  {"storage.map_memory", bind_size(config.storage.map_memory_bytes)},
                  {"storage.sparse_file", bind_boolean(config.storage.sparse_file)},
                  {"storage.forward_after_sync", bind_boolean(config.storage.forward_after_sync)},
                  {"gateway.nbd_socket", bind_path(gateway.nbd_socket)},
                  {"gateway.nbd_socket_link", bind_path(gateway.nbd_socket_link)},
                  {"gateway.nbd_address", bind_address(gateway.nbd_address)},
                  {"gateway.nvme_address", bind_address(gateway.nvme_address)},
                  {"gateway.nbd_owner_only", bind_boolean(gateway.nbd_owner_only)},
                  {"gateway.nbd_tls_address", bind_address(gateway.nbd_tls_address)},
                  {"gateway.thread_count", bind_integer(gateway.thread_count, 1, kMaxShardCount)},
              },
          .open_tables = {{"recovery", &config.recovery_settings}},
          .table_arrays = {
              bind_table_array("config_replicas", config.config_replicas, make_replica_schema)}};
}

// Returns the first key that the node's role requires and that is absent, or else an empty string.
std::string_view find_missing_key(const NodeConfig& config) {
  const bool is_storage = get_role(config.id) == Role::kStorage;
  const bool is_gateway = get_role(config.id) == Role::kGateway;
  const bool is_config = get_role(config.id) == Role::kConfig;
  const CredentialFiles& credentials = config.credentials;
  const GatewaySettings& gateway = config.gateway;
  const bool needs_certificate = is_config || (is_gateway && !gateway.nbd_tls_address.empty());
  const auto is_any_replica_without = [&config](std::string ConfigReplica::* address) {
    return std::ranges::count(config.config_replicas, "", address) != 0;
  };
  const std::initializer_list<std::pair<bool, std::string_view>> requirements = {
      {config.config_replicas.empty(), "config_replicas"},
      {!is_gateway && config.listen_address.empty(), "listen_address"},
      {is_storage && config.rack.empty(), "rack"},
      {is_storage && config.storage.capacity_bytes == 0 && config.storage.device.empty(),
       "storage.capacity or storage.device"},
      {is_gateway && gateway.nbd_socket.empty() && gateway.nbd_address.empty() &&
           gateway.nbd_tls_address.empty(),
       "gateway.nbd_socket, gateway.nbd_address or gateway.nbd_tls_address"},
      {needs_certificate && credentials.ca_file.empty(), "credentials.ca_file"},
      {needs_certificate && credentials.certificate_file.empty(), "credentials.certificate_file"},
      {needs_certificate && credentials.private_key_file.empty(), "credentials.private_key_file"},
      {is_config && credentials.admin_token_file.empty(), "credentials.admin_token_file"},
      {is_config && config.etcd_data_directory.empty(), "etcd_data_directory"},
      {is_config && std::ranges::count(config.config_replicas, config.id, &ConfigReplica::id) == 0,
       "its own entry in config_replicas"},
      {is_config && is_any_replica_without(&ConfigReplica::admin_address),
       "admin_address in all config_replicas"},
      {is_config && is_any_replica_without(&ConfigReplica::etcd_client_address),
       "etcd_client_address in all config_replicas"},
      {is_config && is_any_replica_without(&ConfigReplica::etcd_peer_address),
       "etcd_peer_address in all config_replicas"},
  };
  for (const auto& [is_missing, key] : requirements) {
    if (is_missing) {
      return key;
    }
  }
  return {};
}

}  // namespace

std::filesystem::path NodeConfig::get_store_path() const {
  return storage.device.empty() ? data_directory / "store" : storage.device;
}

const ConfigReplica& NodeConfig::get_own_replica() const {
  const auto position = std::ranges::find(config_replicas, id, &ConfigReplica::id);
  CATENA_CHECK(position != config_replicas.end(), "{} is not in config_replicas", id);
  return *position;
}

std::string get_etcd_member_name(NodeId replica) {
  return fmt::format("etcd-{}", get_number(replica));
}

Result<NodeConfig> load_node_config(const std::filesystem::path& path) {
  NodeConfig config;
  CATENA_RETURN_IF_ERROR(load_toml_file(path, make_schema(config)));
  if (const std::string_view key = find_missing_key(config); !key.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "{}: {} requires {}", path.string(), config.id,
                      key);
  }
  std::set<NodeId> replica_ids;
  for (const ConfigReplica& replica : config.config_replicas) {
    if (get_role(replica.id) != Role::kConfig || !replica_ids.insert(replica.id).second) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{}: config_replicas has id '{}': expected distinct ids like config-1",
                        path.string(), replica.id);
    }
  }
  return config;
}

std::string format_node_config(NodeConfig config) {
  if (get_role(config.id) != Role::kGateway) {
    config.gateway.thread_count = 0;  // Omits the [gateway] table.
  }
  return format_toml(make_schema(config));
}

Status set_node_setting(NodeConfig& config, const std::string& key, const std::string& value) {
  return set_value(make_schema(config), key, value);
}

}  // namespace catena
