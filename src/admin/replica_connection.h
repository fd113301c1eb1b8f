#pragma once

#include <optional>
#include <string>

#include "admin/staleness.h"
#include "base/clock.h"
#include "config/common/admin_operation.h"
#include "http/client.h"

namespace catena {

// A client gives up if no replica has accepted a connection for this long.
inline constexpr Duration kUnreachableTimeout = 5s;

// The outcome of sending an admin request to one replica once.
struct AdminAttempt {
  AdminResult result;
  bool has_reached_replica = false;
  std::string leader_address;  // Set by a replica that knows another one to be the leader.
  Duration retry_after{};
  std::optional<Staleness> staleness;
};

// A connection to the admin API of one replica.
struct ReplicaConnection {
  AdminAttempt send_request(const HttpRequest& request, Duration timeout);

  HttpClient http;
  std::string address;
};

}  // namespace catena
