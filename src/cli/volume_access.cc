#include "cli/volume_access.h"

#include <algorithm>

#include "base/assign_or_return.h"
#include "base/host_and_port.h"
#include "settings/data_directory.h"

namespace catena {

Result<NbdServer> NbdServer::from_address(const std::string& address) {
  CATENA_ASSIGN_OR_RETURN(const HostAndPort server, parse_host_and_port(address));
  return NbdServer{.host = server.host, .port = std::to_string(server.port)};
}

Status check_socket_owner(const ClusterConfig& cluster, const GatewayEndpoint& gateway) {
  const Status status = check_data_directory_owner(gateway.nbd_socket.parent_path(),
                                                   cluster.cluster_id, format_node_id(gateway.id));
  // An owner file that version 0.2.0 wrote is private until the next `gateway grant`.
  return !status && status.error().code == ErrorCode::kPermissionDenied ? Status() : status;
}

Result<GatewayEndpoint> find_gateway(const ClusterConfig& cluster, const std::string& id) {
  const auto gateway = std::ranges::find_if(cluster.gateways, [&](const GatewayEndpoint& entry) {
    if (!id.empty()) {
      return format_node_id(entry.id) == id;
    }
    if (cluster.gateways.size() == 1 || entry.nbd_socket.empty()) {
      return true;
    }
    std::error_code error;
    const Status status = check_socket_owner(cluster, entry);
    return is_socket(entry.nbd_socket, error) &&
           (status || status.error().code != ErrorCode::kFailedPrecondition);
  });
  if (gateway != cluster.gateways.end()) {
    return *gateway;
  }
  if (id.empty()) {
    return make_error(ErrorCode::kNotFound,
                      "none of the cluster's {} gateways runs on this host: pass --gateway NODE_ID",
                      cluster.gateways.size());
  }
  return make_error(ErrorCode::kNotFound, "unknown gateway '{}'", id);
}

Result<SocketAddress> NbdServer::resolve_address() const {
  if (!socket_path.empty()) {
    return SocketAddress::from_unix_path(socket_path);
  }
  return SocketAddress::parse_tcp(host.contains(':') ? fmt::format("[{}]:{}", host, port)
                                                     : fmt::format("{}:{}", host, port));
}

Result<NbdServer> get_local_server(const GatewayEndpoint& gateway) {
  if (!gateway.nbd_socket.empty()) {
    return NbdServer{.socket_path = gateway.nbd_socket};
  }
  if (!gateway.nbd_address.empty()) {
    return NbdServer::from_address(gateway.nbd_address);
  }
  return make_error(ErrorCode::kFailedPrecondition, "{} has neither nbd_socket nor nbd_address",
                    gateway.id);
}

nlohmann::ordered_json make_nbd_options(const NbdServer& server, const std::string& volume,
                                        int reconnect_delay_seconds) {
  using Json = nlohmann::ordered_json;
  return {
      {"driver", "nbd"},
      {"server", server.socket_path.empty() ? Json{{"type", "inet"},
                                                   {"host", server.host},
                                                   {"port", server.port},
                                                   {"keep-alive", true}}
                                            : Json{{"type", "unix"}, {"path", server.socket_path}}},
      {"export", volume},
      {"reconnect-delay", reconnect_delay_seconds}};
}

Result<admin::VolumeInfo> get_volume(AdminClient& client, const std::string& name) {
  admin::Request request;
  request.mutable_show_volume()->set_name(name);
  CATENA_ASSIGN_OR_RETURN(const admin::Response response, client.call(request));
  return response.volume();
}

}  // namespace catena
