#include "gateway_process/run_gateway.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <systemd/sd-daemon.h>

#include <csignal>
#include <thread>

#include "base/assign_or_return.h"
#include "base/file.h"
#include "gateway_process/gateway_metrics.h"
#include "gateway_process/peer_process.h"
#include "gateway_process/shard.h"
#include "io/socket.h"
#include "io/socket_diagnostics.h"
#include "metrics/metrics_server.h"
#include "nbd/keepalive.h"
#include "settings/data_directory.h"
#include "settings/socket_link.h"

namespace catena {
namespace {

constexpr Duration kRefusalLogInterval = 10s;

struct Endpoint {
  SocketAddress address;
  bool requires_tls = false;
  bool is_owner_only = false;
  bool is_nvme = false;
};

// The kernel reports user 0 for a socket that has been closed.
Status check_peer_is_owner(const FileDescriptor& socket, std::string_view setting) {
  CATENA_ASSIGN_OR_RETURN(const std::optional<PeerSocket> peer, query_peer_socket(socket));
  if (!peer || peer->inode == 0 || (peer->user != ::geteuid() && peer->user != 0)) {
    return make_error(ErrorCode::kPermissionDenied, "{} admits only root and user {}", setting,
                      ::geteuid());
  }
  return {};
}

// Debian resolves a host's own name to 127.0.1.1, so the address that remote clients get for that
// name may be any of the host's.
Result<SocketAddress> resolve_tls_address(const std::string& host_and_port) {
  CATENA_ASSIGN_OR_RETURN(const auto address, SocketAddress::parse_tcp(host_and_port));
  if (address.to_string().starts_with("127.0.1.1:") && address.to_string() != host_and_port) {
    return SocketAddress::parse_tcp(fmt::format("0.0.0.0:{}", address.get_port()));
  }
  return address;
}

// `advice` continues the message about an address that other hosts could reach.
Result<SocketAddress> parse_loopback_address(std::string_view setting, const std::string& text,
                                             std::string_view advice) {
  CATENA_ASSIGN_OR_RETURN(const auto address, SocketAddress::parse_tcp(text));
  if (!address.is_local()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{}={} has no authentication and must be a loopback address; {}", setting,
                      text, advice);
  }
  return address;
}

Result<std::vector<Endpoint>> get_endpoints(const GatewaySettings& settings) {
  std::vector<Endpoint> endpoints;
  if (!settings.nbd_socket.empty()) {
    CATENA_ASSIGN_OR_RETURN(const auto address,
                            SocketAddress::from_unix_path(settings.nbd_socket.string()));
    endpoints.push_back({address});
  }
  if (!settings.nbd_address.empty()) {
    CATENA_ASSIGN_OR_RETURN(
        const auto address,
        parse_loopback_address("gateway.nbd_address", settings.nbd_address,
                               "use gateway.nbd_tls_address for remote clients"));
    endpoints.push_back(
        {.address = address, .is_owner_only = settings.nbd_owner_only.value_or(true)});
  }
  if (!settings.nbd_tls_address.empty()) {
    CATENA_ASSIGN_OR_RETURN(const auto address, resolve_tls_address(settings.nbd_tls_address));
    endpoints.push_back({address, true});
    if (!settings.nbd_socket.empty()) {
      CATENA_ASSIGN_OR_RETURN(
          const auto socket_address,
          SocketAddress::from_unix_path(get_tls_socket_path(settings.nbd_socket).string()));
      endpoints.push_back({socket_address, true});
    }
  }
  if (endpoints.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "none of gateway.nbd_socket, gateway.nbd_address and gateway.nbd_tls_address "
                      "is set");
  }
  if (!settings.nvme_address.empty()) {
    CATENA_ASSIGN_OR_RETURN(const auto address,
                            parse_loopback_address("gateway.nvme_address", settings.nvme_address,
                                                   "run a gateway on each host that attaches"));
    endpoints.push_back({.address = address, .is_nvme = true});
  }
  return endpoints;
}

// The first shard runs on the calling thread, accepts every connection and receives the signals.
class GatewayProcess {
 public:
  Status create_shards(const NodeConfig& config) {
    CATENA_ASSIGN_OR_RETURN(client_file_,
                            ClientFile::open(config.data_directory, get_runtime_directory(config)));
    CATENA_ASSIGN_OR_RETURN(auto identification_loop, UringLoop::create());
    identification_loop_ = std::make_unique<BackgroundLoop>(std::move(identification_loop));
    for (std::uint32_t index = 0; index < config.gateway.thread_count; ++index) {
      CATENA_ASSIGN_OR_RETURN(
          shards_.emplace_back(),
          Shard::create(config, index, *client_file_, [this](const std::string& name) -> Shard& {
            return *shards_[get_shard_index(name, shards_.size())];
          }));
    }
    return {};
  }

  Status add_listener(const Endpoint& endpoint) {
    CATENA_ASSIGN_OR_RETURN(listeners_.emplace_back(),
                            Listener::create(*shards_.front()->loop, endpoint.address,
                                             [this, endpoint](FileDescriptor socket) {
                                               assign_connection(std::move(socket), endpoint);
                                             }));
    const std::string path = endpoint.address.to_string();
    if (endpoint.requires_tls && endpoint.address.is_unix() && ::chmod(path.c_str(), 0666) != 0) {
      return make_file_error("change the mode of", path);
    }
    return {};
  }

