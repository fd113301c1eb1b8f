#pragma once

#include "config/catalog/zone.h"
#include "config/liveness/server_health.h"

// Keeps the leader's view of each server's replicas equal to what the server stores.

namespace catena::config {

// Records the server and replaces its replicas with those of `registration`.
void apply_registration(Zone& zone, ServerState& server, const proto::Registration& registration);

// Makes the server unreachable, with no known replica, until it registers again.
void discard_registration(Zone& zone, ServerState& server);

// Returns the number of reports that it applied.
std::size_t apply_reports(Zone& zone, FailureDetector& detector, ServerState& server,
                          const proto::ServerReports& reports);

// Asks for a new registration if the digest of the server's last heartbeats has not matched.
void check_inventory_digest(Zone& zone, ServerState& server);

}  // namespace catena::config
