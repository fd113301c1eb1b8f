#include "admin/replica_connection.h"

#include <absl/strings/numbers.h>

#include "admin/api_routes.h"

namespace catena {

AdminAttempt ReplicaConnection::send_request(const HttpRequest& request, Duration timeout) {
  const Result<HttpResponse> response = http.send(address, request, timeout);
  if (!response) {
    return {std::unexpected(response.error()), response.error().code == ErrorCode::kTimeout};
  }
  AdminAttempt attempt{.result = decode_api_response(*response),
                       .has_reached_replica = true,
                       .staleness = decode_staleness(response->headers)};
  if (unsigned seconds = 0;
      absl::SimpleAtoi(get_header(response->headers, "retry-after"), &seconds)) {
    attempt.retry_after = std::chrono::seconds(seconds);
  }
  constexpr std::string_view kScheme = "https://";
  if (const std::string location = get_header(response->headers, "location");
      location.starts_with(kScheme)) {
    attempt.leader_address =
        location.substr(kScheme.size(), location.find('/', kScheme.size()) - kScheme.size());
  }
  return attempt;
}

}  // namespace catena