  [[nodiscard]] std::vector<MetricsSource> get_metrics_sources() const {
    std::vector<MetricsSource> sources;
    sources.reserve(shards_.size());
    for (const auto& shard : shards_) {
      sources.push_back({shard->loop.get(), [&shard](MetricsWriter& writer) {
                           write_gateway_metrics(writer, shard->gateway->get_statistics(),
                                                 shard->statistics, *shard->memory_budget);
                         }});
    }
    return sources;
  }

  void run() {
    UringLoop& main_loop = *shards_.front()->loop;
    for (const int signal_number : {SIGTERM, SIGINT}) {
      main_loop.handle_signal(signal_number, [this] {
        for (const auto& shard : shards_) {
          shard->loop->stop();
        }
      });
    }
    std::latch stopped(std::ssize(shards_));
    std::vector<std::jthread> threads;
    for (const auto& shard : std::span(shards_).subspan(1)) {
      threads.emplace_back([&shard, &stopped] { shard->run(stopped); });
    }
    shards_.front()->run(stopped);
  }

 private:
  // Negotiations, and their TLS handshakes, are spread over all shards.
  void assign_connection(FileDescriptor socket, const Endpoint& endpoint) {
    const bool requires_tls = endpoint.requires_tls;
    Shard& shard = *shards_[accepted_count_++ % shards_.size()];
    if (endpoint.is_nvme) {
      assign_nvme_connection(std::move(socket), shard);
      return;
    }
    const auto add_connection = [&shard, requires_tls](FileDescriptor client,
                                                       proto::ClientIdentity identity) {
      shard.loop->post([&shard, requires_tls, client = std::move(client),
                        identity = std::move(identity)]() mutable {
        shard.nbd_server->add_connection(std::move(client), requires_tls, std::move(identity));
      });
    };
    if (requires_tls && !endpoint.address.is_unix()) {
      nbd::enable_client_keepalive(socket);
      proto::ClientIdentity identity = identify_remote_peer(socket);
      add_connection(std::move(socket), std::move(identity));
      return;
    }
    identification_loop_->get().post([this, add_connection, is_owner_only = endpoint.is_owner_only,
                                      socket = std::move(socket)]() mutable {
      const Status access =
          is_owner_only ? check_peer_is_owner(socket, "gateway.nbd_owner_only") : Status();
      Result<proto::ClientIdentity> identity =
          access ? peer_finder_.identify_peer(socket) : std::unexpected(access.error());
      if (identity) {
        add_connection(std::move(socket), *std::move(identity));
      } else {
        log_refusal(identity.error());
      }
    });
  }

  // NVMe has no authentication, and the kernel's sockets belong to root.
  void assign_nvme_connection(FileDescriptor socket, Shard& shard) {
    identification_loop_->get().post([this, &shard, socket = std::move(socket)]() mutable {
      if (const Status access = check_peer_is_owner(socket, "gateway.nvme_address"); !access) {
        log_refusal(access.error());
        return;
      }
      shard.loop->post([&shard, socket = std::move(socket)]() mutable {
        shard.nvme_server->add_connection(std::move(socket));
      });
    });
  }

  // Runs on the identification loop.
  void log_refusal(const Error& cause) {
    if (const TimePoint now = identification_loop_->get().get_time();
        now >= next_refusal_log_time_) {
      next_refusal_log_time_ = now + kRefusalLogInterval;
      spdlog::warn("closing a connection whose client is not identified or not permitted: {}",
                   cause.message);
    }
  }

  std::vector<std::unique_ptr<Shard>> shards_;
  // Both background threads post to the shards, so they end before the shards are destroyed.
  std::unique_ptr<ClientFile> client_file_;
  LocalPeerFinder peer_finder_;
  TimePoint next_refusal_log_time_ = TimePoint::min();
  std::unique_ptr<BackgroundLoop> identification_loop_;
  std::vector<std::unique_ptr<Listener>> listeners_;
  std::size_t accepted_count_ = 0;
};

}  // namespace

Status run_gateway(const NodeConfig& config) {
  CATENA_ASSIGN_OR_RETURN(const auto endpoints, get_endpoints(config.gateway));
  CATENA_ASSIGN_OR_RETURN(const auto lock,
                          DataDirectoryLock::acquire(config.data_directory, config.cluster_id,
                                                     format_node_id(config.id)));
  CATENA_RETURN_IF_ERROR(create_socket_link(config.gateway));
  GatewayProcess process;
  CATENA_RETURN_IF_ERROR(process.create_shards(config));
  for (const Endpoint& endpoint : endpoints) {
    CATENA_RETURN_IF_ERROR(process.add_listener(endpoint));
  }
  CATENA_ASSIGN_OR_RETURN(
      const auto metrics_server,
      start_metrics_server(config.metrics_address, config.id, process.get_metrics_sources()));
  for (const Endpoint& endpoint : endpoints) {
    spdlog::info("serving {} on {}{}", endpoint.is_nvme ? "NVMe/TCP" : "NBD",
                 endpoint.address.to_string(), endpoint.requires_tls ? " with TLS" : "");
  }
  ::sd_notify(0, "READY=1");
  process.run();
  return {};
}

}  // namespace catena
