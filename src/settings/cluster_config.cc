#include "settings/cluster_config.h"

#include "settings/schema.h"

namespace catena {
namespace {

Schema make_gateway_schema(GatewayEndpoint& gateway) {
  return {.fields = {
              {"id", bind_node_id(gateway.id), kRequired},
              {"nbd_socket", bind_path(gateway.nbd_socket)},
              {"nbd_socket_link", bind_path(gateway.nbd_socket_link)},
              {"nbd_address", bind_address(gateway.nbd_address)},
              {"nbd_tls_address", bind_address(gateway.nbd_tls_address)},
              {"nvme_address", bind_address(gateway.nvme_address)},
          }};
}

Schema make_schema(ClusterConfig& config) {
  return {.fields =
              {
                  {"cluster_id", bind_cluster_id(config.cluster_id), kRequired},
                  {"ca_file", bind_path(config.ca_file), kRequired},
                  {"admin_token_file", bind_path(config.admin_token_file), kRequired},
              },
          .value_arrays = {{"admin_addresses", &config.admin_addresses, bind_address}},
          .table_arrays = {bind_table_array("gateways", config.gateways, make_gateway_schema)}};
}

}  // namespace

Result<ClusterConfig> load_cluster_config(const std::filesystem::path& path) {
  ClusterConfig config{.directory = std::filesystem::absolute(path).parent_path()};
  CATENA_RETURN_IF_ERROR(load_toml_file(path, make_schema(config)));
  if (config.admin_addresses.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "{}: missing key 'admin_addresses'",
                      path.string());
  }
  return config;
}

std::string format_cluster_config(ClusterConfig config) { return format_toml(make_schema(config)); }

}  // namespace catena
