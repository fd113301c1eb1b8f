#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "admin/admin_client.h"
#include "base/error.h"
#include "io/socket.h"
#include "settings/cluster_config.h"

// How QEMU's programs reach a volume.
namespace catena {

// QEMU fails guest I/O after it has been without a connection for this long.
inline constexpr int kReconnectDelaySeconds = 3600;
// A starting QEMU repeats a failed connection or a refused negotiation for this long.
inline constexpr int kOpenTimeoutSeconds = 60;

struct NbdServer {
  std::string socket_path;  // If empty, `host` and `port` apply.
  std::string host;
  std::string port;

  static Result<NbdServer> from_address(const std::string& address);
  [[nodiscard]] Result<SocketAddress> resolve_address() const;
};

// Gateways of different clusters have the same socket path. Fails unless the one on this host is
// `gateway` of `cluster`, with kFailedPrecondition if it is known to be another.
Status check_socket_owner(const ClusterConfig& cluster, const GatewayEndpoint& gateway);
// Returns the gateway `id`. If `id` is empty, returns the first one on this host, or else the only
// one.
Result<GatewayEndpoint> find_gateway(const ClusterConfig& cluster, const std::string& id);
// Returns the server that needs no credential on the gateway's host.
Result<NbdServer> get_local_server(const GatewayEndpoint& gateway);
// Returns the options of QEMU's NBD block driver.
nlohmann::ordered_json make_nbd_options(const NbdServer& server, const std::string& volume,
                                        int reconnect_delay_seconds);

Result<admin::VolumeInfo> get_volume(AdminClient& client, const std::string& name);

}  // namespace catena
