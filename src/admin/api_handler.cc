#include "admin/api_handler.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <openssl/crypto.h>

#include <algorithm>
#include <chrono>
#include <utility>

#include "admin/admin_token.h"
#include "admin/api_routes.h"
#include "admin/change_log.h"
#include "admin/dashboard_files.h"
#include "admin/message_json.h"
#include "admin/openapi.h"

namespace catena {
namespace {

HttpResponse serve_file(const char* media_type, std::string content) {
  return {200,
          {{"content-type", media_type},
           {"cache-control", "no-store"},
           {"x-content-type-options", "nosniff"},
           {"content-security-policy",
            "default-src 'self'; connect-src https:; img-src data:; "
            "form-action 'none'; frame-ancestors 'none'"}},
          std::move(content)};
}

bool is_dashboard_page(const HttpRequest& request) {
  return request.method == "GET" && request.target == "/";
}

// Lets the dashboard of one replica read from another. With the origin "*", a browser attaches no
// stored credential, so a page must know the token.
HttpResponse allow_other_origins(HttpResponse response) {
  response.headers["access-control-allow-origin"] = "*";
  response.headers["access-control-expose-headers"] = "catena-stale";
  return response;
}

// These hold nothing about the cluster, and the login form needs them.
std::optional<HttpResponse> answer_without_token(const HttpRequest& request) {
  if (request.method == "OPTIONS") {
    return HttpResponse{200,
                        {{"access-control-allow-headers", "authorization, catena-stale-after-ms"},
                         {"access-control-max-age", "600"}}};
  }
  if (request.method == "GET" && request.target == "/dashboard.css") {
    return serve_file("text/css", kDashboardCss);
  }
  if (request.method == "GET" && request.target == "/dashboard.js") {
    return serve_file("text/javascript", kDashboardJs);
  }
  return std::nullopt;
}

// A browser answers a Basic challenge with a dialog of its own, which cannot show an error.
HttpResponse refuse_token(const HttpRequest& request) {
  HttpResponse response = is_dashboard_page(request)
                              ? serve_file("text/html; charset=utf-8", kDashboardHtml)
                              : encode_api_error({ErrorCode::kPermissionDenied,
                                                  "the admin token is missing, wrong or revoked"});
  response.status = 401;
  const bool is_bearer = is_dashboard_page(request) ||
                         get_header(request.headers, "authorization").starts_with("Bearer");
  response.headers["www-authenticate"] =
      is_bearer ? "Bearer" : R"(Basic realm="Catena: the password is the admin token")";
  return response;
}

HttpResponse encode_outcome(const AdminOutcome& outcome, const HttpRequest& request) {
  if (is_dashboard_page(request) && outcome.leader_address.empty()) {
    return serve_file("text/html; charset=utf-8", kDashboardHtml);
  }
  HttpResponse response =
      outcome.result ? encode_api_response(*outcome.result, get_header(request.headers, "accept"))
                     : encode_api_error(outcome.result.error());
  if (outcome.staleness) {
    encode_staleness(*outcome.staleness, response.headers);
  }
  const bool is_refused = !outcome.result && outcome.result.error().code == ErrorCode::kUnavailable;
  if (!outcome.leader_address.empty() && (is_refused || outcome.staleness)) {
    response.status = is_refused ? 307 : response.status;
    response.headers.erase("retry-after");
    response.headers["location"] = "https://" + outcome.leader_address + request.target;
  }
  return response;
}

// A browser sends the token as a Basic password, also with requests that another site causes. So
// that scheme only reads.
std::string get_token(const HttpRequest& request) {
  auto [scheme, token] = std::pair<std::string, std::string>(
      absl::StrSplit(get_header(request.headers, "authorization"), absl::MaxSplits(' ', 1)));
  absl::AsciiStrToLower(&scheme);
  if (std::string user_and_password; scheme == "basic" && request.method == "GET" &&
                                     absl::Base64Unescape(token, &user_and_password)) {
    return user_and_password.substr(user_and_password.find(':') + 1);
  }
  return scheme == "bearer" ? token : "";
}

void send_response(HttpServer::Responder& respond, HttpResponse response) {
  respond([response = std::move(response)] { return allow_other_origins(response); });
}

// Returns an empty string for a token that has no limits.
std::string get_account(const admin::TokenInfo& token) {
  if (!token.tenant().empty()) {
    return fmt::format("tenant '{}'", token.tenant());
  }
  return token.read_only() ? fmt::format("token '{}'", token.name()) : "";
}

double get_cost(const HttpRequest& http_request, const admin::Request& request) {
  if (http_request.method == "GET") {
    return RequestLimiter::kQueryCost;
  }
  return RequestLimiter::kChangeCost *
         std::max(convert_selected_field(request).value("count", 1.0), 1.0);
}

TimePoint get_time() { return TimePoint(std::chrono::steady_clock::now().time_since_epoch()); }

}  // namespace

void ApiHandler::operator()(const HttpRequest& request, HttpServer::Responder respond) const {
  if (std::optional<HttpResponse> response = answer_without_token(request)) {
    send_response(respond, std::move(*response));
    return;
  }
  const std::string token = get_token(request);
  if (is_admin_token(token)) {
    Caller caller;
    caller.token.set_name("admin");
    run_request(request, caller, std::move(respond));
    return;
  }
  const std::string sha256 = hash_token(token);
  const std::optional<proto::TokenRecord> record = tokens_->find_token(sha256);
  if (record && !record->is_revoked()) {
    run_request(request, {sha256, record->info()}, std::move(respond));
  } else if (!record && token.starts_with(kTokenTextPrefix)) {
    check_unknown_token(request, sha256, std::move(respond));
  } else {
    send_response(respond, refuse_token(request));
  }
}

bool ApiHandler::is_admin_token(const std::string& token) const {
  const Result<std::string> expected = load_admin_token(admin_token_file_);
  return expected && token.size() == expected->size() &&
         CRYPTO_memcmp(token.data(), expected->data(), token.size()) == 0;
}

// A follower may not have a new token yet, so only a confirmed leader refuses it.
void ApiHandler::check_unknown_token(const HttpRequest& request, const std::string& sha256,
                                     HttpServer::Responder respond) const {
  static const std::string account = "the group of unknown tokens";
  if (const Status status =
          limiter_->admit_request(account, RequestLimiter::kQueryCost, get_time());
      !status) {
    send_response(respond, encode_api_error(status.error()));
    return;
  }
  admin::Request query;
  query.mutable_get_status();
  query.set_token_sha256(sha256);
  backend_(std::move(query), std::nullopt,
           [request, sha256, limiter = limiter_, tokens = tokens_,
            respond = std::move(respond)](AdminOutcome outcome) mutable {
             respond([=, outcome = std::move(outcome)]() mutable {
               limiter->finish_request(account);
               if (!is_retryable(outcome.result) && !tokens->find_token(sha256)) {
                 return allow_other_origins(refuse_token(request));
               }
               outcome.result =
                   make_error(ErrorCode::kUnavailable, "this replica cannot check the token now");
               return allow_other_origins(encode_outcome(outcome, request));
             });
           });
}

void ApiHandler::run_request(const HttpRequest& request, const Caller& caller,
                             HttpServer::Responder respond) const {
  // The status request finds the leader, to which the dashboard is redirected.
  const bool is_description = request.method == "GET" && request.target == "/v1/openapi.json";
  Result<admin::Request> decoded = decode_api_request(
      is_dashboard_page(request) || is_description ? HttpRequest{"GET", "/v1/status"} : request);
  const std::string account = get_account(caller.token);
  if (decoded && !account.empty()) {
    const bool may_wait = request.method != "GET" || decoded->has_list_snapshots() ||
                          decoded->has_get_write_position();
    if (Status status =
            limiter_->admit_request(account, get_cost(request, *decoded), get_time(), may_wait);
        !status) {
      decoded = std::unexpected(std::move(status.error()));
    }
  }
  if (!decoded) {
    send_response(respond, encode_api_error(decoded.error()));
    return;
  }
  const auto finish_request = [account, limiter = limiter_] {
    if (!account.empty()) {
      limiter->finish_request(account);
    }
  };
  if (is_description) {
    finish_request();
    send_response(respond, serve_file(kJsonMediaType, format_openapi_description()));
    return;
  }
  decoded->set_token_sha256(caller.sha256);
  const std::optional<Duration> stale_timeout =
      request.method == "GET" ? decode_stale_timeout(request.headers) : std::nullopt;
  const std::uint64_t change_number =
      request.method == "GET" ? 0 : log_change(request, caller.token.name(), *decoded);
  backend_(std::move(*decoded), stale_timeout,
           [request, change_number, finish_request,
            respond = std::move(respond)](AdminOutcome outcome) mutable {
             respond([=, outcome = std::move(outcome)] {
               finish_request();
               if (change_number != 0) {
                 log_change_result(change_number, outcome.result);
               }
               return allow_other_origins(encode_outcome(outcome, request));
             });
           });
}

}  // namespace catena
