#include "admin/run_config.h"

#include <spdlog/spdlog.h>

#include <chrono>
#include <csignal>
#include <utility>

#include "admin/admin_token.h"
#include "admin/api_handler.h"
#include "admin/api_routes.h"
#include "admin/cluster_metrics.h"
#include "admin/replica_monitor.h"
#include "admin/revision_file.h"
#include "admin/status_summary.h"
#include "base/assign_or_return.h"
#include "config/config_service.h"
#include "config/metadata/metadata_state.h"
#include "etcd/etcd_client.h"
#include "etcd/etcd_store.h"
#include "etcd/run_etcd.h"
#include "io/threaded_transport.h"
#include "metrics/metrics_server.h"
#include "node/node_transport.h"
#include "recovery/settings.h"
#include "settings/data_directory.h"

namespace catena {
namespace {

constexpr Duration kConfirmationPollInterval = 5ms;
// Of the copy of the tokens that authorizes a stale read. An idle leader commits every 250 ms.
constexpr Duration kMaxTokenAge = 3s;
constexpr Duration kMaxCommitAge = 360ms;
constexpr const char* kRolledBackReason =
    "the config store was lost or rolled back; run `catena config rebuild`";
constexpr const char* kUncheckedReason =
    "no storage server has shown that the config store is current; start the servers";

Result<ConfigOptions> make_service_options(const NodeConfig& config) {
  RecoverySettings settings;
  for (const auto& [key, value] : config.recovery_settings) {
    CATENA_RETURN_IF_ERROR(set_recovery_setting(settings, key, value));
  }
  ConfigOptions options{.self = config.id,
                        .settings = config.recovery_settings,
                        .failure_timeout = config.failure_timeout,
                        .lease_duration = config.lease_duration,
                        .certificate_expiry_time = find_certificate_expiry(config.credentials),
                        .get_unix_time = [] {
                          return to_seconds(std::chrono::system_clock::now().time_since_epoch());
                        }};
  for (const ConfigReplica& replica : config.config_replicas) {
    if (replica.id != config.id) {
      options.peers.push_back(replica.id);
    }
  }
  return options;
}

std::string get_leader_address(const NodeConfig& config, NodeId leader) {
  for (const ConfigReplica& replica : config.config_replicas) {
    if (replica.id == leader && leader != config.id) {
      return replica.admin_address;
    }
  }
  return {};
}

struct ArrivedRequest {
  admin::Request request;
  std::optional<Duration> stale_timeout;
  ApiHandler::OutcomeCallback callback;
  TimePoint time;
};

// Passes requests to the service, on its loop, and adds what only this process knows.
struct AdminBackend {
  void handle_request(const admin::Request& request, ApiHandler::OutcomeCallback callback) const {
    service.handle_admin_request(
        request, [this, callback = std::move(callback)](Result<admin::Response> result) mutable {
          if (result && result->has_status()) {
            monitor.extend_status(*result->mutable_status());
            summarize_status(*result->mutable_status());
          } else if (!result && service.get_leader() == NodeId::kNone) {
            // They are the usual cause.
            result.error().message += monitor.describe_problems();
          }
          callback({std::move(result), get_leader_address(config, service.get_leader())});
        });
  }

  [[nodiscard]] Status check_store() const {
    const proto::ClusterRecord& cluster = service.get_committed().get_cluster();
    if (cluster.is_rolled_back()) {
      return make_error(ErrorCode::kFailedPrecondition, "{}", kRolledBackReason);
    }
    if (is_store_empty(cluster)) {
      return make_error(ErrorCode::kFailedPrecondition, "{}", kEmptyStoreMessage);
    }
    if (service.is_store_unchecked()) {
      return make_error(ErrorCode::kUnavailable, "{}", kUncheckedReason);
    }
    return {};
  }

  // Fails if the store may lack what `request` reads. The status shows what a rebuild waits for,
  // and the load is not stored.
  [[nodiscard]] Status check_store_for(const admin::Request& request) const {
    const Status status = check_store();
    const bool is_exempt = status || request.has_get_status() || request.has_list_top() ||
                           encode_api_request(request).method != "GET";
    return is_exempt ? Status() : status;
  }

