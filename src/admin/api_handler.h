#pragma once

#include <functional>
#include <optional>
#include <string>

#include "config/admin.pb.h"
#include "http/server.h"

namespace catena {

// The outcome of an admin request at one config replica.
struct AdminOutcome {
  Result<admin::Response> result;
  std::string leader_address;  // The admin address of the leader, if that is another replica.
};

// Answers the admin API and serves the dashboard. Runs on the HTTP server's thread.
class ApiHandler {
 public:
  using OutcomeCallback = std::move_only_function<void(AdminOutcome)>;
  // Must call the callback once, on any thread.
  using Backend = std::function<void(admin::Request, OutcomeCallback)>;

  ApiHandler(std::string admin_token, Backend backend)
      : admin_token_(std::move(admin_token)), backend_(std::move(backend)) {}

  void operator()(const HttpRequest& request, HttpServer::Responder respond) const;

 private:
  [[nodiscard]] bool is_authorized(const HttpRequest& request) const;
  // Returns the response if the config service has no part in it.
  [[nodiscard]] std::optional<HttpResponse> answer_locally(const HttpRequest& request) const;

  std::string admin_token_;
  Backend backend_;
};

}  // namespace catena
