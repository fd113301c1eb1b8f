#pragma once

#include "config/chains/chain_table.h"

// Keeps the leader's view of each server's replicas equal to what the server stores.

namespace catena::config {

// Replaces the replicas of `server` with those of `registration`.
void apply_registration(ChainTable& chains, const ServerState& server,
                        const proto::Registration& registration);

// The server has no known replica until it registers again.
void discard_registration(ChainTable& chains, const ServerState& server);

// Returns the number of reports that it applied.
std::size_t apply_reports(ChainTable& chains, const ServerState& server,
                          const proto::ServerReports& reports);

// Asks for a new registration if the digest of the server's last heartbeats has not matched.
void check_inventory_digest(ChainTable& chains, const ServerState& server);

}  // namespace catena::config
