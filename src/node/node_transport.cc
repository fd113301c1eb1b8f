#include "node/node_transport.h"

#include "base/assign_or_return.h"
#include "base/file.h"

namespace catena {

Result<std::unique_ptr<SocketTransport>> create_node_transport(UringLoop& loop,
                                                               const NodeConfig& config,
                                                               std::uint32_t shard) {
  const std::filesystem::path& key_file = config.credentials.node_key_file;
  CATENA_ASSIGN_OR_RETURN(const std::string key_text, read_file(key_file));
  const Result<Secret> secret = parse_secret(key_text);
  if (!secret) {
    return make_error(secret.error().code, "{}: {}", key_file.string(), secret.error().message);
  }
  const SocketTransportOptions options{
      .node = make_node_id(get_role(config.id), get_number(config.id), shard),
      .credentials = {config.cluster_id, *secret},
      .address = config.listen_address.empty() ? config.source_host : config.listen_address,
      .force_tls = config.force_tls};
  CATENA_ASSIGN_OR_RETURN(auto transport, SocketTransport::create(loop, options));
  for (const ConfigReplica& replica : config.config_replicas) {
    transport->set_address(replica.id, replica.address);
  }
  return transport;
}

std::vector<NodeId> get_config_nodes(const NodeConfig& config) {
  std::vector<NodeId> nodes;
  nodes.reserve(config.config_replicas.size());
  for (const ConfigReplica& replica : config.config_replicas) {
    nodes.push_back(replica.id);
  }
  return nodes;
}

}  // namespace catena
