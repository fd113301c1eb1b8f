#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "admin/staleness.h"
#include "config/admin.pb.h"
#include "http/server.h"

namespace catena {

// The outcome of an admin request at one config replica.
struct AdminOutcome {
  Result<admin::Response> result;
  std::string leader_address;  // The admin address of the leader, if that is another replica.
  std::optional<Staleness> staleness;
};

// Answers the admin API and serves the dashboard. Runs on the HTTP server's thread.
class ApiHandler {
 public:
  using OutcomeCallback = std::move_only_function<void(AdminOutcome)>;
  // Must call the callback once, on any thread. `stale_timeout` is set for a request that only
  // reads and allows a stale answer.
  using Backend =
      std::function<void(admin::Request, std::optional<Duration> stale_timeout, OutcomeCallback)>;

  // Reads `admin_token_file` for every request, so that a new token needs no restart.
  ApiHandler(std::filesystem::path admin_token_file, Backend backend)
      : admin_token_file_(std::move(admin_token_file)), backend_(std::move(backend)) {}

  void operator()(const HttpRequest& request, HttpServer::Responder respond) const;

 private:
  [[nodiscard]] bool is_authorized(const HttpRequest& request) const;
  // Returns the response if the config service has no part in it.
  [[nodiscard]] std::optional<HttpResponse> answer_locally(const HttpRequest& request) const;

  std::filesystem::path admin_token_file_;
  Backend backend_;
};

}  // namespace catena
