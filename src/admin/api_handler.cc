#include "admin/api_handler.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <openssl/crypto.h>

#include <utility>

#include "admin/admin_token.h"
#include "admin/api_routes.h"
#include "admin/dashboard_files.h"
#include "admin/openapi.h"

namespace catena {
namespace {

HttpResponse serve_file(const char* media_type, std::string content) {
  return {
      200,
      {{"content-type", media_type},
       {"cache-control", "no-store"},
       {"x-content-type-options", "nosniff"},
       {"content-security-policy", "default-src 'self'; img-src data:; frame-ancestors 'none'"}},
      std::move(content)};
}

bool is_dashboard_page(const HttpRequest& request) {
  return request.method == "GET" && request.target == "/";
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
    respond([response = std::move(*response)] { return response; });
    return;
  }
  // The status request finds the leader, to which the dashboard is redirected.
  Result<admin::Request> decoded =
      decode_api_request(is_dashboard_page(request) ? HttpRequest{"GET", "/v1/status"} : request);
  if (!decoded) {
    respond([error = decoded.error()] { return encode_api_error(error); });
    return;
  }
  const std::optional<Duration> stale_timeout =
      request.method == "GET" ? decode_stale_timeout(request.headers) : std::nullopt;
  backend_(std::move(*decoded), stale_timeout,
           [request, respond = std::move(respond)](AdminOutcome outcome) mutable {
             respond([request, outcome = std::move(outcome)] {
               return encode_outcome(outcome, request);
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
  if (!is_authorized(request)) {
    HttpResponse response =
        encode_api_error({ErrorCode::kPermissionDenied, "the admin token is missing or wrong"});
    response.status = 401;
    response.headers["www-authenticate"] =
        R"(Basic realm="Catena: the password is the admin token")";
    return response;
  }
  if (request.method != "GET") {
    return std::nullopt;
  }
  if (request.target == "/v1/openapi.json") {
    return serve_file(kJsonMediaType, format_openapi_description());
  }
  if (request.target == "/dashboard.css") {
    return serve_file("text/css", kDashboardCss);
  }
  if (request.target == "/dashboard.js") {
    return serve_file("text/javascript", kDashboardJs);
  }
  return std::nullopt;
}

}  // namespace catena
