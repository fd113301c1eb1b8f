#include "admin/admin_client.h"

#include <absl/random/random.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <thread>
#include <utility>

#include "admin/admin_token.h"
#include "admin/api_routes.h"
#include "base/assign_or_return.h"
#include "base/backoff.h"

namespace catena {
namespace {

using Clock = std::chrono::steady_clock;

// The service answers a read within 2 s.
constexpr Duration kReadAttemptTimeout = 3s;
constexpr Duration kUnreachableTimeout = 5s;
constexpr Duration kMinRetryDelay = 10ms;
constexpr Duration kMaxRetryDelay = 250ms;

std::uint64_t get_random() { return absl::Uniform<std::uint64_t>(absl::BitGen()); }

}  // namespace

Result<AdminClient> AdminClient::create(const ClusterConfig& cluster) {
  if (cluster.admin_addresses.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "admin_addresses is empty");
  }
  CATENA_ASSIGN_OR_RETURN(std::string token, load_admin_token(cluster.admin_token_file));
  CATENA_ASSIGN_OR_RETURN(HttpClient http, HttpClient::create({cluster.ca_file}));
  return AdminClient(std::move(http), cluster.admin_addresses, std::move(token));
}

AdminClient::AdminClient(HttpClient http, std::vector<std::string> addresses, std::string token)
    : http_(std::move(http)),
      addresses_(std::move(addresses)),
      token_(std::move(token)),
      current_address_(addresses_.front()) {}

Result<admin::Response> AdminClient::call(admin::Request request, Duration timeout) {
  if (request.has_create_volume() && request.create_volume().request_id() == 0) {
    request.mutable_create_volume()->set_request_id(get_random());
  }
  HttpRequest encoded = encode_api_request(request);
  encoded.headers["authorization"] = "Bearer " + token_;
  // A change may wait for storage servers, but leaves time for an attempt at the next leader.
  const Duration attempt_timeout =
      encoded.method == "GET" ? std::min(timeout, kReadAttemptTimeout) : timeout / 2;

  const auto deadline = Clock::now() + timeout;
  auto last_contact_time = Clock::now();
  Backoff backoff(kMinRetryDelay, kMaxRetryDelay);
  bool may_have_taken_effect = false;
  for (bool is_first = true;; is_first = false) {
    Attempt attempt = send_request(encoded, attempt_timeout);
    if (!is_retryable(attempt.result)) {
      const bool is_deleted = may_have_taken_effect && encoded.method == "DELETE" &&
                              !attempt.result &&
                              attempt.result.error().code == ErrorCode::kNotFound;
      return is_deleted ? admin::Response() : std::move(attempt.result);
    }
    const Error& error = attempt.result.error();
    may_have_taken_effect |= error.code == ErrorCode::kTimeout && encoded.method != "GET";
    if (attempt.has_reached_replica) {
      last_contact_time = Clock::now();
    }
    const Duration delay = is_first && attempt.is_redirected
                               ? 0s
                               : attempt.retry_after + backoff.take_delay(get_random());
    if (Clock::now() + delay >= std::min(deadline, last_contact_time + kUnreachableTimeout)) {
      return make_error(may_have_taken_effect ? ErrorCode::kTimeout : ErrorCode::kUnavailable,
                        "the config service is unavailable{}: {}",
                        may_have_taken_effect ? " and may have applied the request" : "",
                        error.message);
    }
    std::this_thread::sleep_for(delay);
  }
}

AdminClient::Attempt AdminClient::send_request(const HttpRequest& request, Duration timeout) {
  const Result<HttpResponse> response = http_.send(current_address_, request, timeout);
  Attempt attempt{response ? decode_api_response(*response) : std::unexpected(response.error()),
                  response || response.error().code == ErrorCode::kTimeout};
  if (!is_retryable(attempt.result)) {
    return attempt;
  }
  const HttpHeaders headers = response ? response->headers : HttpHeaders();
  if (unsigned seconds = 0; absl::SimpleAtoi(get_header(headers, "retry-after"), &seconds)) {
    attempt.retry_after = std::chrono::seconds(seconds);
    ++retry_after_count_;
  }
  constexpr std::string_view kScheme = "https://";
  const std::string location = get_header(headers, "location");
  attempt.is_redirected = location.starts_with(kScheme);
  current_address_ =
      attempt.is_redirected
          ? location.substr(kScheme.size(), location.find('/', kScheme.size()) - kScheme.size())
          : addresses_[++failure_count_ % addresses_.size()];
  return attempt;
}

}  // namespace catena
