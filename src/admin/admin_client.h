#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/error.h"
#include "config/admin.pb.h"
#include "http/client.h"
#include "settings/cluster_config.h"

namespace catena {

// A blocking client of the admin API. It keeps a connection to the leader. Not thread-safe.
class AdminClient {
 public:
  static constexpr Duration kDefaultTimeout = 30s;

  static Result<AdminClient> create(const ClusterConfig& cluster);

  // Follows redirects, obeys Retry-After and tries the other replicas, and starts no attempt after
  // `timeout`. A repeated attempt does not fail because an earlier one took effect. Gives up early
  // if every replica keeps refusing connections. kUnavailable means that the request had no effect,
  // and kTimeout that it may have had one.
  Result<admin::Response> call(admin::Request request, Duration timeout = kDefaultTimeout);

  // Returns how many responses have carried a Retry-After header.
  [[nodiscard]] std::size_t get_retry_after_count() const { return retry_after_count_; }

 private:
  struct Attempt {
    Result<admin::Response> result;
    bool has_reached_replica = false;
    bool is_redirected = false;
    Duration retry_after{};
  };

  AdminClient(HttpClient http, std::vector<std::string> addresses, std::string token);

  // Sends `request` once. After a failure that calls for a retry, selects the next address.
  Attempt send_request(const HttpRequest& request, Duration timeout);

  HttpClient http_;
  std::vector<std::string> addresses_;
  std::string token_;
  std::string current_address_;
  std::size_t failure_count_ = 0;
  std::size_t retry_after_count_ = 0;
};

}  // namespace catena
