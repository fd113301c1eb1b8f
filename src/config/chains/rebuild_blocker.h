#pragma once

#include <optional>
#include <vector>

#include "config/chains/chain_table.h"

// Which volumes wait for the servers that a rebuild has missed (catalog/missed_servers.h).

namespace catena::config {

// Returns the missed servers whose replicas this leader does not know, without the removed ones.
std::vector<NodeId> list_unheard_servers(const ChainTable& chains);

// Commits what the `status` of `server` shows to be missing from the store. `volume` is null if it
// has no record.
void record_missed_state(ChainTable& chains, const ServerState& server, const VolumeState* volume,
                         const proto::ReplicaStatus& status);

// Returns a reachable server with a later chain than the record has, or NodeId::kNone. A further
// rebuild can adopt that chain, so not even an accepted loss changes the volume.
NodeId find_later_chain_holder(const ChainTable& chains, const VolumeState& volume);

// Returns whether a rebuild may have adopted `volume` from a former member, while servers that it
// missed hold a later chain. The removal of those servers does not change the answer.
bool may_have_moved(const ChainTable& chains, const VolumeState& volume);

// Returns why the chain must not change, until the servers that the rebuild missed have registered
// or the operator has decided.
std::optional<Blocker> find_rebuild_blocker(const ChainTable& chains, const VolumeState& volume);

// Call when a missed server has returned or was removed, which affects volumes that do not name it.
void update_rebuild_blockers(ChainTable& chains);

}  // namespace catena::config
