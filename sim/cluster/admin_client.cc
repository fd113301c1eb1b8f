#include "sim/cluster/admin_client.h"

#include <google/protobuf/text_format.h>
#include <spdlog/spdlog.h>

#include <optional>

#include "config/api/request_target.h"
#include "sim/checks/violation.h"
#include "wire/rollback.h"

namespace catena::sim {
namespace {

constexpr Duration kRetryDelay = 100ms;
constexpr Duration kAnswerTimeout = 120s;

void send_request(Cluster& cluster, admin::Request request, AdminCompletion completion);

// One attempt. If it is destroyed without a final answer, for example with its process, the request
// is submitted again.
class Attempt {
 public:
  Attempt(Cluster& cluster, admin::Request request, AdminCompletion completion)
      : cluster_(cluster), request_(std::move(request)), completion_(std::move(completion)) {}
  Attempt(const Attempt&) = delete;
  Attempt& operator=(const Attempt&) = delete;

  ~Attempt() {
    if (completion_) {
      cluster_.get_world().get_loop().start_timer(
          kRetryDelay, [&cluster = cluster_, request = request_, completion = completion_] {
            send_request(cluster, request, completion);
          });
    }
  }

  [[nodiscard]] const admin::Request& get_request() const { return request_; }

  void handle_response(Result<admin::Response> response) {
    if (cluster_.get_options().is_tracing) {
      spdlog::info("admin: {} => {}", request_.ShortDebugString(),
                   response ? response->ShortDebugString() : response.error().message);
    }
    if (!is_retryable(response)) {
      cluster_.get_world().get_loop().defer(
          std::bind_front(std::exchange(completion_, nullptr), std::move(response)));
    }
  }

 private:
  Cluster& cluster_;
  admin::Request request_;
  AdminCompletion completion_;
};

void send_request(Cluster& cluster, admin::Request request, AdminCompletion completion) {
  auto attempt = std::make_unique<Attempt>(cluster, std::move(request), std::move(completion));
  const NodeId leader = cluster.get_metadata_cluster().get_leader();
  if (leader == NodeId::kNone || !cluster.get_node(leader).process) {
    return;
  }
  Node& node = cluster.get_node(leader);
  node.process->get_loop().defer([&node, attempt = std::move(attempt)]() mutable {
    const admin::Request request = attempt->get_request();
    node.config->handle_admin_request(
        request, [attempt = std::move(attempt)](Result<admin::Response> response) mutable {
          std::exchange(attempt, nullptr)->handle_response(std::move(response));
        });
  });
}

// Tells the monitor without which replicas `request` lets a restarted chain continue.
void give_up_replicas(Cluster& cluster, const admin::Request& request) {
  const auto& names = cluster.get_metadata().get_volume_names();
  const auto confirmed = names.find(request.confirm_witness().name());
  for (const NodeId server : cluster.list_nodes(Role::kStorage)) {
    const std::string name = format_node_id(server);
    if (request.remove_server().server() == name ||
        std::ranges::count(request.skip_servers().servers(), name) != 0) {
      cluster.get_monitor().give_up_replica(server);
    } else if (confirmed != names.end() && request.confirm_witness().server() != name &&
               !has_unaccepted_possible_loss(
                   cluster.get_metadata().find_volume(confirmed->second)->volume())) {
      cluster.get_monitor().give_up_replica(server, confirmed->second);
    }
  }
}

// Adds the idempotency key and the expected_id, as the CLI does before its first attempt.
admin::Request prepare_request(Cluster& cluster, admin::Request request) {
  give_up_replicas(cluster, request);
  if (request.idempotency_key().empty()) {
    request.set_idempotency_key(fmt::format("k{}", cluster.allocate_request_number()));
  }
  const std::optional<config::RequestTarget> target = config::find_request_target(request);
  if (!target || request.has_expected_id()) {
    return request;
  }
  const auto& metadata = cluster.get_metadata();
  if (target->is_tenant && metadata.get_tenants().contains(target->name)) {
    request.set_expected_id(metadata.get_tenants().at(target->name).id());
  } else if (target->count != 0) {
    request.set_expected_id(metadata.get_cluster().last_volume_id());
  } else if (!target->is_tenant && metadata.get_volume_names().contains(target->name)) {
    request.set_expected_id(metadata.get_volume_names().at(target->name));
  }
  return request;
}

}  // namespace

void submit_admin_request(Cluster& cluster, admin::Request request, AdminCompletion completion) {
  send_request(cluster, prepare_request(cluster, std::move(request)), std::move(completion));
}

Result<admin::Response> execute_admin_request(Cluster& cluster, admin::Request request) {
  return execute_api_request(cluster, prepare_request(cluster, std::move(request)));
}

Result<admin::Response> execute_api_request(Cluster& cluster, admin::Request request) {
  std::optional<Result<admin::Response>> response;
  send_request(cluster, request, [&](const auto& result) { response = result; });
  if (!cluster.get_world().run_until([&] { return response.has_value(); }, kAnswerTimeout)) {
    require(false, "liveness: no answer to admin request '{}'", request.ShortDebugString());
  }
  return *response;
}

Result<admin::Response> execute_single_attempt(Cluster& cluster, const admin::Request& request) {
  std::optional<Result<admin::Response>> response;
  Node& node = cluster.get_node(cluster.get_metadata_cluster().get_leader());
  node.process->get_loop().defer([&] {
    node.config->handle_admin_request(request, [&](const auto& result) { response = result; });
  });
  require(cluster.get_world().run_until([&] { return response.has_value(); }, kAnswerTimeout),
          "liveness: no answer to admin request '{}'", request.ShortDebugString());
  return response.value();
}

admin::Request parse_admin_request(const std::string& text) {
  admin::Request request;
  CATENA_CHECK(google::protobuf::TextFormat::ParseFromString(text, &request), "text={}", text);
  return request;
}

}  // namespace catena::sim
