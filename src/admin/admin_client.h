#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <vector>

#include "admin/replica_connection.h"
#include "base/clock.h"
#include "base/error.h"
#include "config/admin.pb.h"
#include "config/api/request_target.h"
#include "settings/cluster_config.h"

namespace catena {

// A blocking client of the admin API. It keeps a connection to the leader. Not thread-safe.
class AdminClient {
 public:
  static constexpr Duration kDefaultTimeout = 30s;

  static Result<AdminClient> create(const ClusterConfig& cluster);

  // Follows redirects, obeys Retry-After and tries the other replicas, and starts no attempt after
  // `timeout`. A repeated attempt does not fail because an earlier one took effect. Gives up early
  // if every replica keeps refusing connections. See may_have_effect for what an error
  // says about a change. A request that only reads is hedged; see HedgedQuery.
  // A change without an expected_id gets that of the present holder of its name.
  Result<admin::Response> call(admin::Request request, Duration timeout = kDefaultTimeout);

  // As `call`, but a request that only reads takes a stale answer after 1.5 s, or fails then if
  // no replica accepts a connection.
  Result<admin::Response> read(admin::Request request, Duration timeout = kDefaultTimeout);

  // Is set if the last `read` was stale, or an earlier page of the same list.
  [[nodiscard]] const std::optional<Staleness>& get_staleness() const { return staleness_; }
  // Returns whether a change has succeeded.
  [[nodiscard]] bool has_made_change() const { return has_made_change_; }
  // Returns how many responses have carried a Retry-After header.
  [[nodiscard]] std::size_t get_retry_after_count() const { return retry_after_count_; }

 private:
  AdminClient(HttpClient http, const ClusterConfig& cluster, std::string token);

  [[nodiscard]] HttpRequest encode_request(const admin::Request& request) const;
  // Returns the expected_id for `target` as it is now, or nullopt if it does not exist.
  Result<std::optional<std::uint64_t>> find_id(const config::RequestTarget& target,
                                               Duration timeout);
  AdminResult send_query(HttpRequest request, Duration stale_delay, Duration timeout);
  AdminResult send_change(const HttpRequest& request, Duration timeout);

  TlsFiles tls_;
  std::vector<std::string> addresses_;
  std::string token_;
  ReplicaConnection connection_;
  std::optional<Staleness> staleness_;
  bool has_made_change_ = false;
  std::size_t failure_count_ = 0;
  std::size_t retry_after_count_ = 0;
};

}  // namespace catena