  [[nodiscard]] AdminOutcome answer_stale_query(const admin::Request& request) const {
    const NodeId leader = service.get_leader();
    const bool may_be_revoked =
        !request.token_sha256().empty() && loop.get_time() > store.get_sync_time() + kMaxTokenAge;
    AdminOutcome outcome{may_be_revoked
                             ? make_error(ErrorCode::kUnavailable,
                                          "{} has seen no recent commit in etcd and may have "
                                          "missed a revocation, so it needs the admin token",
                                          config.id)
                             : service.answer_stale_query(request),
                         get_leader_address(config, leader)};
    if (is_retryable(outcome.result)) {
      outcome.result.error().message += monitor.describe_problems();
      return outcome;
    }
    const bool is_leader = leader == config.id;
    std::string reason =
        is_leader ? fmt::format("{} has not been able to confirm its leadership in etcd", config.id)
                  : fmt::format(
                        "{} is not the config leader and does not know the health of "
                        "volumes and servers",
                        config.id);
    const proto::ClusterRecord& cluster = service.get_committed().get_cluster();
    if (const Status status = check_store_for(request); !status) {
      reason = status.error().message;
    }
    outcome.staleness = {cluster.term(), is_leader, cluster.revision(),
                         reason + monitor.describe_problems()};
    if (outcome.result && outcome.result->has_status()) {
      admin::ClusterStatus& status = *outcome.result->mutable_status();
      status.set_stale_reason(reason);
      admin::Problem& problem = *status.add_problems();
      problem.set_kind("config_stale");
      problem.set_severity("warning");
      problem.set_reason(reason);
      monitor.extend_status(status);
      summarize_status(status);
    }
    return outcome;
  }

  // A leader that was paused or cut off may have a successor without knowing it, and would answer
  // without the successor's changes. While etcd is slow, the followers can confirm it for a read
  // that must not wait, or for any request after a recent commit.
  void handle_request_if_current(ArrivedRequest arrived) const {
    const bool is_leader = service.get_leader() == config.id;
    if (is_leader &&
        (arrived.request.has_list_snapshots() || arrived.request.has_get_write_position())) {
      arrived.stale_timeout.reset();  // Only the volume's chain has the answer.
    }
    const bool is_overdue =
        loop.get_time() >= arrived.time + arrived.stale_timeout.value_or(kMaxConfirmationTimeout);
    const bool is_confirmed =
        store.has_led_until(arrived.time) ||
        (service.is_followed_since(arrived.time) &&
         (arrived.stale_timeout || store.has_led_until(arrived.time - kMaxCommitAge)));
    const Status store_status = check_store_for(arrived.request);
    if (is_leader ? is_confirmed && store_status.has_value() : !arrived.stale_timeout) {
      handle_request(arrived.request, std::move(arrived.callback));
    } else if (is_leader && !is_overdue) {
      loop.start_timer(kConfirmationPollInterval, [this, arrived = std::move(arrived)]() mutable {
        handle_request_if_current(std::move(arrived));
      });
    } else if (arrived.stale_timeout) {
      arrived.callback(answer_stale_query(arrived.request));
    } else if (is_confirmed) {
      arrived.callback({std::unexpected(store_status.error())});
    } else {
      arrived.callback({make_error(ErrorCode::kUnavailable, "{} cannot commit to etcd{}", config.id,
                                   monitor.describe_problems())});
    }
  }

  void collect_metrics(MetricsWriter& writer) const {
    writer.add_gauge("config_is_leader", "1 if this replica is the leader.",
                     service.get_leader() == config.id ? 1 : 0);
    admin::Request request;
    request.mutable_get_status()->set_include_servers(true);
    // The service answers a status request before it returns.
    const auto outcome = std::make_shared<std::optional<AdminOutcome>>();
    handle_request(request, [outcome](AdminOutcome value) { *outcome = std::move(value); });
    if (*outcome && (*outcome)->result) {
      write_cluster_metrics((*outcome)->result->status(), writer);
    }
  }

