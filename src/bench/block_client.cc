#include "bench/block_client.h"

#include <absl/strings/strip.h>

#include "base/assign_or_return.h"
#include "bench/nbd_client.h"
#include "bench/nvme_client.h"

namespace catena::bench {
namespace {

Result<ServerAddress> make_address(Protocol protocol, const Result<SocketAddress>& socket) {
  CATENA_ASSIGN_OR_RETURN(const SocketAddress address, socket);
  return ServerAddress{protocol, address};
}

}  // namespace

Result<ServerAddress> parse_server_uri(std::string_view uri) {
  absl::string_view rest(uri.data(), uri.size());
  if (absl::ConsumePrefix(&rest, "nbd+unix://?socket=") ||
      absl::ConsumePrefix(&rest, "nbd+unix:///?socket=")) {
    return make_address(Protocol::kNbd, SocketAddress::from_unix_path(std::string(rest)));
  }
  absl::ConsumeSuffix(&rest, "/");
  if (absl::ConsumePrefix(&rest, "nvme://")) {
    return make_address(Protocol::kNvme, SocketAddress::parse_tcp(std::string(rest)));
  }
  if (absl::ConsumePrefix(&rest, "nbd://") && !absl::StrContains(rest, '/')) {
    const std::string host(rest);
    const bool has_port = host.contains(':') && !host.ends_with(']');
    return make_address(
        Protocol::kNbd,
        SocketAddress::parse_tcp(has_port ? host : fmt::format("{}:{}", host, nbd::kDefaultPort)));
  }
  return make_error(
      ErrorCode::kInvalidArgument,
      "invalid URI '{}': expected nbd://HOST[:PORT], nbd+unix://?socket=PATH or nvme://HOST:PORT",
      uri);
}

std::unique_ptr<BlockClient> BlockClient::create(UringLoop& loop, const ServerAddress& server,
                                                 std::string export_name,
                                                 BlockClientHandler& handler) {
  if (server.protocol == Protocol::kNvme) {
    return std::make_unique<NvmeClient>(loop, server.socket, std::move(export_name), handler);
  }
  return std::make_unique<NbdClient>(loop, server.socket, std::move(export_name), handler);
}

}  // namespace catena::bench
