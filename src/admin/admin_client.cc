#include "admin/admin_client.h"

#include <absl/random/random.h>
#include <absl/strings/escaping.h>
#include <pwd.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <thread>
#include <utility>

#include "admin/admin_token.h"
#include "admin/api_routes.h"
#include "admin/attempt_history.h"
#include "admin/change_log.h"
#include "admin/hedged_query.h"
#include "base/assign_or_return.h"
#include "base/backoff.h"
#include "base/host_name.h"

namespace catena {
namespace {

using Clock = std::chrono::steady_clock;

// A read returns within 2 s. An unconfirmed leader must answer before the client decides.
constexpr Duration kStaleDelay = 1500ms;
constexpr Duration kLeaderStaleDelay = 1s;
constexpr Duration kMinRetryDelay = 10ms;
constexpr Duration kMaxRetryDelay = 250ms;

std::uint64_t get_random() { return absl::Uniform<std::uint64_t>(absl::BitGen()); }

// Returns for example "root@admin-1 via sudo by alice".
std::string describe_caller() {
  const passwd* user = getpwuid(getuid());
  const char* sudo_user = std::getenv("SUDO_USER");
  return absl::CHexEscape(fmt::format(
      "{}@{}{}", user != nullptr ? user->pw_name : std::to_string(getuid()), get_host_name(),
      sudo_user != nullptr ? fmt::format(" via sudo by {}", sudo_user) : ""));
}

AttemptHistory::Source get_source(const AdminAttempt& attempt) {
  using Source = AttemptHistory::Source;
  if (!attempt.has_reached_replica) {
    return Source::kNoAnswer;
  }
  return attempt.leader_address.empty() ? Source::kReplica : Source::kRedirect;
}

}  // namespace

Result<AdminClient> AdminClient::create(const ClusterConfig& cluster) {
  if (cluster.admin_addresses.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "admin_addresses is empty");
  }
  CATENA_ASSIGN_OR_RETURN(std::string token, load_admin_token(cluster.admin_token_file));
  CATENA_ASSIGN_OR_RETURN(HttpClient http, HttpClient::create({cluster.ca_file}));
  return AdminClient(std::move(http), cluster, std::move(token));
}

AdminClient::AdminClient(HttpClient http, const ClusterConfig& cluster, std::string token)
    : tls_{cluster.ca_file},
      addresses_(cluster.admin_addresses),
      token_(std::move(token)),
      connection_{std::move(http), addresses_.front()} {}

HttpRequest AdminClient::encode_request(const admin::Request& request) const {
  HttpRequest encoded = encode_api_request(request);
  encoded.headers["authorization"] = "Bearer " + token_;
  if (encoded.method != "GET") {
    static const std::string caller = describe_caller();  // Once: getpwuid is not thread-safe.
    encoded.headers[kCallerHeader] = caller;
  }
  return encoded;
}

Result<std::optional<std::uint64_t>> AdminClient::find_id(const config::RequestTarget& target,
                                                          Duration timeout) {
  admin::Request request;
  if (target.is_tenant) {
    request.mutable_list_tenants();
    CATENA_ASSIGN_OR_RETURN(const admin::Response response, call(request, timeout));
    const auto& tenants = response.tenant_list().tenants();
    const auto tenant = std::ranges::find(tenants, target.name, &admin::TenantInfo::name);
    return tenant == tenants.end() ? std::nullopt : std::optional(tenant->id());
  }
  if (target.count == 0) {
    request.mutable_show_volume()->set_name(target.name);
    const Result<admin::Response> response = call(request, timeout);
    if (!response && response.error().code != ErrorCode::kNotFound) {
      return std::unexpected(response.error());
    }
    return response ? std::optional(response->volume().id()) : std::nullopt;
  }
  std::optional<std::uint64_t> highest_id;
  request.mutable_list_volumes()->set_search(target.name);
  do {
    CATENA_ASSIGN_OR_RETURN(const admin::Response response, call(request, timeout));
    for (const admin::VolumeInfo& volume : response.volume_list().volumes()) {
      highest_id = std::max(highest_id.value_or(0), volume.id());
    }
    request.mutable_list_volumes()->set_after_name(response.volume_list().next_after_name());
  } while (!request.list_volumes().after_name().empty());
  return highest_id;
}

Result<admin::Response> AdminClient::call(admin::Request request, Duration timeout) {
  if (const auto target = config::find_request_target(request);
      target && !request.has_expected_id()) {
    CATENA_ASSIGN_OR_RETURN(const std::optional<std::uint64_t> id, find_id(*target, timeout));
    if (id) {
      request.set_expected_id(*id);
    }
  }
  if (request.has_create_volume() && request.create_volume().request_id() == 0) {
    request.mutable_create_volume()->set_request_id(get_random());
  }
  request.set_idempotency_key(fmt::format("{:016x}", get_random()));
  HttpRequest encoded = encode_request(request);
  return encoded.method == "GET" ? send_query(std::move(encoded), timeout, timeout)
                                 : send_change(encoded, timeout);
}

Result<admin::Response> AdminClient::read(admin::Request request, Duration timeout) {
  if (request.list_volumes().after_name().empty()) {
    staleness_.reset();
  }
  HttpRequest encoded = encode_request(request);
  if (encoded.method != "GET") {
    return call(std::move(request), timeout);
  }
  // After a stale page the list is stale anyway, so the other pages do not wait.
  encode_stale_timeout(staleness_ ? 0s : kLeaderStaleDelay, encoded.headers);
  return send_query(std::move(encoded), staleness_ ? 0s : kStaleDelay, timeout);
}

AdminResult AdminClient::send_query(HttpRequest request, Duration stale_delay, Duration timeout) {
  const auto now = Clock::now();
  HedgedQuery::Outcome outcome = HedgedQuery(tls_, addresses_, std::move(request))
                                     .run(connection_, now + stale_delay, now + timeout);
  retry_after_count_ += outcome.retry_after_count;
  if (outcome.attempt.staleness) {
    staleness_ = std::move(outcome.attempt.staleness);
  }
  if (is_retryable(outcome.attempt.result)) {
    return make_error(ErrorCode::kUnavailable, "the config service is unavailable: {}",
                      outcome.attempt.result.error().message);
  }
  return std::move(outcome.attempt.result);
}

AdminResult AdminClient::send_change(const HttpRequest& request, Duration timeout) {
  const auto deadline = Clock::now() + timeout;
  auto last_contact_time = Clock::now();
  Backoff backoff(kMinRetryDelay, kMaxRetryDelay);
  AttemptHistory history;
  for (bool is_first = true;; is_first = false) {
    // A change may wait for storage servers, but leaves time for an attempt at the next leader.
    AdminAttempt attempt = connection_.send_request(request, timeout / 2);
    if (auto outcome = history.add_attempt(std::move(attempt.result), get_source(attempt))) {
      has_made_change_ |= outcome->has_value();
      return *std::move(outcome);
    }
    retry_after_count_ += attempt.retry_after > 0s ? 1 : 0;
    if (attempt.has_reached_replica) {
      last_contact_time = Clock::now();
    }
    const bool is_redirected = !attempt.leader_address.empty();
    connection_.address =
        is_redirected ? attempt.leader_address : addresses_[++failure_count_ % addresses_.size()];
    const Duration delay =
        is_first && is_redirected ? 0s : attempt.retry_after + backoff.take_delay(get_random());
    if (Clock::now() + delay >= std::min(deadline, last_contact_time + kUnreachableTimeout)) {
      return std::unexpected(history.describe_failure());
    }
    std::this_thread::sleep_for(delay);
  }
}

}  // namespace catena