  const NodeConfig& config;
  UringLoop& loop;
  const EtcdStore& store;
  ConfigService& service;
  const ReplicaMonitor& monitor;
};

Result<std::unique_ptr<HttpServer>> start_admin_api(const AdminBackend& backend,
                                                    std::shared_ptr<const TokenTable> tokens) {
  const NodeConfig& config = backend.config;
  const std::filesystem::path& token_file = config.credentials.admin_token_file;
  CATENA_RETURN_IF_ERROR(load_admin_token(token_file));
  const auto post_request = [&](admin::Request request, std::optional<Duration> stale_timeout,
                                ApiHandler::OutcomeCallback callback) {
    ArrivedRequest arrived{std::move(request), stale_timeout, std::move(callback)};
    backend.loop.post([&backend, arrived = std::move(arrived)]() mutable {
      arrived.time = backend.loop.get_time();
      backend.handle_request_if_current(std::move(arrived));
    });
  };
  return HttpServer::start(config.get_own_replica().admin_address, get_tls_files(config),
                           ApiHandler(token_file, post_request, std::move(tokens)));
}

}  // namespace

Status run_config(const NodeConfig& config) {
  CATENA_ASSIGN_OR_RETURN(ConfigOptions options, make_service_options(config));
  CATENA_ASSIGN_OR_RETURN(const DataDirectoryLock lock,
                          DataDirectoryLock::acquire(config.data_directory, config.cluster_id,
                                                     format_node_id(config.id)));
  CATENA_RETURN_IF_ERROR(check_replica_not_moved(config));
  RevisionFile revision_file(config.data_directory);
  options.known_revision = revision_file.get_initial_revision();
  options.revision_callback = [&](std::uint64_t revision) {
    revision_file.raise_revision(revision);
  };
  CATENA_ASSIGN_OR_RETURN(const auto loop, UringLoop::create());
  // Sockets and TLS would take a quarter of the leader's thread
  // (journal/design/config-throughput.md).
  const auto create_transport = [&](UringLoop& io_loop) {
    return create_node_transport(io_loop, config);
  };
  CATENA_ASSIGN_OR_RETURN(const auto transport, create_threaded_transport(*loop, create_transport));
  CATENA_ASSIGN_OR_RETURN(const auto store, EtcdStore::create(config, [&](Callback callback) {
                            loop->post(std::move(callback));
                          }));
  const auto tokens = std::make_shared<TokenTable>();
  const MetadataState* committed = nullptr;  // The loop runs no callback before it is set.
  options.tokens_callback = [&] { tokens->replace_tokens(committed->get_tokens()); };
  ConfigService service(*loop, *transport, *store, std::move(options));
  committed = &service.get_committed();
  for (const int signal_number : {SIGTERM, SIGINT}) {
    loop->handle_signal(signal_number, [&] { service.request_stop([&] { loop->stop(); }); });
  }
  Status exit_status;
  const auto stop_with_error = [&](Status status) {
    loop->post([&, status = std::move(status)] {
      exit_status = status;
      loop->stop();
    });
  };
  CATENA_ASSIGN_OR_RETURN(const auto monitor, ReplicaMonitor::start(config, stop_with_error));
  const AdminBackend backend{config, *loop, *store, service, *monitor};
  CATENA_ASSIGN_OR_RETURN(const auto api, start_admin_api(backend, tokens));
  const auto collect = [&](MetricsWriter& writer) { backend.collect_metrics(writer); };
  CATENA_ASSIGN_OR_RETURN(const auto metrics, start_metrics_server(config.metrics_address,
                                                                   config.id, {{&*loop, collect}}));
  spdlog::info("{} listens at {}; admin API at https://{}", config.id, config.listen_address,
               api->get_address());
  loop->run();
  return exit_status;
}

}  // namespace catena
