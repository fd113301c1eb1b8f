#include "admin/api_handler.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <openssl/crypto.h>

#include <utility>

#include "admin/admin_token.h"
#include "admin/api_routes.h"
#include "admin/change_log.h"
#include "admin/dashboard_files.h"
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
  HttpResponse response =
      is_dashboard_page(request)
          ? serve_file("text/html; charset=utf-8", kDashboardHtml)
          : encode_api_error({ErrorCode::kPermissionDenied, "the admin token is missing or wrong"});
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

}  // namespace

void ApiHandler::operator()(const HttpRequest& request, HttpServer::Responder respond) const {
  if (std::optional<HttpResponse> response = answer_locally(request)) {
    respond([response = std::move(*response)] { return allow_other_origins(response); });
    return;
  }
  // The status request finds the leader, to which the dashboard is redirected.
  Result<admin::Request> decoded =
      decode_api_request(is_dashboard_page(request) ? HttpRequest{"GET", "/v1/status"} : request);
  if (!decoded) {
    respond([error = decoded.error()] { return allow_other_origins(encode_api_error(error)); });
    return;
  }
  const std::optional<Duration> stale_timeout =
      request.method == "GET" ? decode_stale_timeout(request.headers) : std::nullopt;
  const std::uint64_t change_number = request.method == "GET" ? 0 : log_change(request, *decoded);
  backend_(std::move(*decoded), stale_timeout,
           [request, change_number, respond = std::move(respond)](AdminOutcome outcome) mutable {
             respond([request, change_number, outcome = std::move(outcome)] {
               if (change_number != 0) {
                 log_change_result(change_number, outcome.result);
               }
               return allow_other_origins(encode_outcome(outcome, request));
             });
           });
}

// A browser sends the token as a Basic password, also with requests that another site causes. So
// that scheme only reads.
bool ApiHandler::is_authorized(const HttpRequest& request) const {
  auto [scheme, token] = std::pair<std::string, std::string>(
      absl::StrSplit(get_header(request.headers, "authorization"), absl::MaxSplits(' ', 1)));
  absl::AsciiStrToLower(&scheme);
  if (std::string user_and_password; scheme == "basic" && request.method == "GET" &&
                                     absl::Base64Unescape(token, &user_and_password)) {
    token = user_and_password.substr(user_and_password.find(':') + 1);
  } else if (scheme != "bearer") {
    return false;
  }
  const Result<std::string> expected = load_admin_token(admin_token_file_);
  return expected && token.size() == expected->size() &&
         CRYPTO_memcmp(token.data(), expected->data(), token.size()) == 0;
}

std::optional<HttpResponse> ApiHandler::answer_locally(const HttpRequest& request) const {
  if (std::optional<HttpResponse> response = answer_without_token(request)) {
    return response;
  }
  if (!is_authorized(request)) {
    return refuse_token(request);
  }
  if (request.method == "GET" && request.target == "/v1/openapi.json") {
    return serve_file(kJsonMediaType, format_openapi_description());
  }
  return std::nullopt;
}

}  // namespace catena
