#pragma once

#include <memory>
#include <vector>

#include "io/socket_transport.h"
#include "settings/node_config.h"

namespace catena {

// Creates the transport of the node that `config` describes, with the addresses of the config
// replicas set. `shard` identifies the thread of a gateway.
Result<std::unique_ptr<SocketTransport>> create_node_transport(UringLoop& loop,
                                                               const NodeConfig& config,
                                                               std::uint32_t shard = 0);

std::vector<NodeId> get_config_nodes(const NodeConfig& config);

// Returns the Unix time at which the node's certificate or its CA expires, or 0 if it has none.
double find_certificate_expiry(const CredentialFiles& files);

}  // namespace catena
