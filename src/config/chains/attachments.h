#pragma once

#include <string>
#include <vector>

#include "config/chains/chain_table.h"

// Where volumes are in use.
namespace catena::config {

// Notes the sessions in `status`, unless another replica has reported a later state of the log.
// A new fence goes into the volume's record, because the log can be rolled back.
void apply_session_report(ChainTable& chains, VolumeState& volume,
                          const proto::ReplicaStatus& status);
// Returns the gateways that have a connection to the volume, or a session that is not fenced. A
// session outlasts its gateway's process and its connection to the config service.
std::vector<NodeId> list_attached_gateways(const ChainTable& chains, const VolumeState& volume);
// Fails if an unreachable gateway may have a client that the full session table has evicted, or
// one that only unreachable members know.
Status check_unreported_clients(const ChainTable& chains, const VolumeState& volume);

// Returns the members without any one of which the chain of `volume` cannot work.
ServerList list_last_members(const VolumeState& volume);

}  // namespace catena::config
