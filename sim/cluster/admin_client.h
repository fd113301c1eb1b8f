#pragma once

#include <functional>
#include <memory>

#include "sim/cluster/cluster.h"

namespace catena::sim {

using AdminCompletion = std::function<void(const Result<admin::Response>&)>;

// Sends `request` to the config leader as the CLI does, and repeats it until the answer is final.
// `completion` runs on the world's loop.
void submit_admin_request(Cluster& cluster, admin::Request request, AdminCompletion completion);

// Runs the world until the request is answered. A missing answer is a liveness violation.
Result<admin::Response> execute_admin_request(Cluster& cluster, admin::Request request);

// The same without the idempotency key and the expected_id that the CLI adds.
Result<admin::Response> execute_api_request(Cluster& cluster, admin::Request request);

// Sends `request` once, to a leader that must keep running, and returns any answer.
Result<admin::Response> execute_single_attempt(Cluster& cluster, const admin::Request& request);

// Returns the request with the given fields, in Protobuf text format.
admin::Request parse_admin_request(const std::string& text);

}  // namespace catena::sim
