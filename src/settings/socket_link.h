#pragma once

#include "base/error.h"
#include "settings/node_config.h"

namespace catena {

// Makes `gateway.nbd_socket_link`, if it is set, a symbolic link to `gateway.nbd_socket`. Needs no
// permission if it already is one. Replaces only another symbolic link.
Status create_socket_link(const GatewaySettings& gateway);

}  // namespace catena
