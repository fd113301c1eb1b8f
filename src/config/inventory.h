#pragma once

#include "config/failure_detector.h"
#include "config/zone.h"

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

// A volume that the store lacks after a rebuild may be on servers that the rebuild did not reach.
// It was deleted if the members that a gateway knows have their disks and no server has a replica.
// Then this records the deletion, so that the gateway fails the I/O of `report`.
void purge_if_deleted(Zone& zone, const proto::StalledVolume& report);

}  // namespace catena::config
