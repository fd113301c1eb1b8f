#pragma once

#include "base/error.h"
#include "settings/node_config.h"

namespace catena {

// Every gateway's certificate has this name, which a client of the TLS socket verifies.
inline constexpr std::string_view kTlsSocketHostName = "localhost";

// Returns the Unix socket that requires TLS, or its link, given the same for the one that does not.
std::filesystem::path get_tls_socket_path(std::filesystem::path nbd_socket);

// Makes `gateway.nbd_socket_link`, if it is set, a symbolic link to `gateway.nbd_socket`, and the
// same for the TLS socket. Needs no permission if the links exist. Replaces only another link.
Status create_socket_link(const GatewaySettings& gateway);

}  // namespace catena
