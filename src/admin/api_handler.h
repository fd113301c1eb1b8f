#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "admin/request_limiter.h"
#include "admin/staleness.h"
#include "admin/token_table.h"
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
  ApiHandler(std::filesystem::path admin_token_file, Backend backend,
             std::shared_ptr<const TokenTable> tokens = std::make_shared<TokenTable>())
      : admin_token_file_(std::move(admin_token_file)),
        backend_(std::move(backend)),
        tokens_(std::move(tokens)) {}

  void operator()(const HttpRequest& request, HttpServer::Responder respond) const;

 private:
  struct Caller {
    std::string sha256;  // Empty for the admin token.
    admin::TokenInfo token;
  };

  [[nodiscard]] bool is_admin_token(const std::string& token) const;
  void check_unknown_token(const HttpRequest& request, const std::string& sha256,
                           HttpServer::Responder respond) const;
  void run_request(const HttpRequest& request, const Caller& caller,
                   HttpServer::Responder respond) const;

  std::filesystem::path admin_token_file_;
  Backend backend_;
  std::shared_ptr<const TokenTable> tokens_;
  std::shared_ptr<RequestLimiter> limiter_ = std::make_shared<RequestLimiter>();
};

}  // namespace catena
