#include "node/node_transport.h"

#include <absl/strings/str_split.h>

#include "base/assign_or_return.h"
#include "base/file.h"
#include "io/certificate_expiry.h"
#include "io/socket.h"

namespace catena {
namespace {

// The key file has the node's secret and, during a key rotation, a second line with the alternate.
Result<Credentials> parse_credentials(std::uint64_t cluster_id, const std::string& key_text) {
  const std::pair<std::string, std::string> lines =
      absl::StrSplit(key_text, absl::MaxSplits('\n', 1), absl::SkipWhitespace());
  Credentials credentials{.cluster_id = cluster_id};
  CATENA_ASSIGN_OR_RETURN(credentials.secret, parse_secret(lines.first));
  if (!lines.second.empty()) {
    CATENA_ASSIGN_OR_RETURN(credentials.alternate_secret, parse_secret(lines.second));
  }
  return credentials;
}

// Debian resolves a host's own name to 127.0.1.1.
Status check_reachable_address(const NodeConfig& config) {
  const Result<SocketAddress> own_address = SocketAddress::parse_tcp(config.listen_address);
  if (!own_address || !own_address->is_local()) {
    return {};
  }
  for (const ConfigReplica& replica : config.config_replicas) {
    if (const auto address = SocketAddress::parse_tcp(replica.address);
        address && !address->is_local()) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "listen_address '{}' resolves to a loopback address, which {} at '{}' cannot "
          "reach: set this host's 'address' in the inventory",
          config.listen_address, replica.id, replica.address);
    }
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<SocketTransport>> create_node_transport(UringLoop& loop,
                                                               const NodeConfig& config,
                                                               std::uint32_t shard) {
  CATENA_RETURN_IF_ERROR(check_reachable_address(config));
  const std::filesystem::path& key_file = config.credentials.node_key_file;
  CATENA_ASSIGN_OR_RETURN(const std::string key_text, read_file(key_file));
  const Result<Credentials> credentials = parse_credentials(config.cluster_id, key_text);
  if (!credentials) {
    return make_error(credentials.error().code, "{}: {}", key_file.string(),
                      credentials.error().message);
  }
  const SocketTransportOptions options{
      .node = make_node_id(get_role(config.id), get_number(config.id), shard),
      .credentials = *credentials,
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

double find_certificate_expiry(const CredentialFiles& files) {
  return find_certificate_expiry(read_file(files.certificate_file).value_or("") +
                                 read_file(files.ca_file).value_or(""));
}

}  // namespace catena
